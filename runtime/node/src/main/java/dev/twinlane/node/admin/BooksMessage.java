package dev.twinlane.node.admin;

import dev.twinlane.engine.orders.Accounts;
import dev.twinlane.engine.orders.Denials;
import dev.twinlane.engine.orders.Holding;
import dev.twinlane.engine.orders.Inventory;
import dev.twinlane.engine.orders.ManualResult;
import dev.twinlane.engine.orders.Valuation;
import dev.twinlane.io.Since;
import dev.twinlane.io.Tag;
import java.util.List;

/** How an operator reads a replica's positions and profit, and the fate of a manual request. */
public sealed interface BooksMessage extends AdminMessage {
  /**
   * One replica's books.
   *
   * @param problem its fault or contradiction, or empty
   * @param trace the stack trace of its fault, or empty if this worker has none
   * @param offsetting is empty before cluster version 4
   */
  @Tag(27)
  record Books(
      long position,
      Age age,
      String problem,
      String trace,
      int openOrders,
      List<Holding> holdings,
      Denials denials,
      @Since(6) List<Accounts.Part> offsetting)
      implements BooksMessage {
    public Books(
        long position,
        Age age,
        String problem,
        String trace,
        int openOrders,
        List<Holding> holdings,
        Denials denials) {
      this(position, age, problem, trace, openOrders, holdings, denials, List.of());
    }
  }

  /** Asks a worker for a page of {@link Valuations}, of the strategies numbered from here on. */
  @Tag(28)
  record GetValuations(int from) implements BooksMessage {}

  /**
   * The valuations of replicas that have once caught up.
   *
   * @param ages one for each valuation
   * @param next starts the next page, or is {@link #END}
   */
  @Tag(29)
  record Valuations(List<Valuation> valuations, List<Age> ages, int next) implements BooksMessage {
    public static final int END = -1;
  }

  /** Answered by a worker's {@link Inventories} of some strategies, from a number on. */
  @Tag(37)
  record GetInventories(int from) implements BooksMessage {}

  /** See {@link Valuations}. */
  @Tag(38)
  record Inventories(List<Inventory> inventories, List<Age> ages, int next)
      implements BooksMessage {}

  /** Asks a worker what has become of the manual request with a key. */
  @Tag(111)
  record GetManual(int strategy, long key) implements BooksMessage {}

  @Tag(112)
  record Manual(ManualResult result) implements BooksMessage {}
}
