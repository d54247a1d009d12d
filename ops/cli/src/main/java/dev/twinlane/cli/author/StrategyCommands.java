package dev.twinlane.cli.author;

import dev.twinlane.cli.fleet.Uploads;
import dev.twinlane.engine.sandbox.JarCheck;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for a strategy's author that need no cluster. */
@Command(name = "strategy", description = "Starts a strategy's project, and checks its jar.")
public final class StrategyCommands {
  private final PrintStream out;

  public StrategyCommands(PrintStream out) {
    this.out = out;
  }

  @Command(name = "new", description = "Writes a Maven project with a strategy and its test.")
  int create(@Parameters(paramLabel = "DIR", description = "A new directory.") Path directory)
      throws IOException {
    Starter starter = new Starter(directory);
    starter.write();
    out.printf(
        """
        The project is in %1$s. To go on from there:
          mvn package
          twinlane strategy check target/%2$s.jar
          twinlane backtest --jar target/%2$s.jar --data ticks.csv
        """,
        directory, starter.name());
    return 0;
  }

  @Command(
      name = "check",
      description = "Exits with 0 if a jar is fit to deploy, and otherwise with 1 and each reason.")
  int check(
      @Parameters(paramLabel = "JAR", description = "The strategy's jar.") Path jarFile,
      @Option(names = "--class", paramLabel = "CLASS", description = "Only this strategy.")
          @Nullable String only) {
    if (!Files.isRegularFile(jarFile)) {
      throw new BadInputException(jarFile + ": there is no such file");
    }
    try {
      JarCheck jar = new JarCheck(Uploads.readJar(jarFile));
      boolean fit = true;
      for (String name : only == null ? jar.strategies() : List.of(only)) {
        List<String> problems = jar.problems(name);
        out.println(name + (problems.isEmpty() ? " is fit to deploy." : " is refused:"));
        problems.forEach(problem -> out.println("  " + problem));
        fit &= problems.isEmpty();
      }
      return fit ? 0 : 1;
    } catch (BadInputException unusable) {
      out.println(jarFile + " is refused: " + unusable.getMessage());
      return 1;
    }
  }
}
