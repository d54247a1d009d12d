package dev.twinlane.cli;

import dev.twinlane.desk.VenueRoutes;
import dev.twinlane.desk.client.ApiClients;
import java.io.IOException;
import java.io.PrintStream;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Gives the gateway what only an operator can learn from the venue. */
@Command(name = "login", description = "Mends a login at the venue.")
final class VenueCommands {
  private static final int TIMEOUT_SECONDS = 10;

  private VenueCommands() {}

  static CommandLine login(PrintStream out) {
    return new CommandLine(new VenueCommands()).addSubcommand(new Restart(out));
  }

  @Command(
      name = "settle",
      description = {
        "Ends an order that the venue has not answered, once you have asked the venue about it.",
        "The order is never sent again, and its strategy goes on."
      })
  static final class Settle extends DeskAction {
    @Parameters(paramLabel = "ID", description = "The client order ID that the alert names.")
    String id = "";

    @ArgGroup(multiplicity = "1")
    Outcome outcome = new Outcome();

    static final class Outcome {
      @Option(names = "--accepted", description = "The venue acted on it.")
      boolean accepted;

      @Option(names = "--rejected", description = "The venue refused it, or does not have it.")
      boolean rejected;
    }

    Settle(PrintStream out) {
      super(out, TIMEOUT_SECONDS);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      String word = outcome.accepted ? VenueRoutes.ACCEPTED : VenueRoutes.REJECTED;
      return act(api, "/api/settle", new VenueRoutes.Settle(id, word, timeoutSeconds));
    }
  }

  @Command(
      name = "restart",
      description =
          "Has a login for orders connect anew, with the numbers that the venue gives you.")
  private static final class Restart extends DeskAction {
    @Parameters(paramLabel = "LOGIN", description = "Its CompID.")
    String login = "";

    @Option(
        names = "--next-out",
        paramLabel = "N",
        description = "The MsgSeqNum that the venue expects next. Default: as it is.")
    long nextOutgoing;

    @Option(
        names = "--next-in",
        paramLabel = "N",
        description = "The MsgSeqNum to read next. Reports below it are never read.")
    long nextIncoming;

    Restart(PrintStream out) {
      super(out, TIMEOUT_SECONDS);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return act(
          api,
          "/api/login/restart",
          new VenueRoutes.Restart(login, nextOutgoing, nextIncoming, timeoutSeconds));
    }
  }
}
