package dev.twinlane.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.BadInputException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class OwnCoresTest {
  private static final Executor NEW_THREAD = task -> new Thread(task).start();

  private final BitSet allowed = Affinity.ofThisThread();
  private final int first = allowed.nextSetBit(0);

  @Test
  void confinedThreadPassesItsCoreOnAndLeavesOthersAlone() {
    BitSet only = new BitSet();
    only.set(first);
    Supplier<BitSet> parent =
        () -> {
          Affinity.confineThisThread(only);
          return CompletableFuture.supplyAsync(Affinity::ofThisThread, NEW_THREAD).join();
        };
    assertThat(CompletableFuture.supplyAsync(parent, NEW_THREAD).join()).isEqualTo(only);
    assertThat(Affinity.ofThisThread()).isEqualTo(allowed);
  }

  @Test
  void operatorsListBecomesAnOption() {
    assertThat(OwnCores.option(List.of("north.log/0"), List.of(first)))
        .isEqualTo("-Dtwinlane.cores=north.log/0=" + first);
  }

  @Test
  void impossibleListsAreRefusedWithTheCause() {
    refuses(List.of("a", "b"), List.of(first), "a different core for each of a, b");
    refuses(List.of("a", "b"), List.of(first, first), "a different core for each of a, b");
    refuses(List.of("a"), List.of(allowed.length()), "is not among this process's");
    refuses(List.of("a"), List.of(-1), "is not among this process's");
    List<Integer> all = allowed.stream().boxed().toList();
    refuses(all.stream().map(String::valueOf).toList(), all, "leave a core");
  }

  private static void refuses(List<String> threads, List<Integer> cores, String cause) {
    assertThatThrownBy(() -> OwnCores.option(threads, cores))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(cause);
  }
}
