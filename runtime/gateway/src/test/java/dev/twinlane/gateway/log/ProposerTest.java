package dev.twinlane.gateway.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.gateway.state.Input;
import dev.twinlane.io.Site;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

class ProposerTest {
  @Test
  void oneRepeatMakesGoodALostBurstHoweverLong() {
    ArrayDeque<Long> atTheLeader = new ArrayDeque<>();
    Proposer proposer = new Proposer(Site.NORTH, one -> atTheLeader.add(Proposal.number(one, 0)));
    proposer.begin(1);
    for (int i = 0; i < 45_000; i++) {
      proposer.propose(new Input.Pulse(0, 0));
    }
    atTheLeader.clear();

    proposer.repeatAfter(0);
    proposer.propose(new Input.Pulse(0, 0));
    long logged = 0;
    while (!atTheLeader.isEmpty()) {
      if (atTheLeader.remove() == logged + 1) {
        logged++;
        proposer.onApplied("");
      }
    }
    assertThat(logged).isEqualTo(45_001);
  }
}
