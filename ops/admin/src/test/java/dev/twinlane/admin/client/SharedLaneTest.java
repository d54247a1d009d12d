package dev.twinlane.admin.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.AdminMessage.Answer;
import dev.twinlane.wire.Entry;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedLaneTest extends ScriptedNodes {
  private static final int REFUSED = 5;

  private final List<Thread> callers = new CopyOnWriteArrayList<>();
  private final List<Integer> logged = new CopyOnWriteArrayList<>();
  private final AtomicInteger proofs = new AtomicInteger();
  private final AtomicInteger largest = new AtomicInteger();

  @Test
  void entriesThatWaitGoTogetherAndOneRefusalHoldsNoOtherBack() throws Exception {
    serve("south.log/0", this::lead);
    SharedLane lane = new SharedLane(operator, 0, PATIENCE);
    List<Integer> strategies = IntStream.range(0, 16).boxed().toList();
    Parallel.map(strategies, strategy -> lane.atLeader(leader -> leader));

    List<Boolean> taken =
        Parallel.map(
            strategies,
            strategy -> {
              callers.add(Thread.currentThread());
              try {
                lane.commit(new Entry.Rebuild(strategy));
                return true;
              } catch (BadInputException refused) {
                return false;
              }
            });

    assertThat(proofs).hasValue(1);
    assertThat(largest).hasValueGreaterThanOrEqualTo(8);
    assertThat(taken).containsOnlyOnce(false).element(REFUSED).isEqualTo(false);
    assertThat(logged).hasSize(15).doesNotHaveDuplicates().doesNotContain(REFUSED);
  }

  private AdminMessage lead(AdminMessage request) {
    List<Integer> strategies =
        ((AdminMessage.Command) request)
            .entries().stream()
                .map(bytes -> ((Entry.Rebuild) Entry.CODEC.fromBytes(bytes)).strategy())
                .toList();
    if (strategies.isEmpty()) {
      proofs.incrementAndGet();
    } else if (largest.get() == 0 && !othersWait()) {
      return new Answer("it is busy", true);
    }
    largest.accumulateAndGet(strategies.size(), Math::max);
    if (strategies.contains(REFUSED)) {
      return new Answer("it was changed meanwhile", false);
    }
    logged.addAll(strategies);
    return Answer.DONE;
  }

  private boolean othersWait() {
    return callers.stream().filter(one -> one.getState() == Thread.State.BLOCKED).count() == 15;
  }
}
