package dev.twinlane.admin.audit;

import dev.twinlane.host.ReadOnlyDisk;
import dev.twinlane.io.Disk;
import dev.twinlane.log.store.Inspection;
import dev.twinlane.node.lane.feed.WitnessBatches;
import dev.twinlane.trail.TrailInspection;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * What a check of all of a log's files found.
 *
 * @param verdict {@link #SOUND}, {@link #TORN}, {@link #INCOMPLETE} or {@link #DAMAGED}
 */
public record Verification(String verdict, List<Lane> lanes, List<Inspection.Flaw> flaws) {
  public static final String SOUND = "sound";
  public static final String TORN = "torn";
  public static final String INCOMPLETE = "incomplete";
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

  /** Returns this with further flaws. */
  public Verification with(List<Inspection.Flaw> more) {
    List<Inspection.Flaw> all = Stream.concat(flaws.stream(), more.stream()).toList();
    return new Verification(verdictOn(all), lanes, all);
  }

  private static Verification check(LogDirectories directories) throws IOException {
    List<Lane> lanes = new ArrayList<>();
    List<Inspection.Flaw> flaws = new ArrayList<>();
    for (Map.Entry<Integer, List<Disk>> lane : directories.lanes().entrySet()) {
      lanes.add(check(directories, lane.getKey(), lane.getValue(), flaws::add));
    }
    directories
        .emptyLanes()
        .forEach(
            (lane, at) ->
                flaws.add(
                    Inspection.Flaw.gap(at.toString(), "it holds no record of lane " + lane)));
    for (Map.Entry<Path, Integer> copy : directories.gateways.entrySet()) {
      Inspection.run(
          List.of(new ReadOnlyDisk(copy.getKey())), copy.getValue(), batch -> {}, flaws::add);
    }
    for (Path lost : directories.lostDirectories()) {
      flaws.add(Inspection.Flaw.gap(lost.toString(), "it is gone, and the node has that lane"));
    }
    return new Verification(verdictOn(flaws), lanes, flaws);
  }

  private static Lane check(
      LogDirectories directories, int lane, List<Disk> disks, Consumer<Inspection.Flaw> flaws)
      throws IOException {
    TrailInspection trail = new TrailInspection(disks, lane);
    long trailEnd = trail.end(); // First, since a running node adds to both.
    WitnessBatches witnessBatches = new WitnessBatches();
    Inspection.Totals log =
        Inspection.run(
            disks, lane, batch -> LogListing.check(witnessBatches.unpacked(batch)), flaws);
    Path data = directories.data.get(lane);
    if (data != null && log.last() < trailEnd) {
      String what = "the log ends at position " + log.last() + ", and the trail at " + trailEnd;
      flaws.accept(Inspection.Flaw.gap(data.toString(), what));
    }
    Path archive = directories.archives.get(lane);
    if (archive != null) {
      trail.checkCover(archive.toString(), log.first(), flaws);
    }
    return new Lane(lane, log, trail.checkPages(flaws));
  }

  private static String verdictOn(List<Inspection.Flaw> flaws) {
    if (flaws.stream().anyMatch(flaw -> !flaw.torn() && !flaw.missing())) {
      return DAMAGED;
    } else if (flaws.stream().anyMatch(Inspection.Flaw::missing)) {
      return INCOMPLETE;
    }
    return flaws.isEmpty() ? SOUND : TORN;
  }
}
