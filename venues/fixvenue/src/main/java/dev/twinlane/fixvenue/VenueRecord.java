package dev.twinlane.fixvenue;

import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.exchange.ExchangeCsv;
import dev.twinlane.fixvenue.VenueEvent.OrderState;
import dev.twinlane.fixvenue.VenueEvent.Request;
import dev.twinlane.io.BadInputException;
import dev.twinlane.output.Spelling;
import dev.twinlane.output.TableWriter;
import dev.twinlane.wire.OrderIds;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Writes the venue's journal as the simulated exchange's tables. A strategy is read off the
 * ClOrdID. FIX carries no epoch and no cause, so these are 0 and empty.
 */
final class VenueRecord implements Closeable {
  private final List<String> strategies;
  private final long zeroNs;
  private final TableWriter orders;
  private final TableWriter book;
  private final TableWriter logins;
  private long rows;

  VenueRecord(Path directory, List<String> strategies, long zeroNs) throws IOException {
    this.strategies = strategies;
    this.zeroNs = zeroNs;
    orders = open(directory, ExchangeControl.CSV_FILE, ExchangeCsv.HEADER);
    book = open(directory, ExchangeControl.BOOK_FILE, ExchangeCsv.BOOK_HEADER);
    logins = open(directory, FixVenues.LOGINS_FILE, "time_ns,event,login,site");
  }

  void add(VenueEvent event) {
    long timeNs = event.timeNs() - zeroNs;
    if (event.request() != null) {
      addRequest(timeNs, event, event.request());
    }
    OrderState order = event.order();
    switch (event.kind()) {
      case LOGON, RESET_LOGON -> logins.row(timeNs, "logon", event.login(), event.site());
      case LOGOUT -> logins.row(timeNs, "logout", event.login(), event.site());
      default -> {
        if (order != null && event.kind() != VenueEvent.Kind.REJECTED) {
          String id = order.firstId();
          String requestId = event.request() == null ? null : event.request().clientId();
          book.row(
              timeNs,
              strategyOf(id),
              id,
              order.symbol(),
              event.bought(),
              order.leaves(),
              requestId);
        }
      }
    }
  }

  /** Returns how many requests it has written. */
  long rows() {
    return rows;
  }

  @Override
  public void close() throws IOException {
    try (orders;
        book) {
      logins.close();
    }
  }

  /** A cancel under an ID that no strategy made is the gateway's own, for a halt or the close. */
  private void addRequest(long timeNs, VenueEvent event, Request request) {
    Optional<OrderIds.Parts> parts = parse(request.clientId());
    boolean gatewaysOwn = parts.isEmpty() && !request.formerId().isEmpty();
    orders.row(
        timeNs,
        gatewaysOwn ? "cancel-all" : "order",
        strategyOf(gatewaysOwn ? request.formerId() : request.clientId()),
        0,
        event.site(),
        request.clientId(),
        parts.map(id -> OrderIds.position(id.id())).orElse(null),
        parts.map(id -> OrderIds.ordinal(id.id())).orElse(null),
        Spelling.of(request.kind()),
        request.symbol(),
        Spelling.of(request.side()),
        request.quantity(),
        request.price(),
        null,
        null,
        Spelling.of(event.kind()));
    rows++;
  }

  private String strategyOf(String clientId) {
    return parse(clientId)
        .map(OrderIds.Parts::strategy)
        .map(number -> number < strategies.size() ? strategies.get(number) : number.toString())
        .orElse("");
  }

  static Optional<OrderIds.Parts> parse(String clientId) {
    try {
      return Optional.of(OrderIds.parse(clientId));
    } catch (BadInputException foreign) {
      return Optional.empty();
    }
  }

  private static TableWriter open(Path directory, String name, String header) throws IOException {
    return new TableWriter(directory.resolve(name), List.of(header.strip().split(",")));
  }
}
