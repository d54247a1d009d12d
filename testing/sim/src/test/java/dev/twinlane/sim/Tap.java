package dev.twinlane.sim;

import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.Observer;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.link.Control;
import dev.twinlane.node.link.Streaming;
import dev.twinlane.sim.check.Checks;
import dev.twinlane.sim.check.OrderCheck;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Submission;
import dev.twinlane.wire.VenueMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;

/**
 * Stands before the simulator's checks: records orders and reports, and springs a script's traps.
 */
final class Tap implements Observer {
  /** A frame as it is sent or as it arrives. */
  record Frame(Route route, boolean arriving, DirectBuffer buffer, int offset, int length) {
    boolean is(String service, int tag) {
      return route.service().equals(service) && Codec.tag(buffer, offset) == tag;
    }

    boolean isOrder() {
      return is(VenueMessage.SERVICE, Submission.TAG);
    }

    boolean isFence() {
      return is(VenueMessage.SERVICE, VenueMessage.CODEC.tagOf(VenueMessage.Fence.class));
    }

    boolean isReport(Report.Type type) {
      return carriesReport() && report().type == type;
    }

    boolean from(String prefix) {
      return route.from().startsWith(prefix);
    }

    private boolean carriesReport() {
      return is(StreamMessage.REPORTS, Report.TAG) || is(Control.SERVICE, Report.TAG);
    }

    private Report report() {
      Report report = new Report();
      report.read(buffer, offset, length);
      return report;
    }
  }

  /** An order that left a worker, or reached the exchange. */
  record Seen(long timeNs, Site site, long epoch, Order order) {
    /** Names the intent, whatever its epoch. */
    String intent() {
      return OrderCheck.describe(order);
    }
  }

  /** A report that reached a lane, from the exchange or from a worker. */
  record Heard(long timeNs, String endpoint, Report report, int legs) {}

  final List<Seen> sent = new ArrayList<>();
  final List<Seen> arrived = new ArrayList<>();
  final List<Heard> reports = new ArrayList<>();

  /** How often a worker has asked for a stream of the log. */
  int subscriptions;

  private final List<Predicate<Frame>> traps = new ArrayList<>();
  private Consumer<Frame> watcher = frame -> {};
  private final World world;
  private final Checks checks;
  private boolean malformedExpected;

  Tap(World world, Checks checks) {
    this.world = world;
    this.checks = checks;
  }

  /** Runs until a frame fits, and acts at that very point. */
  void strikeAt(Predicate<Frame> moment, Consumer<Frame> action) {
    traps.add(
        frame -> {
          boolean fits = moment.test(frame);
          if (fits) {
            action.accept(frame);
          }
          return fits;
        });
    world.runUntil(traps::isEmpty, Script.PATIENCE_NS);
  }

  /** Shows every frame from now on. */
  void watch(Consumer<Frame> next) {
    watcher = next;
  }

  void expectMalformedFrames() {
    malformedExpected = true;
  }

  List<Seen> sentSince(long timeNs) {
    return sent.stream().filter(seen -> seen.timeNs >= timeNs).toList();
  }

  List<Heard> reports(Report.Type type) {
    return reports.stream().filter(heard -> heard.report.type == type).toList();
  }

  /** Returns the orders that rest at the exchange, by its reports. */
  Collection<Order> resting() {
    Map<String, Order> roots = new HashMap<>();
    for (Heard heard : reports) {
      Report report = heard.report();
      if (report.type == Report.Type.CANCELLED_UNSENT || report.type == Report.Type.REJECTED) {
        continue;
      }
      String root = report.order.strategy + " " + report.order.rootId;
      if (report.leavesQuantity == 0) {
        roots.remove(root);
      } else if (report.type == Report.Type.ACCEPTED) {
        roots.putIfAbsent(root, report.order);
      }
    }
    return roots.values();
  }

  /** Returns the intents that reports of one type have named. */
  List<String> intents(Report.Type type) {
    return reports(type).stream().map(heard -> OrderCheck.describe(heard.report.order)).toList();
  }

  @Override
  public void onSend(Route route, DirectBuffer buffer, int offset, int length) {
    checks.onSend(route, buffer, offset, length);
    see(new Frame(route, false, buffer, offset, length));
  }

  @Override
  public void onReceive(Route route, DirectBuffer buffer, int offset, int length) {
    checks.onReceive(route, buffer, offset, length);
    see(new Frame(route, true, buffer, offset, length));
  }

  @Override
  public void onRound(FakeEndpoint<?> endpoint) {
    checks.onRound(endpoint);
  }

  @Override
  public void onSync(FakeNode node) {
    checks.onSync(node);
  }

  @Override
  public void onMessage(String endpoint, boolean alarm, String message) {
    if (!malformedExpected) {
      checks.onMessage(endpoint, alarm, message);
    }
  }

  @Override
  public void onStop(FakeNode node) {
    checks.onStop(node);
  }

  private void see(Frame frame) {
    watcher.accept(frame);
    if (frame.isOrder()) {
      Submission submission = new Submission();
      submission.read(frame.buffer, frame.offset, frame.length);
      Site site = Names.siteOf(frame.route.from()).orElseThrow();
      (frame.arriving ? arrived : sent)
          .add(new Seen(world.nowNs(), site, submission.epoch, submission.order));
    } else if (!malformedExpected && frame.arriving && frame.carriesReport()) {
      reports.add(
          new Heard(
              world.nowNs(), frame.route.to(), frame.report(), frame.report().legs(frame.length)));
    } else if (!frame.arriving
        && frame.is(Streaming.SERVICE, Streaming.CODEC.tagOf(Streaming.Subscribe.class))) {
      subscriptions++;
    }
    if (!traps.isEmpty()) {
      traps.removeIf(trap -> trap.test(frame));
    }
  }
}
