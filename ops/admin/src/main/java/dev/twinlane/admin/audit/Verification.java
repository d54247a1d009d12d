package dev.twinlane.admin.audit;

import dev.twinlane.io.Disk;
import dev.twinlane.log.store.Inspection;
import dev.twinlane.node.lane.feed.WitnessBatches;
import dev.twinlane.trail.StoredTrail;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * What a check of all of a log's files found.
 *
 * @param verdict {@link #SOUND}, {@link #TORN} or {@link #DAMAGED}
 */
public record Verification(String verdict, List<Lane> lanes, List<Inspection.Flaw> flaws) {
  public static final String SOUND = "sound";
  public static final String TORN = "torn";
  public static final String DAMAGED = "damaged";

  /** One lane's segments, and how many files of its audit trail there are. */
  public record Lane(int lane, Inspection.Totals log, int volumes) {}

  public static Verification of(LogDirectories directories) throws IOException {
    try {
      return check(directories);
    } catch (NoSuchFileException moved) {
      throw new IOException(moved.getFile() + " was moved by a running node; try again", moved);
    }
  }

  private static Verification check(LogDirectories directories) throws IOException {
    List<Lane> lanes = new ArrayList<>();
    List<Inspection.Flaw> flaws = new ArrayList<>();
    WitnessBatches witnessBatches = new WitnessBatches();
    for (Map.Entry<Integer, List<Disk>> lane : directories.lanes().entrySet()) {
      int number = lane.getKey();
      Inspection.Totals log =
          Inspection.run(
              lane.getValue(),
              number,
              batch -> LogListing.check(witnessBatches.unpacked(batch)),
              flaws::add);
      lanes.add(
          new Lane(
              number, log, StoredTrail.verify(lane.getValue(), number, log.first(), flaws::add)));
    }
    directories
        .emptyLanes()
        .forEach(
            (lane, at) ->
                flaws.add(
                    new Inspection.Flaw(
                        at.toString(), 0, "it holds no record of lane " + lane, false)));
    boolean damaged = flaws.stream().anyMatch(flaw -> !flaw.torn());
    return new Verification(damaged ? DAMAGED : flaws.isEmpty() ? SOUND : TORN, lanes, flaws);
  }
}
