package dev.twinlane.cli;

import dev.twinlane.desk.MarketRoutes;
import dev.twinlane.desk.client.ApiClients;
import java.io.IOException;
import java.io.PrintStream;
import picocli.CommandLine.Command;

/** Begins and ends trading days. */
public final class MarketCommands {
  private static final int TIMEOUT_SECONDS = 10;

  private MarketCommands() {}

  @Command(name = "open-market", description = "Opens the next trading day, unless one is open.")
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
      description = "Closes the trading day now, which cancels all that rests.")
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
