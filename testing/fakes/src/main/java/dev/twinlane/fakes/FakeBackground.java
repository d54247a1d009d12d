package dev.twinlane.fakes;

import dev.twinlane.io.Background;
import dev.twinlane.io.Job;
import java.util.ArrayDeque;

/** A background thread. A job runs at one instant, and is done once its syncs would have ended. */
final class FakeBackground implements Background {
  private final World world;
  private final Life life;
  private final FakeNode node;
  private final ArrayDeque<Job> jobs = new ArrayDeque<>();
  private final Runnable start = this::start;
  private final Runnable finish = this::finish;
  private final FakeNode.Code run = () -> jobs.element().run();
  private boolean busy;

  FakeBackground(World world, Life life) {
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
      world.after(world.vary(node.syncNs() / 10), start);
    }
  }

  private void start() {
    if (!life.running() || node.stalled()) {
      busy = false;
      return;
    }
    long syncsBefore = node.syncs();
    node.execute(run);
    long syncs = node.syncs() - syncsBefore;
    long typicalNs = node.syncNs() / 10 + node.syncNs() * syncs;
    world.after(world.vary(typicalNs) + node.syncExtraNs() * syncs, finish);
  }

  private void finish() {
    life.finish(jobs.remove());
    busy = false;
    advance();
  }
}
