package dev.twinlane.admin.audit;

import dev.twinlane.admin.client.SymbolLookup;
import dev.twinlane.api.Reason;
import dev.twinlane.output.Spelling;
import dev.twinlane.trail.StrategyHistory;
import dev.twinlane.wire.ManualEntry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Report;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One report as a row of its {@link Table}. Making its cells costs far more than finding it. */
public final class Row {
  private final LaneIndex index;
  private final StrategyHistory history;
  private final long position;
  private final Report report;
  private final SymbolLookup symbols;

  Row(LaneIndex index, long position, Report report) {
    this.index = index;
    this.history = index.history(report.order.strategy);
    this.position = position;
    this.report = report;
    symbols = index.symbols.at(position);
  }

  public Table table() {
    return Table.of(report.type);
  }

  public int lane() {
    return index.lane;
  }

  /** Returns where its report stands in its lane's log. */
  public long position() {
    return position;
  }

  public String strategy() {
    return history.name(report.order.strategy);
  }

  /** Returns its strategy's number, which unlike the name belongs to one lane. */
  public int strategyNumber() {
    return report.order.strategy;
  }

  public int symbolId() {
    return report.order.symbol;
  }

  /** Returns the trading day of its order, in whose shares it counts, or 0. */
  public int orderDay() {
    return Objects.requireNonNullElse(index.dayIndex.dayOf(report.order), 0);
  }

  /** Returns whether adjustments make up for all that splits do to its shares. */
  public boolean isCoveredByAdjustments() {
    return position >= index.rebookedFrom;
  }

  /** An order from before the first open counts to the first day. */
  boolean isOfAnOrderOf(int day) {
    return Objects.requireNonNullElse(index.dayIndex.dayOf(report.order), 1) == day;
  }

  /** Returns whether the export of a day has this trade, which goes by when it was booked. */
  boolean isBookedOn(int day) {
    return Objects.requireNonNullElse(index.dayIndex.dayOfEvent(report.order, report.timeNs), 1)
        == day;
  }

  public long intent() {
    return report.order.id;
  }

  public boolean isMarketOrder() {
    return report.order.kind == Order.Kind.NEW && report.order.price == 0;
  }

  public boolean isShortSale() {
    return report.order.shortSale;
  }

  public long causeNs() {
    return report.order.causeTimeNs;
  }

  public long timeNs() {
    return report.timeNs;
  }

  /** Returns why it was cancelled unsent, or null if it was not. */
  public @Nullable String whyUnsent() {
    return report.type == Report.Type.CANCELLED_UNSENT ? Spelling.of(report.unsent()) : null;
  }

  /** Returns the shares of a fill, or less those of a bust, so that a plain sum is right. */
  public long filled() {
    return report.order.side.sign() * report.bought();
  }

  /** Returns them in the order of its table's columns. */
  public @Nullable Object[] cells() {
    @Nullable Object[] own =
        switch (table()) {
          case ORDERS -> order(report.order);
          case FILLS -> fill(report.order);
          case UPDATES -> update(report.order);
          case ADJUSTMENTS -> throw new IllegalStateException("no report is an adjustment");
        };
    ManualEntry.Request request = history.requestOf(report.order);
    @Nullable Object[] shared = {
      report.reason == Reason.NONE ? whyUnsent() : Spelling.of(report.reason),
      orNull(report.details.reason()),
      orNull(report.details.account()),
      report.order.tag,
      orNull(report.details.venueOrderId()),
      orNull(VenueTime.withFields(report)),
      request == null ? null : request.operator(),
      orNull(symbols.venue(report.order.symbol))
    };
    @Nullable Object[] last = {pricing().multiplier() == 1 ? null : pricing().exactMultiplier()};
    return joined(own, shared, terms(report.order), last);
  }

  private @Nullable Object[] terms(Order order) {
    @Nullable Object[] all = {
      order.shortSale,
      order.postOnly,
      order.fillOrKill,
      order.auction == Order.Auction.NONE ? null : Spelling.of(order.auction),
      order.profile == 0 ? null : order.profile,
      order.selfTradeGroup == 0 ? null : order.selfTradeGroup
    };
    if (table() != Table.ORDERS) {
      return all;
    }
    @Nullable Object[] ofIntent = {
      order.maxAgeNs == Order.NEVER_EXPIRES ? null : order.maxAgeNs,
      Spelling.time(VenueTime.ofSendingNs(report))
    };
    return joined(all, ofIntent);
  }

  private static @Nullable Object[] joined(@Nullable Object[]... parts) {
    List<@Nullable Object> all = new ArrayList<>();
    for (@Nullable Object[] part : parts) {
      all.addAll(Arrays.asList(part));
    }
    return all.toArray();
  }

  private @Nullable Object[] order(Order order) {
    StrategyHistory.Grant grant = history.grant(report.epoch);
    StrategyHistory.Version version = history.versionOf(order);
    return new @Nullable Object[] {
      id(order.id),
      strategy(),
      lane(),
      OrderIds.position(order.id),
      OrderIds.ordinal(order.id),
      Spelling.of(order.kind),
      id(order.rootId),
      symbols.apply(order.symbol),
      Spelling.of(order.side),
      order.quantity,
      // Where 0 is a price, it cannot stand for the market's.
      order.price == 0 && pricing().signed() ? null : pricing().decimal(order.price),
      order.immediate,
      Spelling.of(order.cause),
      Spelling.time(order.causeTimeNs),
      Spelling.of(report.type),
      Spelling.time(report.timeNs),
      report.epoch,
      grant == null ? null : Spelling.of(grant.site()),
      version == null ? null : version.number(),
      version == null ? null : version.jarHash(),
      index.dayIndex.dayOf(order)
    };
  }

  private @Nullable Object[] fill(Order order) {
    long eventNs = VenueTime.ofEventNs(report);
    String execution = report.details.executionId();
    return new @Nullable Object[] {
      id(order.rootId),
      strategy(),
      lane(),
      position,
      symbols.apply(order.symbol),
      Spelling.of(order.side),
      filled(),
      pricing().decimal(report.fillPrice),
      report.leavesQuantity,
      Spelling.time(eventNs),
      dayOfEvent(eventNs),
      // The simulated exchange names a fill only by its report's number.
      execution.isEmpty() ? Long.toString(report.sequence) : execution,
      report.type == Report.Type.BUSTED ? "bust" : "fill",
      orNull(report.details.refersTo())
    };
  }

  private @Nullable Object[] update(Order order) {
    long eventNs = VenueTime.ofEventNs(report);
    return new @Nullable Object[] {
      id(order.rootId),
      strategy(),
      lane(),
      position,
      symbols.apply(order.symbol),
      Spelling.of(order.side),
      Spelling.of(report.type),
      report.fillPrice == 0 ? null : pricing().decimal(report.fillPrice),
      report.leavesQuantity,
      Spelling.time(eventNs),
      dayOfEvent(eventNs)
    };
  }

  /** Whatever the venue's clock says, nothing happens to an order before its own day. */
  private @Nullable Integer dayOfEvent(long eventNs) {
    long timeNs = Math.min(report.timeNs, Math.max(eventNs, causeNs()));
    return index.dayIndex.dayOfEvent(report.order, timeNs);
  }

  private Pricing pricing() {
    return symbols.pricing(report.order.symbol);
  }

  private String id(long id) {
    int strategy = report.order.strategy;
    return OrderIds.text(index.series(strategy), lane(), strategy, id);
  }

  private static @Nullable String orNull(String text) {
    return text.isEmpty() ? null : text;
  }
}
