package dev.twinlane.node.lane.state;

import dev.twinlane.wire.Entry;
import dev.twinlane.wire.FeedPlaces;
import dev.twinlane.wire.Ticks;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/** Where a lane stands in each named feed. See {@link FeedPlaces}. */
public final class FeedCursors {
  private int layout;
  private long[] numberings = {};
  private long[] nexts = {};
  private long[] lastTickNs = {};
  private long[] keys = {};

  /** Returns how many named feeds the log has a place for. */
  public int count() {
    return nexts.length;
  }

  private FeedPlaces.Place place(int feed) {
    return new FeedPlaces.Place(
        numberings[feed - 1], nexts[feed - 1], lastTickNs[feed - 1], keys[feed - 1]);
  }

  /** Returns the first item of a feed that the log lacks, or -1 if the lane has no place in it. */
  public long next(int feed) {
    return feed > count() || numberings[feed - 1] == FeedPlaces.Place.LOST ? -1 : nexts[feed - 1];
  }

  void load(FeedPlaces logged) {
    List<FeedPlaces.Place> places = logged.places();
    layout = logged.layout();
    numberings = places.stream().mapToLong(FeedPlaces.Place::numbering).toArray();
    nexts = places.stream().mapToLong(FeedPlaces.Place::next).toArray();
    lastTickNs = places.stream().mapToLong(FeedPlaces.Place::lastTickNs).toArray();
    keys = places.stream().mapToLong(FeedPlaces.Place::key).toArray();
  }

  public FeedPlaces save() {
    return new FeedPlaces(layout, IntStream.rangeClosed(1, count()).mapToObj(this::place).toList());
  }

  /** Takes a run of the log that holds so many ticks. */
  void take(DirectBuffer buffer, int run, int count) {
    int index = Ticks.feed(buffer, run) - 1;
    nexts[index] = Ticks.nextSequence(buffer, run);
    if (Ticks.covered(buffer, run) > 0) {
      lastTickNs[index] = Ticks.timeNs(buffer, run, count - 1);
    }
  }

  void take(int feed, Entry.FeedGap gap) {
    if (feed > 0) {
      nexts[feed - 1] = gap.to();
    }
  }
}
