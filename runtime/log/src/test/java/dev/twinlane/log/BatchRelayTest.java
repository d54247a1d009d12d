package dev.twinlane.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.World;
import dev.twinlane.log.frame.Flags;
import dev.twinlane.log.frame.Frames;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A real witness between two puppets. */
class BatchRelayTest {
  private final World world = new World(1);
  private final FakeEndpoint<Puppet> north = site("north.log/0");
  private final FakeEndpoint<Puppet> south = site("south.log/0");

  @Test
  void witnessPassesOnOnlyALogThatEndsInTheCurrentTerm() {
    world.start(Cluster.WITNESS, env -> new Witness(env, RulesTest.CONFIG));
    north.agent().flags = Flags.HEARS_THIRD;
    south.agent().flags = Flags.HEARS_THIRD;
    world.runFor(World.SECOND_NS);
    act(north, puppet -> puppet.term = 1);
    act(north, puppet -> puppet.sendLog(Frames.APPEND, 1, 0, 1, 1));
    act(north, puppet -> puppet.term = 2);
    act(north, puppet -> puppet.send(Frames.ANNOUNCE, 2, 0, 0, 0));

    act(south, puppet -> puppet.flags |= Flags.ACCEPTS);
    assertThat(south.agent().appended).isZero();

    act(north, puppet -> puppet.sendLog(Frames.APPEND, 1, 0, 1, 2));
    assertThat(south.agent().appended).isEqualTo(1);
    assertThat(south.agent().acknowledged).isEqualTo(2);
  }

  private FakeEndpoint<Puppet> site(String endpoint) {
    return world.start(endpoint, env -> new Puppet(env, Cluster.WITNESS, Cluster.WITNESS));
  }

  private void act(FakeEndpoint<Puppet> puppet, Consumer<Puppet> action) {
    puppet.call(action);
    world.runFor(70 * World.MILLISECOND_NS);
  }
}
