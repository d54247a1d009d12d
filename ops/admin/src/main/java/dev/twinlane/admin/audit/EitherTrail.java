package dev.twinlane.admin.audit;

import dev.twinlane.trail.Trail;
import dev.twinlane.trail.TrailMessage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads a lane's trail from whichever site answers, for one stream. A site that is starting, paused
 * or cut off is silent for seconds, and all of the stream's lanes share one thread.
 */
final class EitherTrail {
  /** A site that has been silent for this long is no longer waited for alone. */
  private static final long SLOW_MS = 100;

  private final int lane;

  /** The one that gave the last part comes first. */
  private final List<ReadAhead> sites = new ArrayList<>();

  EitherTrail(int lane, List<LiveLane.Source> sources) {
    this.lane = lane;
    sources.forEach(source -> sites.add(new ReadAhead(source::part)));
  }

  /**
   * Reads from the first site that holds the position. That none does takes the word of both.
   *
   * @param canWait whether the caller asks again later for a position beyond the files' end. Then
   *     one site's word is enough for that, and the other's answer is kept for the next call.
   */
  Trail.Step read(Trail.Query query, boolean canWait, Trail.Visitor visitor) throws IOException {
    List<ReadAhead> awaited = new ArrayList<>();
    List<ReadAhead> unasked = new ArrayList<>(sites);
    IOException failure = null;
    long next = Trail.END;
    long end = -1;
    while (!unasked.isEmpty() || !awaited.isEmpty()) {
      if (!unasked.isEmpty()) {
        awaited.add(unasked.remove(0));
      }
      boolean isEarly = end >= 0 && query.position() > end;
      ReadAhead site = firstToAnswer(awaited, query, !unasked.isEmpty() || (canWait && isEarly));
      if (site == null && canWait && isEarly) {
        break;
      } else if (site == null) {
        continue;
      }
      awaited.remove(site);
      TrailMessage.Part part;
      try {
        part = site.take(query);
      } catch (IOException e) {
        failure = e;
        continue;
      }
      if (part.step().held()) {
        Collections.swap(sites, 0, sites.indexOf(site));
        part.replay(visitor);
        return part.step();
      }
      next = Math.min(next, part.step().next());
      end = Math.max(end, part.step().end());
      if (query.position() > part.step().end()) {
        failure =
            new IOException(
                "a site has yet to reach position %d of lane %d".formatted(query.position(), lane));
      }
    }
    if (failure != null && (end < 0 || query.position() <= end)) {
      throw failure;
    }
    return new Trail.Step(false, next, end, 0);
  }

  /** Returns null if it waits only {@code briefly}, and all are slow. */
  private static @Nullable ReadAhead firstToAnswer(
      List<ReadAhead> some, Trail.Query query, boolean briefly) {
    CompletableFuture<Boolean> any =
        CompletableFuture.anyOf(
                some.stream().map(site -> site.ask(query)).toArray(CompletableFuture<?>[]::new))
            .handle((part, failure) -> true);
    (briefly ? any.completeOnTimeout(false, SLOW_MS, TimeUnit.MILLISECONDS) : any).join();
    return some.stream().filter(site -> site.ask(query).isDone()).findFirst().orElse(null);
  }
}
