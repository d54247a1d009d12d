package dev.twinlane.sim.check;

import static dev.twinlane.sim.Events.violation;

import dev.twinlane.fakes.Observer;
import dev.twinlane.fakes.World;
import dev.twinlane.fakes.fix.FakeFixMessage;
import dev.twinlane.io.Names;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Times what a gateway writes to a venue by the world's clock, and not by the gateway's own stamp.
 * No connection may pass the venue's rate.
 */
public final class WriteCheck {
  private static final String START = "8=FIX.4.4|";
  private static final int TRAILER_LENGTH = "|10=000|".length();

  private final World world;
  private final int rate;

  /** The first piece of a write that the network has cut in two. */
  private String begun = "";

  private final Map<FakeFixMessage, Long> writtenNs = new HashMap<>();
  private final Map<String, ArrayDeque<Long>> lastSecondByLogin = new HashMap<>();

  /**
   * By node, whether its wall clock was right at its first order since it started. If not, its
   * gateway has only times that have been on their way, and its own stamp must do.
   */
  private final Map<String, Boolean> knowsTheTime = new HashMap<>();

  /** A rate of 0 is no limit. */
  WriteCheck(World world, int rate) {
    this.world = world;
    this.rate = rate;
  }

  void onBytes(Observer.Route route, String bytes) {
    begun += bytes.replace('\u0001', '|');
    for (int at; (at = begun.indexOf("|10=")) >= 0 && at + TRAILER_LENGTH <= begun.length(); ) {
      int body = begun.indexOf("|35=", begun.lastIndexOf(START, at)) + 1;
      onMessage(route, new FakeFixMessage(begun.substring(body, at + 1)));
      begun = begun.substring(at + TRAILER_LENGTH);
    }
  }

  void onStop(String node) {
    knowsTheTime.remove(node);
  }

  long writtenNs(FakeFixMessage request) {
    return Objects.requireNonNull(writtenNs.get(request), request.text());
  }

  private void onMessage(Observer.Route route, FakeFixMessage message) {
    long nowNs = world.trueTimeNs();
    if (message.isOrder()) {
      boolean knows =
          knowsTheTime.computeIfAbsent(
              Names.nodeOf(route.from()), node -> world.node(node).hasTrueWallClock());
      writtenNs.putIfAbsent(message, knows ? nowNs : message.timeNs(52));
    }
    String login = message.get(49) + " from " + route.from() + " to " + route.to();
    if (message.type().equals("A")) {
      lastSecondByLogin.remove(login);
    } else if (rate > 0 && (message.isOrder() || message.type().equals("H"))) {
      ArrayDeque<Long> times = lastSecondByLogin.computeIfAbsent(login, any -> new ArrayDeque<>());
      times.removeIf(timeNs -> nowNs - timeNs >= World.SECOND_NS);
      times.add(nowNs);
      if (times.size() > rate) {
        throw violation("F8:", login, "has written", times.size(), "requests in a second");
      }
    }
  }
}
