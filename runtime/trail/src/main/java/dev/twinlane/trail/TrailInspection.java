package dev.twinlane.trail;

import dev.twinlane.io.Disk;
import dev.twinlane.log.store.Inspection.Flaw;
import dev.twinlane.log.store.Span;
import dev.twinlane.trail.TrailFileName.Kind;
import dev.twinlane.trail.TrailFileName.Shelved;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.function.Consumer;

/** Checks one lane's volumes in some directories, whose node may be running. */
public record TrailInspection(List<Disk> disks, int lane) {
  /** Returns the last position that the trail covers, or 0. */
  public long end() throws IOException {
    return covered(Kind.TRAIL).last();
  }

  /** Checks every page, and returns how many volumes there are. */
  public int checkPages(Consumer<Flaw> flaws) throws IOException {
    int count = 0;
    TrailFile volume = new TrailFile();
    for (Kind kind : Kind.values()) {
      for (Shelved shelved : TrailFileName.list(disks, lane, kind)) {
        count++;
        try (TrailFile opened = volume.open(shelved)) {
          opened.check();
        } catch (Pages.Damage damage) {
          flaws.accept(
              Flaw.damage(shelved.path(), damage.offset, String.valueOf(damage.getMessage())));
        } catch (NoSuchFileException replaced) {
          count--; // a running node has put a longer one in its place
        }
      }
    }
    return count;
  }

  /**
   * Checks that both kinds of volume cover all that no segment is left to make them from.
   *
   * @param archive names the directory that should have them
   * @param logFirst the first position that the segments hold, or 0 if there are none
   */
  public void checkCover(String archive, long logFirst, Consumer<Flaw> flaws) throws IOException {
    for (Kind kind : Kind.values()) {
      // One listing can miss a volume that is being replaced.
      Positions covered = covered(kind).plus(covered(kind));
      long due = logFirst == 0 ? covered.last() : logFirst - 1;
      for (Span gap : Positions.of(1, due).minus(covered).spans()) {
        String what = kind == Kind.TRAIL ? "no trail covers" : "no file has the causes at";
        flaws.accept(Flaw.gap(archive, what + " positions " + gap.first() + " to " + gap.last()));
      }
    }
  }

  private Positions covered(Kind kind) throws IOException {
    return Positions.of(
        TrailFileName.list(disks, lane, kind).stream()
            .map(Shelved::fileName)
            .filter(fileName -> !fileName.isProvisional())
            .map(TrailFileName::span));
  }
}
