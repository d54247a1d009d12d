package dev.twinlane.sim.slow;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;

import dev.twinlane.fakes.World;
import dev.twinlane.io.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Something that is wrong for {@link #DURATION_NS}.
 *
 * @param detourNs how much longer than usual the best way that is left takes
 * @param longestWaitNs the most that any order may wait
 * @param onset starts it
 */
public record Ailment(String name, long detourNs, long longestWaitNs, Runnable onset) {
  public static final long DURATION_NS = 8 * SECOND_NS;

  private static final long[] SLOWNESS_MS = {5, 12, 25, 60, 200, 1000};
  private static final long LONGEST_WAIT_NS = 250 * MILLISECOND_NS;
  private static final int RISING_STEPS = 100;
  private static final long MEAN_GAP_NS = 600 * MILLISECOND_NS;

  private enum Course {
    STEADY,
    RISING,
    INTERMITTENT,
    HICCUP
  }

  /** Returns the ailments of one site, in an order that is the same in every world. */
  public static List<Ailment> all(World world, Site site) {
    List<Ailment> all = new ArrayList<>();
    for (Part part : Part.all(world, site)) {
      for (Course course : Course.values()) {
        for (long ms : SLOWNESS_MS) {
          String name =
              part.name() + " " + course.name().toLowerCase(Locale.ROOT) + " " + ms + "ms";
          long slowNs = ms * MILLISECOND_NS;
          all.add(
              new Ailment(
                  name,
                  part.detourNs(),
                  LONGEST_WAIT_NS,
                  () -> start(world, part, course, slowNs)));
        }
      }
    }
    return all;
  }

  private static void start(World world, Part part, Course course, long slowNs) {
    switch (course) {
      case STEADY -> part.slow().accept(slowNs);
      case RISING -> {
        for (int step = 0; step < RISING_STEPS; step++) {
          long reachedNs = slowNs * (step + 1) / RISING_STEPS;
          world.after(DURATION_NS * step / RISING_STEPS, () -> part.slow().accept(reachedNs));
        }
      }
      case INTERMITTENT -> {
        for (long atNs = 0; atNs < DURATION_NS; atNs += gapNs(world)) {
          world.after(atNs, () -> part.slow().accept(slowNs));
          atNs += gapNs(world);
          world.after(atNs, () -> part.slow().accept(0));
        }
      }
      case HICCUP -> {
        for (long atNs = 0; atNs < DURATION_NS; atNs += slowNs + gapNs(world)) {
          world.after(atNs, () -> part.hold().accept(slowNs));
        }
      }
    }
    world.after(DURATION_NS, () -> part.slow().accept(0));
  }

  private static long gapNs(World world) {
    return 1 + world.random().nextLong(2 * MEAN_GAP_NS);
  }
}
