package dev.twinlane.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.World;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Site;
import dev.twinlane.log.frame.Flags;
import dev.twinlane.log.frame.Frames;
import dev.twinlane.log.store.TermEnds;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** The rules of commit and restart, one at a time: a real South among two puppets. */
class RulesTest implements ReplicatedLog.Owner {
  static final LogConfig CONFIG =
      new LogConfig(
          7, List.of(Site.SOUTH), 1, Cluster.TIMEOUT_NS, 1 << 14, 1 << 15, 1 << 20, 1, 1 << 20);

  private final World world = new World(1);
  private final FakeEndpoint<Puppet> north =
      world.start("north.log/0", env -> new Puppet(env, Cluster.SOUTH, "south.log/0"));
  private final FakeEndpoint<Puppet> witness =
      world.start("witness", env -> new Puppet(env, Cluster.SOUTH, ""));
  private final FakeEndpoint<ReplicatedLog> south =
      world.start("south.log/0", env -> Logs.open(env, CONFIG, Site.SOUTH, 0, this));
  private final FakeNode southNode = south.node();

  @Test
  void followerCommitsAnOlderTermsEntryOnlyBeneathOneOfThisTerm() {
    lead(3, 1, 2);
    assertThat(north.agent().acknowledged).isEqualTo(1);
    assertThat(commit()).isZero();

    lead(3, 2, 2, 3);
    assertThat(commit()).isEqualTo(2);
  }

  @Test
  void leaderCommitsAnOlderTermsEntryOnlyBeneathOneOfThisTerm() {
    lead(2, 0, 2);
    electSouth();
    act(north, puppet -> puppet.send(Frames.ACK, 3, 1, 0, 0));
    assertThat(commit()).isZero();

    act(north, puppet -> puppet.send(Frames.ACK, 3, 2, 0, 0));
    assertThat(commit()).isEqualTo(2);
  }

  @Test
  void h2AcknowledgementCountsOnlyInItsOwnTerm() {
    lead(2, 0, 2);
    electSouth();
    act(north, puppet -> puppet.send(Frames.ACK, 2, 2, 0, 0));

    assertThat(commit()).isZero();
  }

  @Test
  void leaderAnnouncesOnlyWhatItHasSynced() {
    lead(2, 0, 2);
    electSouth();
    act(
        north,
        puppet -> {
          puppet.flags = Flags.ACCEPTS;
          puppet.send(Frames.ACK, 3, 2, 0, 0);
        });
    southNode.setSyncNs(20 * World.MILLISECOND_NS);
    appendAtSouth();
    world.runFor(5 * World.MILLISECOND_NS);
    southNode.stallDisk(true);
    appendAtSouth();
    settle();

    assertThat(south.agent().lastPosition()).isEqualTo(4);
    assertThat(north.agent().announced).isEqualTo(3);
  }

  @Test
  void leaderWithoutItsOwnSyncCommitsOnlyOnAnotherMembersWord() {
    lead(2, 0, 2);
    electSouth();
    act(north, puppet -> puppet.send(Frames.ACK, 3, 2, 0, 0));
    southNode.stallDisk(true);
    appendAtSouth();

    act(north, puppet -> puppet.send(Frames.ACK, 3, 3, 2, 0));
    act(witness, puppet -> puppet.send(Frames.ACK, 3, 3, 2, 0));
    assertThat(commit()).isEqualTo(2);
    act(north, puppet -> puppet.send(Frames.ACK, 3, 3, 3, 0));

    assertThat(commit()).isEqualTo(3);
    assertThat(witness.agent().floor).isEqualTo(2);
  }

  @Test
  void followerAcknowledgesOnANewLinkWhatItSyncedWithoutOne() {
    lead(1, 0, 1);
    southNode.stallDisk(true);
    lead(1, 0, 1, 1);
    act(north, Puppet::hangUp);
    southNode.stallDisk(false);
    settle();
    assertThat(north.agent().acknowledged).isEqualTo(1);

    act(north, puppet -> puppet.dialing = true);
    world.runFor(1_200 * World.MILLISECOND_NS);
    lead(1, 2, 1, 1);

    assertThat(north.agent().acknowledged).isEqualTo(2);
  }

  @Test
  void followerCommitsWhatItHoldsWithTheWitness() {
    lead(1, 0, 1);

    act(witness, puppet -> puppet.send(Frames.ACK, 1, 1, 0, 0));

    assertThat(commit()).isEqualTo(1);
  }

  @Test
  void followerNeitherClaimsNorCommitsATailThatTheLeaderHasNotSent() {
    lead(1, 0, 1, 1);
    north.agent().acknowledged = 0;

    lead(2, 0, 1);
    act(witness, puppet -> puppet.send(Frames.ACK, 2, 2, 2, 0));

    assertThat(north.agent().acknowledged).isEqualTo(1);
    assertThat(commit()).isEqualTo(1);
  }

  @Test
  void announcementCountsOnlyInItsOwnTerm() {
    lead(2, 0, 2);
    act(north, puppet -> puppet.send(Frames.ANNOUNCE, 1, 1, 0, 0));
    assertThat(commit()).isZero();

    act(north, puppet -> puppet.send(Frames.ANNOUNCE, 2, 1, 0, 0));
    assertThat(commit()).isEqualTo(1);
  }

  @Test
  void announcementOfAnEarlierLifeIsForgotten() {
    lead(1, 0, 1);
    southNode.stallDisk(true);
    lead(1, 2, 1, 1);
    north.node().restart();
    settle();
    southNode.stallDisk(false);
    settle();

    assertThat(commit()).isEqualTo(1);
  }

