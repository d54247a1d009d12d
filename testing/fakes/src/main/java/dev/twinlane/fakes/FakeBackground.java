package dev.twinlane.fakes;

import dev.twinlane.io.Background;
import dev.twinlane.io.Job;
import java.util.ArrayDeque;

/** A background thread. A job runs at one instant, and is done once its syncs would have ended. */
final class FakeBackground implements Background {
  private static final long COMPUTING_STEP_NS = 30 * World.MICROSECOND_NS;

  private final World world;
  private final Life life;
  private final FakeNode node;
  private final ArrayDeque<Job> jobs = new ArrayDeque<>();
  private final Runnable start = this::start;
  private final Runnable finish = this::finish;
  private final FakeNode.Code run = () -> jobs.element().run();
  private final boolean usesDisk;
  private boolean busy;

  FakeBackground(World world, Life life, boolean usesDisk) {
    this.usesDisk = usesDisk;
    this.world = world;
    this.life = life;
    node = life.node();
  }

  @Override
  public void submit(Job job) {
    jobs.add(job);
    advance();
  }

  void advance() {
    if (!busy && !jobs.isEmpty()) {
      busy = true;
      world.after(world.vary(stepNs()), start);
    }
  }

  private void start() {
    if (!life.running() || (usesDisk && node.stalled())) {
      busy = false;
      return;
    }
    long syncsBefore = node.syncs();
    long spentBeforeNs = world.spentNs();
    node.execute(run);
    long syncs = node.syncs() - syncsBefore;
    long typicalNs = stepNs() + node.syncNs() * syncs;
    long extraNs = node.syncExtraNs() * syncs + world.spentNs() - spentBeforeNs;
    world.after(world.vary(typicalNs) + extraNs, finish);
  }

  private long stepNs() {
    return usesDisk ? node.syncNs() / 10 : COMPUTING_STEP_NS;
  }

  private void finish() {
    life.finish(jobs.remove());
    busy = false;
    advance();
  }
}
