import dev.twinlane.sim.Sim;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/**
 * Runs {@code test CLASS#METHOD} or {@code sim VENUE FIRST LAST}. Its last line is {@code result:}
 * and the message of the check that failed, if one did. Any other trouble ends it with an
 * exception.
 */
public final class Probe {
  private Probe() {}

  public static void main(String[] arguments) throws ClassNotFoundException {
    String failure =
        arguments[0].equals("test")
            ? test(arguments[1].split("#"))
            : simulate(
                Sim.Venue.valueOf(arguments[1]),
                Long.parseLong(arguments[2]),
                Long.parseLong(arguments[3]));
    System.out.printf("%nresult: %s%n", failure.replaceAll("\\s+", " "));
  }

  private static String test(String[] name) throws ClassNotFoundException {
    Class<?> type = Class.forName(name[0]);
    var methods =
        Arrays.stream(type.getDeclaredMethods())
            .filter(method -> method.getName().equals(name[1]))
            .map(method -> DiscoverySelectors.selectMethod(type, method))
            .toList();
    SummaryGeneratingListener listener = new SummaryGeneratingListener();
    LauncherFactory.create()
        .execute(LauncherDiscoveryRequestBuilder.request().selectors(methods).build(), listener);
    TestExecutionSummary summary = listener.getSummary();
    if (summary.getFailures().isEmpty()) {
      if (summary.getTestsSucceededCount() == 0) {
        throw new IllegalStateException("no test ran");
      }
      return "";
    }
    Throwable failure = summary.getFailures().get(0).getException();
    // The fake world wraps an agent's crash in an AssertionError.
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (!(cause instanceof AssertionError)) {
        throw new IllegalStateException("the test crashed instead of failing a check", cause);
      }
    }
    int line =
        Arrays.stream(failure.getStackTrace())
            .filter(frame -> frame.getClassName().equals(name[0]))
            .mapToInt(StackTraceElement::getLineNumber)
            .findFirst()
            .orElse(0);
    return "line " + line + ": " + failure.getMessage();
  }

  private static String simulate(Sim.Venue venue, long first, long last) {
    ByteArrayOutputStream printed = new ByteArrayOutputStream();
    if (Sim.run(
        first, last, venue, false, new PrintStream(printed, true, StandardCharsets.UTF_8))) {
      return "";
    }
    return printed
        .toString(StandardCharsets.UTF_8)
        .lines()
        .filter(line -> line.matches("seed \\d+ failed.*"))
        .findFirst()
        .orElseThrow();
  }
}
