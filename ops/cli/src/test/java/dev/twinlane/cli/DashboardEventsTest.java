package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which events a strategy's view lists, with no cluster. */
class DashboardEventsTest {
  @Test
  @ExpectedToFail(
      value = "EVENTS: a strategy's events are picked by their words",
      withExceptions = AssertionError.class)
  void aStrategyThatIsNamedLikeAWordGetsNoOtherLanesEvent() throws IOException {
    assumeTrue(Chromium.find().isPresent(), "this test needs chromium on the PATH");
    String script =
        declaration("format.js", "const TYPED = .*?\n")
            + declaration("details.js", "function concerns.*?\n}\n")
            + """
            return concerns(
              {name: "feed", lane: 0, worker: 1},
              {source: "north.log/1", kind: "alarm", text: "the feed is silent"});
            """;
    try (Chromium chromium = new Chromium(Chromium.find().orElseThrow())) {
      assertThat(chromium.window().evaluate("() => {" + script + "}")).isEqualTo(false);
    }
  }

  private static String declaration(String file, String pattern) throws IOException {
    Path path = Path.of(Outcome.ROOT + "/ops/desk/src/main/resources/dev/twinlane/desk/web", file);
    Matcher found = Pattern.compile(pattern, Pattern.DOTALL).matcher(Files.readString(path));
    return found.results().findFirst().orElseThrow().group();
  }
}
