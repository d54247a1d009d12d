package dev.twinlane.node.lane.sequence;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Link;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.SignalMessage;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.SignalSources;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.SignalBatch;
import dev.twinlane.wire.SignalEntry;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Logs each batch of signals once, for one term. Any number may await their commit, and none keeps
 * an operator's command waiting.
 */
public final class SignalAppender {
  private static final int CHARS_SHOWN = 80;

  private record Waiting(long position, Link link, AdminMessage answer) {}

  private final LaneState state;
  private final Appender appender;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();

  /** The state's sources, with what this term has added. A takeover does not wait for the copy. */
  private @Nullable SignalSources appended;

  private long heldThrough;

  public SignalAppender(LaneState state, Appender appender) {
    this.state = state;
    this.appender = appender;
  }

  /**
   * Answers once an entry from here on is committed. Until then this may be a deposed leader, which
   * has judged by a log that will not last.
   */
  public void publish(SignalMessage.Publish request, Link link) {
    // Like ticks, signals must leave the room with which a full log gets trimmed.
    if (!appender.isOpen() || appender.roomForTicks() <= 0) {
      AdminMessage.CODEC.send(link, new AdminMessage.Answer("the log has no room now", true));
      return;
    } else if (state.position < heldThrough) {
      AdminMessage.CODEC.send(link, new AdminMessage.Answer("a strategy is changing lanes", true));
      return;
    }
    long next = appender.lastPosition() + 1;
    AdminMessage answer;
    try {
      answer = log(request.batch());
    } catch (BadInputException refused) {
      answer = new AdminMessage.Answer(String.valueOf(refused.getMessage()), false);
    }
    waiting.add(new Waiting(Math.max(next, appender.lastPosition()), link, answer));
  }

  /** Takes no signals until the state has all that was appended, and then goes by that. */
  public void onLaneChange() {
    heldThrough = appender.lastPosition();
    appended = null;
  }

  public void poll() {
    while (!waiting.isEmpty() && waiting.element().position <= state.position) {
      Waiting done = waiting.remove();
      AdminMessage.CODEC.send(done.link, done.answer);
    }
  }

  public void end() {
    var again =
        new AdminMessage.Answer("the lane changed leaders before the signals committed", true);
    waiting.forEach(one -> AdminMessage.CODEC.send(one.link, again));
    waiting.clear();
  }

  private SignalMessage.Signalled log(SignalBatch batch) {
    batch.check();
    if (appended == null) {
      appended = state.signals.copy();
    }
    long digest = digest(batch);
    SignalEntry.Published last =
        appended.last(batch.strategy(), batch.publisher(), batch.source()).orElse(null);
    if (last != null && batch.sequence() == last.sequence() && digest == last.digest()) {
      StrategyRecord strategy = state.find(batch.strategy());
      return new SignalMessage.Signalled(
          last.through(), strategy != null && last.through() <= strategy.disputedSignals);
    } else if (last != null && batch.sequence() == last.sequence()) {
      throw new BadInputException(
          "source "
              + batch.source()
              + " has used sequence "
              + last.sequence()
              + " for other signals");
    } else if (last != null && batch.sequence() < last.sequence()) {
      throw new BadInputException(
          "source "
              + batch.source()
              + " has reached sequence "
              + last.sequence()
              + ", so "
              + batch.sequence()
              + " comes too late");
    } else if (last == null && !appended.hasRoom(batch.publisher(), state.timeNs)) {
      throw new BadInputException(
          batch.publisher()
              + " has used "
              + SignalSources.MOST_OF_A_PUBLISHER
              + " sources within an hour; keep to one and raise its sequence");
    }
    requireAddressee(batch.strategy());
    long before = appended.count(batch.strategy());
    int count = batch.signals().size();
    for (int i = 0; i < count; i++) {
      appender.addLeavingOpen(batch.entry(i, before));
    }
    var end =
        new SignalEntry.Published(
            batch.strategy(),
            batch.publisher(),
            batch.source(),
            batch.sequence(),
            digest,
            before + count,
            state.timeNs,
            shown(batch.signals().get(count - 1)));
    appender.add(end);
    appended.apply(end);
    return new SignalMessage.Signalled(end.through(), false);
  }

  private void requireAddressee(int number) {
    StrategyRecord strategy = state.find(number);
    if (strategy == null) {
      throw new BadInputException("no such strategy in this lane");
    } else if (strategy.crossing.isFrozen()) {
      throw new BadInputException(strategy.deployment.name() + " " + strategy.describeCrossing());
    } else if (strategy.current().retired()) {
      throw new BadInputException(strategy.deployment.name() + " is retired, and takes no signals");
    }
  }

  /** Two checksums with different polynomials make 64 bits, at little cost to the lane's thread. */
  private static long digest(SignalBatch batch) {
    CRC32 high = new CRC32();
    CRC32C low = new CRC32C();
    for (Map<String, String> values : batch.signals()) {
      byte[] bytes =
          Entry.CODEC.toBytes(new SignalEntry.Signal(0, 0, "", "", 0, new TreeMap<>(values)));
      high.update(bytes);
      low.update(bytes);
    }
    return high.getValue() << Integer.SIZE | low.getValue();
  }

  private static String shown(Map<String, String> values) {
    String all =
        values.entrySet().stream()
            .limit(CHARS_SHOWN)
            .map(pair -> pair.getKey() + "=" + pair.getValue())
            .collect(Collectors.joining(" "));
    return all.codePointCount(0, all.length()) <= CHARS_SHOWN
        ? all
        : all.substring(0, all.offsetByCodePoints(0, CHARS_SHOWN)) + "...";
  }
}
