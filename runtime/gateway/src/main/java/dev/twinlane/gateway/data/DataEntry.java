package dev.twinlane.gateway.data;

import dev.twinlane.gateway.fix.FixValues;
import dev.twinlane.wire.Ticks;

/** One entry of a snapshot or an incremental refresh. What the venue left out is empty or -1. */
final class DataEntry {
  static final long ABSENT = -1;

  // The values of MDEntryType.
  static final String BID = "0";
  static final String OFFER = "1";
  static final String TRADE = "2";
  static final String EMPTY_BOOK = "J";

  // The values of MDUpdateAction. Any other changes an entry.
  static final String NEW = "0";
  static final String DELETE = "2";

  static final int SYMBOL = 55;
  static final int TYPE = 269;
  static final int ACTION = 279;
  private static final int PRICE = 270;
  private static final int SIZE = 271;
  private static final int DATE = 272;
  private static final int TIME = 273;
  private static final int QUOTE_CONDITION = 276;
  private static final int ID = 278;
  private static final int FORMER_ID = 280;
  private static final int POSITION = 290;
  private static final int PRICE_LEVEL = 1023;

  private static final long PRICE_UNITS = 10_000;
  private static final long DAY_NS = 86_400_000_000_000L;

  String action = NEW;
  String type = "";
  String symbol = "";
  String id = "";
  String formerId = "";
  String date = "";
  String time = "";

  /** It is 0 if no tick can hold it. */
  long price = ABSENT;

  long size = ABSENT;

  /** Its place on its side of the book, from 1. */
  long position = ABSENT;

  boolean inactive;

  void take(int tag, CharSequence value) {
    switch (tag) {
      case ACTION -> action = value.toString();
      case TYPE -> type = value.toString();
      case SYMBOL -> symbol = value.toString();
      case ID -> id = value.toString();
      case FORMER_ID -> formerId = value.toString();
      case DATE -> date = value.toString();
      case TIME -> time = value.toString();
      case POSITION, PRICE_LEVEL -> position = FixValues.whole(value);
      case QUOTE_CONDITION -> inactive = (" " + value + " ").contains(" B ");
      case PRICE -> {
        long given = FixValues.price(value);
        price = given > Ticks.MAX_PRICE ? 0 : Math.max(0, given);
      }
      // A fraction of a share is dropped.
      case SIZE ->
          size = Math.max(0, Math.min(Ticks.MAX_SIZE, FixValues.price(value) / PRICE_UNITS));
      default -> {}
    }
  }

  /** Returns the ID under which the book has known it so far. */
  String knownId() {
    return formerId.isEmpty() ? id : formerId;
  }

  /**
   * Returns when it happened. A time in whole seconds would make its orders up to a second too old,
   * so the message's own serves then.
   */
  long timeNs(String sentText, long sentNs) {
    if (time.indexOf('.') < 0) {
      return sentNs;
    } else if (time.indexOf('-') >= 0) {
      return Math.min(sentNs, FixValues.timestampNs(time));
    }
    String day = date.isEmpty() ? sentText.substring(0, sentText.indexOf('-')) : date;
    long timeNs = FixValues.timestampNs(day + "-" + time);
    boolean beforeMidnight = date.isEmpty() && timeNs - sentNs > DAY_NS / 2;
    return Math.min(sentNs, beforeMidnight ? timeNs - DAY_NS : timeNs);
  }
}
