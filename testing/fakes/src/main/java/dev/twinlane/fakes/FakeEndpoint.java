package dev.twinlane.fakes;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import java.io.IOException;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One agent's place in a node, through all the node's lives. */
public final class FakeEndpoint<A extends Agent> {
  private final World world;
  private final FakeNode node;
  private final String name;
  private final Factory<A> factory;
  private @Nullable Life life;
  private @Nullable A agent;
  private long roundGapNs;

  FakeEndpoint(World world, FakeNode node, String name, Factory<A> factory) {
    this.world = world;
    this.node = node;
    this.name = name;
    this.factory = factory;
  }

  public String name() {
    return name;
  }

  public FakeNode node() {
    return node;
  }

  /** Returns the agent of the latest life, for reading. To make it act, use {@link #call}. */
  public A agent() {
    return Objects.requireNonNull(agent, "the endpoint never started");
  }

  /** Runs an action on the agent now, then has it polled, so that what it sent leaves. */
  public void call(Consumer<A> action) {
    if (life != null) {
      life.poke();
      node.execute(() -> action.accept(agent()));
    }
  }

  /** Returns this endpoint's directory on the data disk. */
  public FakeDisk disk() {
    return node.data().directory(name);
  }

  public FakeDisk archive() {
    return node.archive().directory(name);
  }

  public FakeDisk scratch() {
    return node.scratch().directory(name);
  }

  /** Keeps the agent's rounds at least this far apart. Zero restores its speed. */
  public void slow(long gapNs) {
    roundGapNs = gapNs;
  }

  long roundGapNs() {
    return roundGapNs;
  }

  @Nullable Life life() {
    return life;
  }

  void boot() {
    if (node.up()) {
      Life born = new Life(world, this);
      life = born;
      node.execute(
          () -> {
            agent = factory.create(born);
            born.poke();
          });
    }
  }

  void resume() {
    if (life != null) {
      life.resume();
    }
  }

  void stop(boolean silently) {
    if (life != null) {
      life.end(silently);
      life = null;
    }
  }

  /** Builds the agent for one life. */
  public interface Factory<A> {
    A create(Environment environment) throws IOException;
  }
}
