package dev.twinlane.desk;

import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Route;
import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.exchange.ExchangeControl.Status;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** The actions that begin and end the simulated exchange's trading days. */
public record MarketRoutes(Desk desk) {
  private static final int TIMEOUT_SECONDS = 10;
  private static final long LOOK_EVERY_NS = 20_000_000;
  private static final ExchangeControl GET_STATUS = new ExchangeControl.GetStatus(false);

  public record Bell(int timeoutSeconds) {}

  List<Route> routes() {
    return List.of(
        Route.action("/api/open-market", Bell.class, this::open),
        Route.action("/api/close-market", Bell.class, this::close));
  }

  private Reply open(Bell body, String user) throws IOException {
    Duration timeout = Timeouts.of(body.timeoutSeconds, TIMEOUT_SECONDS);
    Status status = ask(GET_STATUS, timeout);
    int day = status.day() == 0 || status.closed() ? status.day() + 1 : status.day();
    if (ask(new ExchangeControl.Open(day), timeout).day() < day) {
      throw new IOException("the exchange did not open day " + day);
    }
    return Reply.message("The market is open. It is trading day " + day + ".");
  }

  private Reply close(Bell body, String user) throws IOException {
    Duration timeout = Timeouts.of(body.timeoutSeconds, TIMEOUT_SECONDS);
    int day = ask(GET_STATUS, timeout).day();
    if (day == 0) {
      throw new BadInputException("the market has not opened yet");
    }
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    for (Status status = ask(new ExchangeControl.Close(day), timeout);
        status.day() == day && !status.closed();
        status = ask(GET_STATUS, timeout)) {
      if (System.nanoTime() > deadlineNs) {
        throw new IOException("the exchange has not finished closing day " + day);
      }
      LockSupport.parkNanos(LOOK_EVERY_NS);
    }
    return Reply.message("Trading day " + day + " has closed.");
  }

  private Status ask(ExchangeControl request, Duration timeout) throws IOException {
    desk.config().checkRunnable(Names.EXCHANGE);
    return (Status) desk.operator().askExchange(request, timeout);
  }
}
