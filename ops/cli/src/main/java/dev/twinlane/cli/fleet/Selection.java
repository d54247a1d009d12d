package dev.twinlane.cli.fleet;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Parameters;

/** The strategies that a command is about. */
final class Selection {
  @Parameters(
      arity = "1..*",
      paramLabel = "STRATEGY",
      description = "Names, or patterns such as 'maker-*'.")
  List<String> names = new ArrayList<>();

  String text() {
    return String.join(",", names);
  }
}
