package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Context;
import dev.twinlane.api.LongArray;
import dev.twinlane.api.Prefetch;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;
import dev.twinlane.wire.Deployment;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PrefetchTest {
  private static final int TICKS = 250;

  /** Replays the same ticks into a strategy that counts them, and returns its replica. */
  private static Replica replay(BiConsumer<LongArray, Prefetch> hint) {
    Strategy counter =
        new Strategy() {
          private LongArray state;

          @Override
          public void declare(Setup setup) {
            state = setup.array(4);
          }

          @Override
          public void prefetch(Tick tick, Prefetch prefetch) {
            hint.accept(state, prefetch);
          }

          @Override
          public void onTick(Context context, Tick tick) {
            state.set(0, state.get(0) * 31 + state.get(1) + tick.price());
          }
        };
    Replica replica =
        Replica.start(TestLog.deployment(0, Deployment.Limits.DEFAULTS, new int[] {7}), 1, counter);
    Replayer replayer = new Replayer(List.of(replica), new Replayer.Listener() {});
    replayer.apply(
        new TestLog()
            .ticks(IntStream.range(0, TICKS).mapToObj(i -> new TestLog.Quote(7, i)).toList()),
        0);
    assertThat(replayer.deliveries()).isEqualTo(TICKS);
    assertThat(replica.fault()).isEmpty();
    return replica;
  }

  private final long unhinted = replay((state, prefetch) -> {}).hash();

  @Test
  void everyTickIsOfferedOnceAndHintsChangeNothing() {
    AtomicInteger asked = new AtomicInteger();

    Replica replica =
        replay((state, prefetch) -> prefetch.word(state, asked.getAndIncrement() % 4));

    assertThat(asked).hasValue(TICKS);
    assertThat(replica.hash()).isEqualTo(unhinted);
  }

  @Test
  void wrongAndEndlessHintsAreIgnored() {
    Replica replica =
        replay(
            (state, prefetch) ->
                IntStream.range(-5, 2_000).forEach(i -> prefetch.word(state, i % 9)));

    assertThat(replica.hash()).isEqualTo(unhinted);
  }

  @Test
  void writesAreDiscarded() {
    assertThat(replay((state, prefetch) -> state.set(1, 99)).hash()).isEqualTo(unhinted);
  }

  @Test
  void aHintThatThrowsFaultsNothingAndIsNotAskedForAgain() {
    AtomicInteger asked = new AtomicInteger();

    Replica replica =
        replay(
            (state, prefetch) -> {
              state.set(1, asked.incrementAndGet());
              throw new IllegalStateException("a bug");
            });

    assertThat(asked).hasValue(1);
    assertThat(replica.hash()).isEqualTo(unhinted);
  }
}
