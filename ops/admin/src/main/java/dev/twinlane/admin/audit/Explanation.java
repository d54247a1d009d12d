package dev.twinlane.admin.audit;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The story of one intent. Times are the exchange's, in UTC. What is not known is null, and a note
 * says why.
 *
 * @param outcome {@code accepted}, {@code rejected}, {@code cancelled-unsent} or {@code unknown}
 * @param order the life of its root order, which is itself unless it is a cancel or a replace
 */
public record Explanation(
    String orderId,
    String strategy,
    int lane,
    long position,
    int ordinal,
    @Nullable Integer tradingDay,
    String outcome,
    @Nullable String outcomeTime,
    @Nullable Long causeToOutcomeNs,
    @Nullable Terms terms,
    Cause cause,
    @Nullable Emitter emitter,
    @Nullable Code code,
    List<Setting> parameters,
    List<Setting> dataSets,
    @Nullable Setting limits,
    @Nullable Life order,
    List<String> notes) {
  public static final String UNKNOWN = "unknown";

  /**
   * What was asked of the venue.
   *
   * @param price 0 for a market order
   * @param auction {@code open}, {@code close} or {@code none}
   * @param maxAgeNs how old it might be when sent, or null if it does not expire
   */
  public record Terms(
      String kind,
      String side,
      long quantity,
      String symbol,
      String venue,
      BigDecimal price,
      boolean market,
      boolean immediate,
      boolean fillOrKill,
      boolean shortSale,
      boolean postOnly,
      String auction,
      int profile,
      int selfTradeGroup,
      long tag,
      @Nullable Long maxAgeNs) {}

  /**
   * The event that led to it.
   *
   * @param entry the log entry, as {@code log dump --json} gives it
   * @param operator who gave a manual order
   */
  public record Cause(
      @Nullable String kind,
      @Nullable String time,
      @Nullable Map<String, Object> entry,
      @Nullable String operator,
      @Nullable String reason) {}

  /** Who sent it, or cancelled it. */
  public record Emitter(long epoch, @Nullable String site, @Nullable String granted) {}

  public record Code(String className, String jar, Origin set) {}

  public record Setting(String name, String value, Origin set) {}

  /**
   * Since when something had been as it was.
   *
   * @param change the number of the strategy's change, or 0 for its deployment
   * @param by the operator, or empty if no person asked for it
   */
  public record Origin(long change, String by, long position, @Nullable String time) {}

  /**
   * What became of a root order.
   *
   * @param state {@code open}, {@code filled}, {@code cancelled}, {@code cancelled-by-exchange},
   *     {@code rejected}, {@code cancelled-unsent} or {@code unknown}
   */
  public record Life(
      String orderId,
      String state,
      long filledQuantity,
      @Nullable BigDecimal averagePrice,
      long leavesQuantity,
      List<Event> events) {}

  /**
   * One report. A fill, a bust or a restatement has its own quantity and price; any other, those of
   * its intent.
   *
   * @param site whose grant stood
   * @param executionId the venue's name for a fill, or empty
   * @param reason what the venue or the gateway said, or empty
   * @param sent the FIX message that it answers, with a bar after each field, or empty
   * @param received the venue's, likewise
   */
  public record Event(
      long position,
      @Nullable String time,
      String event,
      String orderId,
      String kind,
      long quantity,
      BigDecimal price,
      @Nullable Long leavesQuantity,
      long epoch,
      @Nullable String site,
      String executionId,
      String reason,
      String account,
      String sent,
      String received) {}
}
