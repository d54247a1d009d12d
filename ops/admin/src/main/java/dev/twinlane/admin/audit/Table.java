package dev.twinlane.admin.audit;

import dev.twinlane.io.BadInputException;
import dev.twinlane.output.Spelling;
import dev.twinlane.wire.Report;
import java.util.List;
import java.util.stream.Stream;

/**
 * The kinds of row that exports and the stream have. A new column goes just before the multiplier,
 * which readers take to be the last.
 */
public enum Table {
  /** The outcome of each intent. */
  ORDERS(
      "order_id,strategy,lane,position,ordinal,kind,root_order_id,symbol,side,quantity,price,"
          + "immediate,cause,cause_time,outcome,outcome_time,epoch,site,change,jar,day"
          + Table.SHARED
          + ",max_age_ns,sent_time,multiplier"),
  /** Fills and busts. */
  FILLS(
      "order_id,strategy,lane,fill_position,symbol,side,quantity,price,leaves,time,day,"
          + "execution_id,kind,refers_to"
          + Table.SHARED
          + ",multiplier"),
  /** What the venue did to a resting order unasked. */
  UPDATES(
      "order_id,strategy,lane,update_position,symbol,side,kind,price,leaves,time,day"
          + Table.SHARED
          + ",multiplier"),
  /** What moved a position without a fill. No report makes these rows. */
  ADJUSTMENTS(
      "strategy,lane,position,symbol,kind,quantity,held,price,time,day,reason,operator,venue,multiplier");

  private static final String SHARED =
      ",reason,venue_text,account,tag,venue_order_id,venue_fields,operator,venue,"
          + "short_sale,post_only,fill_or_kill,auction,profile,self_trade_group";

  @SuppressWarnings("ImmutableEnumChecker") // List.of makes it unmodifiable.
  private final List<String> columns;

  Table(String names) {
    columns = List.of(names.split(",", -1));
  }

  public List<String> columns() {
    return columns;
  }

  public String label() {
    return Spelling.of(this);
  }

  static Table named(String label) {
    return Stream.of(values())
        .filter(table -> table.label().equals(label.strip()))
        .findAny()
        .orElseThrow(
            () ->
                new BadInputException(
                    "the exports are orders, adjustments, fills and updates, and denials, which cannot be followed"));
  }

  static Table of(Report.Type type) {
    return type.isOutcome() ? ORDERS : type.isTrade() ? FILLS : UPDATES;
  }

  Stream<Report.Type> types() {
    return Stream.of(Report.Type.values())
        .filter(type -> type != Report.Type.FENCED && of(type) == this);
  }
}
