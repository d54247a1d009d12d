package dev.twinlane.cli;

import dev.twinlane.desk.SignalRoutes;
import dev.twinlane.desk.client.ApiClient;
import dev.twinlane.desk.client.ApiClients;
import dev.twinlane.desk.http.Route;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that send and list signals. */
final class SignalCommands {
  private static final int TIMEOUT_SECONDS = 10;

  private SignalCommands() {}

  @Command(name = "signal", description = "Sends a strategy a signal, and waits until it is heard.")
  static final class Send extends DeskCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The strategy.")
    String strategy = "";

    @Parameters(
        index = "1..*",
        arity = "1..*",
        paramLabel = "KEY=VALUE",
        description = "The signal's values.")
    List<String> pairs = new ArrayList<>();

    @Option(
        names = "--source",
        paramLabel = "NAME",
        description = "With --sequence, the key against repeats (default: a new one).")
    @Nullable String source;

    @Option(
        names = "--sequence",
        paramLabel = "N",
        description = "Rises with each signal of that source.")
    @Nullable Long sequence;

    Send(PrintStream out) {
      super(out, TIMEOUT_SECONDS);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      if ((source == null) != (sequence == null)) {
        throw new BadInputException("--source and --sequence go together");
      }
      var batch =
          new SignalRoutes.Batch(
              strategy,
              source == null
                  ? "command-" + Long.toHexString(UUID.randomUUID().getLeastSignificantBits())
                  : source,
              sequence == null ? 1 : sequence,
              List.of(values()),
              timeoutSeconds);
      try {
        return print(api.best().ask(target(Route.SIGNAL), batch, patience()));
      } catch (ApiClient.InVain missed) {
        throw missed;
      } catch (IOException unsure) {
        throw new IOException(
            "%s; to have it count once, repeat it with --source %s --sequence %s"
                .formatted(unsure.getMessage(), batch.source(), batch.sequence()));
      }
    }

    private Map<String, String> values() {
      Map<String, String> values = new TreeMap<>();
      for (String pair : pairs) {
        String[] parts = pair.split("=", 2);
        if (parts.length < 2) {
          throw new BadInputException("'" + pair + "' must be KEY=VALUE");
        } else if (values.put(parts[0], parts[1]) != null) {
          throw new BadInputException(parts[0] + " is given twice");
        }
      }
      return values;
    }
  }

  @Command(
      name = "signals",
      description = "Lists each strategy's count of signals, and its latest.")
  static final class Show extends DeskCommand {
    Show(PrintStream out) {
      super(out, TIMEOUT_SECONDS);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return show(api, "/api/signals");
    }
  }
}
