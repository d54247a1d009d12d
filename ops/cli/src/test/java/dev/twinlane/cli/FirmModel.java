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
    final Map<String, Book> books = new TreeMap<>();

    /** The books before this night's split. */
    private Map<String, Book> atClose = Map.of();

    Symbol(int number) {
      this.number = number;
      name = "S" + number;
    }

    void split(long newShares, long oldShares) {
      atClose.forEach(
          (strategy, book) -> {
            long parts = book.shares * newShares;
            books.put(
                strategy,
                new Book(parts / oldShares, book.cash, book.exact && parts % oldShares == 0));
          });
    }

    void close() {
      atClose = Map.copyOf(books);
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

  /** By order, its strategy, and its ticker, multiplier and filled shares as they were then. */
  final Map<String, String> fills = new TreeMap<>();

  private final Map<String, Set<String>> restraints = new TreeMap<>();

  Set<String> restraints(String strategy) {
    return restraints.computeIfAbsent(strategy, any -> new TreeSet<>());
  }

  List<String> live() {
    return STRATEGIES.stream().filter(one -> !restraints(one).contains("retired")).toList();
  }

  /** Starts afresh from the positions at a price of 10, and returns the venue's file of them. */
  String restore() {
    List<String> rows = new ArrayList<>(List.of("strategy,symbol,quantity,price"));
    for (Symbol symbol : symbols) {
      symbol.books.values().removeIf(book -> book.shares == 0);
      symbol.books.replaceAll((strategy, book) -> Book.bought(book.shares, BigDecimal.TEN));
      symbol.books.forEach(
          (strategy, book) ->
              rows.add("%s,%s,%d,10".formatted(strategy, symbol.name, book.shares)));
    }
    fills.clear();
    return String.join("\n", rows);
  }
}
