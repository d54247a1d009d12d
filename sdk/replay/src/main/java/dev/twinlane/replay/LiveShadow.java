package dev.twinlane.replay;

import dev.twinlane.engine.Replica;
import dev.twinlane.io.BadInputException;
import dev.twinlane.log.Batch;
import dev.twinlane.log.store.LogTail;
import dev.twinlane.wire.Records;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Keeps a {@link Shadow} at the end of a running lane's log. It reads files and has no link to any
 * node, so it cannot send an order, and no node waits for it.
 */
public final class LiveShadow {
  private final ReplayGroup live;
  private final Shadow shadow;
  private final Comparison comparison;
  private final LogTail tail;
  private final UnsafeBuffer one = new UnsafeBuffer(new byte[0]);
  private long position;

  private LiveShadow(Origin origin, Candidate candidate, Comparison comparison) {
    this.comparison = comparison;
    live = origin.newGroup();
    shadow = new Shadow(origin, live, candidate, comparison);
    position = origin.replica().position();
    tail = new LogTail(origin.logs(), position + 1);
  }

  /** Catches up with a strategy, and starts the candidate on a copy of its present state. */
  public static LiveShadow start(
      List<StrategyReplay.Lane> lanes, String name, Candidate candidate, Comparison comparison)
      throws IOException {
    for (int number = 0; ; ) {
      Origin origin = new OriginSearch(lanes, name, number, Long.MAX_VALUE).latest();
      LiveShadow follower = new LiveShadow(origin, candidate, comparison);
      // A reading stops at the end of one node's files, and that node may be down or behind.
      for (int disk = 0; disk < origin.logs().size(); disk++) {
        follower.readOn(() -> false);
      }
      Replica replica = follower.shadow.liveReplica();
      number = replica.successor();
      if (number != 0 && lanes.size() > 1) {
        replica.memory().free();
      } else if (follower.ending().isPresent()) {
        throw new BadInputException(follower.ending().orElseThrow());
      } else {
        follower.shadow.takeOver(follower.position);
        return follower;
      }
    }
  }

  /** Applies what has been committed since the last call, and returns whether there was any. */
  public boolean readOn(BooleanSupplier stopped) throws IOException {
    long before = position;
    for (Batch batch : tail) {
      DirectBuffer records = batch.buffer();
      int end = batch.offset() + batch.length();
      for (int at = batch.offset(); at < end; at += one.capacity()) {
        one.wrap(records, at, Records.length(records, at));
        live.apply(one, one.capacity());
        shadow.apply(one, 0);
      }
      position = batch.lastPosition();
      for (ReplayGroup.Member member : live.members()) {
        member.intents().drain(false, line -> {});
        member.hashByPosition().clear();
      }
      if (stopped.getAsBoolean()) {
        break;
      }
    }
    comparison.flush();
    return position > before;
  }

  /** Says why there is nothing more to compare. */
  public Optional<String> ending() {
    Replica replica = shadow.liveReplica();
    if (replica.successor() != 0) {
      return Optional.of(replica.deployment().name() + " has moved to another lane");
    } else if (replica.deployment().retired()) {
      return Optional.of(replica.deployment().name() + " is retired");
    }
    return shadow.replica().filter(own -> !own.fault().isEmpty()).map(any -> "the new jar faulted");
  }

  /** Says how far it has come, in the live strategy's time. */
  public String progress() {
    Instant time = Comparison.time(shadow.liveReplica().timeNs());
    return time.truncatedTo(ChronoUnit.SECONDS) + "  " + comparison.tally();
  }

  public Comparison.Score score() {
    return comparison.score(shadow.liveReplica(), shadow.replica().orElseThrow());
  }

  public void finish() throws IOException {
    comparison.finish(shadow.liveReplica(), shadow.replica().orElseThrow());
  }
}