  @Test
  void acknowledgementOfAnEarlierLifeIsForgotten() {
    lead(2, 0, 2);
    electSouth();
    act(north, puppet -> puppet.send(Frames.ACK, 3, 2, 0, 0));
    southNode.stallDisk(true);
    appendAtSouth();
    act(north, puppet -> puppet.send(Frames.ACK, 3, 3, 0, 0));
    north.node().restart();
    settle();
    southNode.stallDisk(false);
    settle();

    assertThat(commit()).isEqualTo(2);
  }

  @Test
  void voteForAnEarlierLifeIsNotRepeated() {
    settle();
    stand(1);
    assertThat(granted()).isTrue();
    north.node().restart();
    settle();
    stand(1);

    assertThat(granted()).isFalse();
  }

  @Test
  void voteIsDurableBeforeItIsGiven() {
    settle();
    southNode.stallDisk(true);
    stand(1);
    assertThat(granted()).isFalse();

    southNode.stallDisk(false);
    settle();
    assertThat(granted()).isTrue();
  }

  @Test
  void candidateWithASlowDiskIsNotWaitedForThoughItsLogIsBetter() {
    settle();
    north.agent().lastTerm = 1;
    north.agent().last = 1;
    stand(2);
    witness.agent().term = 2;
    act(witness, puppet -> puppet.flags = Flags.OPEN);
    assertThat(south.agent().term()).isEqualTo(2);

    long diskNs = 700 * World.MILLISECOND_NS;
    act(north, puppet -> puppet.send(Frames.TIMES, 2, 0, 0, 0, diskNs, 0, 0, 0, 0));

    assertThat(south.agent().status().role()).isEqualTo("candidate");
  }

  @Test
  void candidateWithAWorseLogGetsNoVote() {
    lead(1, 0, 1);
    stand(2);

    assertThat(granted()).isFalse();
  }

  @Test
  void memberThatHasHeardOnlyOnePeerNeitherAcknowledgesDecidesNorVotes() {
    witness.agent().beating = false;
    lead(1, 1, 1);
    stand(2);
    assertThat(north.agent().acknowledged).isZero();
    assertThat(granted()).isFalse();

    witness.agent().beating = true;
    settle();
    assertThat(south.agent().serving()).isTrue();
    assertThat(commit()).isZero();
  }

  @Test
  void recoveredMemberTakesTheHighestTermWithItsVoteSpent() {
    witness.agent().term = 5;
    settle();
    stand(4);
    assertThat(granted()).isFalse();
    stand(5);
    assertThat(granted()).isFalse();

    stand(6);
    assertThat(granted()).isTrue();
  }

  @Test
  void pulledLogIsAdoptedOnlyIfItIsBetterAtThatMoment() {
    lead(2, 0, 2, 2);
    southNode.powerLoss();
    act(
        north,
        puppet -> {
          puppet.term = 3;
          puppet.lastTerm = 3;
          puppet.last = 3;
        });
    southNode.restart();
    world.runUntil(() -> north.agent().pullId > 0, 5 * World.SECOND_NS);
    act(north, puppet -> puppet.sendLog(Frames.PULLED, puppet.pullId, 0, 1));
    assertThat(south.agent().lastPosition()).isEqualTo(2);

    act(north, puppet -> puppet.sendLog(Frames.PULLED, puppet.pullId, 0, 2, 3, 3));
    assertThat(south.agent().lastPosition()).isEqualTo(3);
  }

  @Test
  void emptyForwardClosesTheLink() {
    settle();
    electSouth();
    act(north, puppet -> puppet.send(Frames.FORWARD));

    assertThat(southNode.alarms()).anyMatch(alarm -> alarm.contains("a forward is empty"));
  }

  @Test
  void summaryThatTheOwnerCannotReadIsNotKept() {
    lead(1, 1, 1);
    act(
        north,
        puppet ->
            puppet.send(
                PeerMessage.CODEC.toBytes(
                    new PeerMessage.Summary(5, 1, 6, 5, new byte[1], TermEnds.NONE))));

    assertThat(southNode.alarms()).anyMatch(alarm -> alarm.contains("unreadable summary"));
    assertThat(south.agent().lastPosition()).isEqualTo(1);
  }

  /** Has North send a log as the leader of a term, with so much of it durable there. */
  private void lead(long term, long durable, int... terms) {
    settle();
    act(
        north,
        puppet -> {
          puppet.term = term;
          puppet.sendLog(Frames.APPEND, 1, durable, terms);
        });
  }

  private void stand(long term) {
    act(
        north,
        puppet -> {
          puppet.term = term;
          puppet.flags = Flags.CANDIDATE;
        });
  }

  private void electSouth() {
    act(
        witness,
        puppet -> {
          puppet.term = puppet.heardTerm;
          puppet.flags = Flags.OPEN;
        });
    act(
        witness,
        puppet -> {
          puppet.term = puppet.heardTerm;
          puppet.flags = Flags.GRANTED;
        });
    assertThat(south.agent().status().role()).isEqualTo("leader");
  }

  private void appendAtSouth() {
    south.call(log -> log.append(new UnsafeBuffer(new byte[1]), 0, 1, 1));
  }

  private boolean granted() {
    return (north.agent().heardFlags & Flags.GRANTED) != 0;
  }

  private long commit() {
    return south.agent().commitPosition();
  }

  private void act(FakeEndpoint<Puppet> puppet, Consumer<Puppet> action) {
    puppet.call(action);
    settle();
  }

  private void settle() {
    world.runFor(70 * World.MILLISECOND_NS);
  }

  @Override
  public void onForwarded(DirectBuffer buffer, int offset, int length) {}

  @Override
  public void checkSummary(byte[] summary) {
    throw new MalformedException("unreadable summary");
  }

  @Override
  public void beforeExpiry(long first, long last, Iterable<Batch> batches) {}
}
