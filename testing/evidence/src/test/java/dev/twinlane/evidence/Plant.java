package dev.twinlane.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.evidence.check.Promise;
import dev.twinlane.evidence.check.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** One breach of the promises in {@code broken}, of which the first must give {@code reason}. */
record Plant(String name, String broken, String reason, Consumer<Sample> change) {
  /** Plants it in sound evidence, and expects exactly those promises to break. */
  void assertCaught(Path directory) throws IOException {
    Sample sample = new Sample();
    change.accept(sample);
    Judgement judgement = sample.judge(directory);

    List<String> expected = List.of(broken.split(" "));
    assertThat(judgement.passed()).isFalse();
    assertThat(judgement.verdicts())
        .filteredOn(verdict -> !verdict.held())
        .extracting(Verdict::promise)
        .containsExactlyInAnyOrderElementsOf(expected);
    assertThat(judgement.verdicts().get(Promise.valueOf(expected.get(0)).ordinal()).reason())
        .contains(reason);
  }

  @Override
  public String toString() {
    return broken + ": " + name;
  }
}
