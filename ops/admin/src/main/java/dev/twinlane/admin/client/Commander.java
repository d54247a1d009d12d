package dev.twinlane.admin.client;

import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.lane.state.Decision;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/** Has lanes' leaders log one command's entries: once, and over nothing that it has not seen. */
record Commander(Operator operator, Duration timeout) {
  private static final int ENTRIES_A_COMMAND = 128;
  private static final int BYTES_A_COMMAND = 1 << 20;

  /** Logs entries that hold whatever stands now, or that the leader checks in some other way. */
  void log(int lane, List<Entry> entries) throws IOException {
    if (entries.stream().allMatch(entry -> Decision.of(entry, 0).isEmpty())) {
      send(lane, entries, 0, false);
      return;
    }
    Glance glance = new Glance(operator, lane);
    try {
      send(lane, entries, glance.position(), false);
    } catch (BadInputException refused) {
      if (glance.led()) {
        throw refused;
      }
      // With no leader, what the refusal calls newer may be older than the command.
      send(lane, entries, new Glance(operator, lane).position(), false);
    }
  }

  /** Logs entries in some lanes, unless any of those holds something newer on their subjects. */
  void log(Map<Integer, List<Entry>> byLane, Basis seen) throws IOException {
    // A witness at its quota lets nothing commit, and so no trial end, until a site is gone.
    boolean tried =
        byLane.size() > 1
            && byLane.values().stream()
                .flatMap(List::stream)
                .noneMatch(Entry.SiteGone.class::isInstance);
    if (tried) {
      inLanes(byLane, true, (lane, entries) -> send(lane, entries, seen.position(lane), true));
    }
    inLanes(byLane, false, (lane, entries) -> send(lane, entries, seen.position(lane), false));
  }

  void log(Map<Integer, List<Entry>> byLane) throws IOException {
    inLanes(byLane, false, this::log);
  }

  private interface LaneCall {
    void make(int lane, List<Entry> entries) throws IOException;
  }

  /**
   * All are asked at once: the lanes share the witness's quota, so one may be unable to commit
   * until another has heard that a site is gone.
   */
  private static void inLanes(Map<Integer, List<Entry>> byLane, boolean trial, LaneCall call)
      throws IOException {
    List<Optional<BadInputException>> answers =
        Parallel.map(
            byLane.entrySet(),
            Math.max(1, byLane.size()),
            lane -> {
              try {
                call.make(lane.getKey(), lane.getValue());
                return Optional.empty();
              } catch (BadInputException refused) {
                return Optional.of(refused);
              }
            });
    List<BadInputException> refusals = answers.stream().flatMap(Optional::stream).toList();
    if (!refusals.isEmpty()) {
      BadInputException first = refusals.get(0);
      if (trial || refusals.size() == answers.size()) {
        throw first;
      }
      throw new IOException("it is done only in some lanes: " + first.getMessage(), first);
    }
  }

  private void send(int lane, List<Entry> entries, long seen, boolean trial) throws IOException {
    List<byte[]> part = new ArrayList<>();
    int bytes = 0;
    for (int i = 0; i < entries.size(); i++) {
      byte[] encoded = Entry.CODEC.toBytes(entries.get(i));
      part.add(encoded);
      bytes += encoded.length;
      if (part.size() == ENTRIES_A_COMMAND || bytes >= BYTES_A_COMMAND || i == entries.size() - 1) {
        long id = UUID.randomUUID().getLeastSignificantBits();
        operator.askLeader(lane, new AdminMessage.Command(part, id, seen, trial), timeout);
        part.clear();
        bytes = 0;
      }
    }
  }
}
