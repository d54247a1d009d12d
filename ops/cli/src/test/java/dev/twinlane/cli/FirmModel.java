package dev.twinlane.cli;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What a firm holds and has done, with no notion of lanes, workers or clusters. */
final class FirmModel {
  static final List<String> STRATEGIES = List.of("ada", "bob", "cy");

  static final class Symbol {
    final int number;
    String name;
    int multiplier = 1;
    private Map<String, Book> atOpen = Map.of();

    /** By strategy, the sum of the fills and busts since the open. A bust can come at any time. */
    final Map<String, Book> traded = new TreeMap<>();

    // This night's split.
    private long newShares = 1;
    private long oldShares = 1;

    Symbol(int number) {
      this.number = number;
      name = "S" + number;
    }

    Map<String, Book> books() {
      Map<String, Book> books = new TreeMap<>(atOpen);
      traded.forEach((strategy, book) -> books.merge(strategy, book, Book::plus));
      books.replaceAll(
          (strategy, book) -> {
            long parts = book.shares * newShares;
            return new Book(parts / oldShares, book.cash, book.exact && parts % oldShares == 0);
          });
      return books;
    }

    void split(long newShares, long oldShares) {
      this.newShares = newShares;
      this.oldShares = oldShares;
    }

    private void startFrom(Map<String, Book> books) {
      atOpen = books;
      traded.clear();
      split(1, 1);
    }
  }

  /**
   * The cash is no longer {@code exact} once a fraction was closed, at a price that only the
   * cluster knows.
   */
  record Book(long shares, BigDecimal cash, boolean exact) {
    Book plus(Book other) {
      return new Book(shares + other.shares, cash.add(other.cash), exact && other.exact);
    }

    static Book bought(long shares, BigDecimal price) {
      return new Book(shares, price.multiply(BigDecimal.valueOf(-shares)), true);
    }
  }

  final List<Symbol> symbols = List.of(new Symbol(0), new Symbol(1));

  /**
   * An order, with the strategy, ticker, multiplier and side that its fills must be exported under.
   */
  record Sent(String strategy, Symbol symbol, String exportedAs, int sign, int day) {}

  final Map<String, Sent> orders = new TreeMap<>();
  int day;

  private final Map<String, Set<String>> restraints = new TreeMap<>();

  Set<String> restraints(String strategy) {
    return restraints.computeIfAbsent(strategy, any -> new TreeSet<>());
  }

  List<String> live() {
    return STRATEGIES.stream().filter(one -> !restraints(one).contains("retired")).toList();
  }

  void open() {
    day++;
    symbols.forEach(symbol -> symbol.startFrom(symbol.books()));
  }

  /** Starts afresh from the positions at a price of 10, and returns the venue's file of them. */
  String restore() {
    List<String> rows = new ArrayList<>(List.of("strategy,symbol,quantity,price"));
    for (Symbol symbol : symbols) {
      Map<String, Book> held = symbol.books();
      held.values().removeIf(book -> book.shares == 0);
      held.replaceAll((strategy, book) -> Book.bought(book.shares, BigDecimal.TEN));
      held.forEach(
          (strategy, book) ->
              rows.add("%s,%s,%d,10".formatted(strategy, symbol.name, book.shares)));
      symbol.startFrom(held);
    }
    orders.clear();
    return String.join("\n", rows);
  }
}
