package dev.twinlane.fakes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KnownBugTest {
  @Test
  void onlyTheNamedFailureIsTheBug() {
    assertThatCode(() -> sentTwice(1)).doesNotThrowAnyException();
    assertThatThrownBy(() -> sentTwice(2)).isInstanceOf(KnownBug.class);
    assertThatThrownBy(() -> sentTwice(0)).isInstanceOf(AssertionError.class);
    assertThatThrownBy(() -> sentTwice(20)).isInstanceOf(AssertionError.class);
  }

  @Test
  void aGreaterHarmIsNotTheBug() {
    assertThatCode(() -> KnownBug.costs("expired", 0, 5)).doesNotThrowAnyException();
    assertThatThrownBy(() -> KnownBug.costs("expired", 5, 5)).isInstanceOf(KnownBug.class);
    assertThatThrownBy(() -> KnownBug.costs("expired", 6, 5)).isInstanceOf(AssertionError.class);
  }

  @Test
  void everyMarkedTestNamesItsFailure() throws IOException {
    Pattern bare = Pattern.compile("\\s@ExpectedToFail\\b(?![^{]*withExceptions = KnownBug.class)");
    for (String folder : List.of("runtime", "ops", "sdk", "venues", "testing")) {
      try (DirectoryStream<Path> modules = Files.newDirectoryStream(Path.of("../..", folder))) {
        for (Path module : modules) {
          for (Path test : sources(module.resolve("src/test/java"))) {
            assertThat(bare.matcher(Files.readString(test)).find())
                .as("a bare mark in %s", test)
                .isFalse();
          }
        }
      }
    }
  }

  private static List<Path> sources(Path folder) throws IOException {
    try (Stream<Path> files = Files.exists(folder) ? Files.walk(folder) : Stream.empty()) {
      return files.filter(file -> file.toString().endsWith(".java")).toList();
    }
  }

  private static void sentTwice(int times) {
    KnownBug.shows("expected: 1 but was: 2", () -> assertThat(times).isEqualTo(1));
  }
}
