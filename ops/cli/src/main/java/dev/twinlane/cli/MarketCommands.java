package dev.twinlane.cli;

import dev.twinlane.desk.MarketRoutes;
import dev.twinlane.desk.client.ApiClients;
import java.io.IOException;
import java.io.PrintStream;
import picocli.CommandLine.Command;

/** Begins and ends the simulated exchange's trading days. */
public final class MarketCommands {
  private static final int TIMEOUT_SECONDS = 10;

  private MarketCommands() {}

  @Command(
      name = "open-market",
      description = "Has the simulated exchange open its next trading day, unless it is open.")
  public static final class Open extends DeskAction {
    public Open(PrintStream out) {
      super(out, TIMEOUT_SECONDS);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return act(api, "/api/open-market", new MarketRoutes.Bell(timeoutSeconds));
    }
  }

  @Command(
      name = "close-market",
      description =
          "Has the simulated exchange close its market now, which cancels all that rests.")
  public static final class Close extends DeskAction {
    public Close(PrintStream out) {
      super(out, TIMEOUT_SECONDS);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return act(api, "/api/close-market", new MarketRoutes.Bell(timeoutSeconds));
    }
  }
}
