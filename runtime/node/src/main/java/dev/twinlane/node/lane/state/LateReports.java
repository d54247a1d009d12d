package dev.twinlane.node.lane.state;

import dev.twinlane.wire.LaneChange;
import java.util.List;
import java.util.stream.Stream;

/**
 * The trades that follow a strategy from lane to lane. See {@link LaneChange.LateReport}.
 *
 * @param taken how many it has had from its predecessor
 * @param passedOn how many its successor is known to have
 * @param waiting the encoded reports after those
 */
public record LateReports(long taken, long passedOn, List<byte[]> waiting) {
  static final LateReports NONE = new LateReports(0, 0, List.of());

  LateReports withTaken() {
    return new LateReports(taken + 1, passedOn, waiting);
  }

  LateReports withWaiting(byte[] report) {
    return new LateReports(
        taken, passedOn, Stream.concat(waiting.stream(), Stream.of(report)).toList());
  }

  LateReports withPassedOn(long count) {
    return count <= passedOn
        ? this
        : new LateReports(taken, count, waiting.stream().skip(count - passedOn).toList());
  }
}
