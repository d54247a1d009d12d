package dev.twinlane.admin.client;

import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.BooksMessage;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Draft;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The steps by which an operator ends one strategy, so that it leaves no position by mistake. */
public record Retirement(StrategyClient client, Operator operator) {
  private static final int POSITIONS_NAMED = 5;
  private static final String CLOSE_FIRST =
      ". Close that first, or give retire --keep-positions to leave it open for good";

  /**
   * Ends a strategy for good, and returns what the log then says. Unless {@code keepPositions}, one
   * that holds shares is refused, since nothing could close them afterwards.
   */
  public DeployMessage.Description retire(LogSeen seen, String who, boolean keepPositions)
      throws IOException {
    DeployMessage.Description now = client.describeLatest();
    if (!now.deployment().retired()) {
      client.requireSeen(seen, now);
      Deployment retired = now.deployment().with(Draft::retire);
      now =
          keepPositions
              ? client.change(now, Entry.Change.Action.REVISE, retired, who)
              : client.changeFurther(stopFlat(now, who), Entry.Change.Action.REVISE, retired, who);
    }
    return now;
  }

  /** Returns the books of a retired strategy, once its orders are closed. */
  public BooksMessage.Books lastBooks(DeployMessage.Description retired) throws IOException {
    if (client.workersInReach().isEmpty()) {
      throw new IOException(
          retired.deployment().name()
              + " is retired, but its orders stay open until one of its workers runs; if none will,"
              + " cancel them at the venue");
    }
    return client.await(retired, books -> books.openOrders() == 0);
  }

  /** Throws {@link BadInputException} if it holds shares. Returns the strategy as it found it. */
  public DeployMessage.Description requireFlat() throws IOException {
    return requireFlat(client.describe());
  }

  private DeployMessage.Description requireFlat(DeployMessage.Description now) throws IOException {
    String held = held(now, client.freshest(now).value());
    if (!held.isEmpty()) {
      throw new BadInputException(now.deployment().name() + " holds " + held + CLOSE_FIRST);
    }
    return now;
  }

  private DeployMessage.Description stopFlat(DeployMessage.Description before, String who)
      throws IOException {
    Deployment deployment = requireFlat(before).deployment();
    // It is flat now, but a resting order can fill, or a new one be sent, before it is retired.
    DeployMessage.Description now =
        before.paused()
            ? before
            : client.change(before, Entry.Change.Action.PAUSE, deployment, who);
    now = client.changeFurther(now, Entry.Change.Action.CANCEL_ORDERS, deployment, who);
    String held = held(now, client.await(now, books -> books.openOrders() == 0));
    if (!held.isEmpty()) {
      throw new IOException(
          deployment.name()
              + " is paused but not retired, since it came to hold "
              + held
              + CLOSE_FIRST);
    }
    return now;
  }

  private String held(DeployMessage.Description now, BooksMessage.Books books) {
    SymbolNames symbols = SymbolNames.orNumbers(operator.config());
    List<String> open =
        Stream.concat(
                books.holdings().stream()
                    .filter(held -> held.quantity() != 0)
                    .map(held -> held.quantity() + " " + symbols.name(held.symbolId())),
                OwnAccounts.atEachVenue(operator.config(), now.deployment().name()).stream()
                    .flatMap(at -> at.offsetAmong(books.offsetting()).stream())
                    .map(id -> symbols.name(id) + " in accounts that may offset each other"))
            .toList();
    return open.stream().limit(POSITIONS_NAMED).collect(Collectors.joining(", "))
        + (open.size() > POSITIONS_NAMED
            ? " and " + (open.size() - POSITIONS_NAMED) + " more"
            : "");
  }
}
