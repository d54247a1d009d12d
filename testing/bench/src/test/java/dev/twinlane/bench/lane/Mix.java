package dev.twinlane.bench.lane;

import java.util.List;

/** One lane's share of a scenario at its peak. */
enum Mix {
  /** One of a site's 8 lanes of {@code open.toml}. */
  OPEN(
      8000,
      1,
      500,
      new Group("MarketMaker", 20, 40, 1, 8000, 7),
      new Group("Momentum", 17, 40, 0, 8000, 7),
      new Group("PairsHedger", 8, 40, 1, 8000, 7),
      new Group("Twap", 2, 10, 0, 8000, 7),
      new Group("Momentum", 3, 100, 0, 64_000, 7)),
  /** One of a site's 8 lanes of {@code headroom.toml}. */
  HEADROOM(
      16_000,
      0.9,
      250,
      new Group("MarketMaker", 200, 12, 0, 1000, 7),
      new Group("Momentum", 200, 12, 0, 1000, 7),
      new Group("PairsHedger", 100, 12, 0, 1000, 7)),
  /** One of a site's 32 lanes of {@code next-size.toml}. */
  NEXT(
      100_000,
      0.95,
      100,
      new Group("MarketMaker", 6, 400, 1, 8000, 263),
      new Group("MarketMaker", 19, 250, 0, 4000, 26),
      new Group("Momentum", 31, 300, 0, 4000, 26),
      new Group("PairsHedger", 6, 500, 0, 8000, 26),
      new Group("Momentum", 1, 5000, 0, 64_000, 26)),
  /** A check on the others: a steeper market, tiny and wide strategies, and some busy traders. */
  UNEVEN(
      30_000,
      1.15,
      700,
      new Group("Twap", 90, 3, 0, 4, 2),
      new Group("PairsHedger", 25, 2, 1, 60, 150),
      new Group("Momentum", 4, 9000, 0, 30_000, 400),
      new Group("MarketMaker", 40, 120, 0, 300, 20));

  /** Strategies of one kind. Each also takes {@code hotSymbols} of the ten busiest symbols. */
  record Group(
      String kind, int count, int symbols, int hotSymbols, long modelKb, int ordersPerSecond) {}

  final int symbols;
  final double zipf;
  final int tickGapNs;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable
  final List<Group> groups;

  Mix(int symbols, double zipf, int tickGapNs, Group... groups) {
    this.symbols = symbols;
    this.zipf = zipf;
    this.tickGapNs = tickGapNs;
    this.groups = List.of(groups);
  }
}
