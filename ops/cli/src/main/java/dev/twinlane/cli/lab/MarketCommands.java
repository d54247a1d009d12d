package dev.twinlane.cli.lab;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.cli.ActionCommand;
import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.exchange.ExchangeControl.Status;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import java.io.IOException;
import java.io.PrintStream;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;

/** Begins and ends the simulated exchange's trading days. */
public final class MarketCommands {
  private static final int TIMEOUT_SECONDS = 10;
  private static final long LOOK_EVERY_MS = 20;

  private MarketCommands() {}

  private abstract static class MarketCommand extends ActionCommand {
    MarketCommand(PrintStream out) {
      super(out, TIMEOUT_SECONDS);
    }

    Status ask(Operator operator, ExchangeControl request) throws IOException {
      operator.config().checkRunnable(Names.EXCHANGE);
      return (Status) operator.askExchange(request, timeout());
    }

    Status status(Operator operator) throws IOException {
      return ask(operator, new ExchangeControl.GetStatus(false));
    }
  }

  @Command(
      name = "open-market",
      description = "Has the simulated exchange open its next trading day, unless it is open.")
  public static final class Open extends MarketCommand {
    public Open(PrintStream out) {
      super(out);
    }

    @Override
    protected int run(Operator operator) throws IOException {
      Status status = status(operator);
      int day = status.day() == 0 || status.closed() ? status.day() + 1 : status.day();
      if (ask(operator, new ExchangeControl.Open(day)).day() < day) {
        throw new IOException("the exchange did not open day " + day);
      }
      out.println("The market is open. It is trading day " + day + ".");
      return 0;
    }
  }

  @Command(
      name = "close-market",
      description =
          "Has the simulated exchange close its market now, which cancels all that rests.")
  public static final class Close extends MarketCommand {
    public Close(PrintStream out) {
      super(out);
    }

    @Override
    protected int run(Operator operator) throws IOException {
      int day = status(operator).day();
      if (day == 0) {
        throw new BadInputException("the market has not opened yet");
      }
      long deadlineNs = System.nanoTime() + timeout().toNanos();
      for (Status status = ask(operator, new ExchangeControl.Close(day));
          status.day() == day && !status.closed();
          status = status(operator)) {
        if (System.nanoTime() > deadlineNs) {
          throw new IOException("the exchange has not finished closing day " + day);
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(LOOK_EVERY_MS));
      }
      out.println("Trading day " + day + " has closed.");
      return 0;
    }
  }
}
