package dev.twinlane.gateway.data;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXValue;
import dev.twinlane.gateway.fix.FixValues;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Ticks;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a snapshot or an incremental refresh, read in place. What the venue left out is
 * empty or -1.
 */
final class DataEntry {
  static final long ABSENT = -1;

  // The values of MDEntryType.
  static final char BID = '0';
  static final char OFFER = '1';
  static final char TRADE = '2';
  static final char EMPTY_BOOK = 'J';
  static final char NO_TYPE = 0;

  // The values of MDUpdateAction. Any other changes an entry.
  static final char NEW = '0';
  static final char DELETE = '2';

  static final int SYMBOL = 55;
  static final int SUFFIX = 65;
  static final int TYPE = 269;
  static final int ACTION = 279;
  private static final int PRICE = 270;
  private static final int SIZE = 271;
  private static final int DATE = 272;
  private static final int TIME = 273;
  private static final int MARKET = 275;
  private static final int QUOTE_CONDITION = 276;
  private static final int TRADE_CONDITION = 277;
  private static final int ID = 278;
  private static final int FORMER_ID = 280;
  private static final int ORIGINATOR = 282;
  private static final int POSITION = 290;
  private static final int TRADE_TYPE = 828;
  private static final int PRICE_LEVEL = 1023;
  private static final int QUOTE_TYPE = 1070;
  private static final char INDICATIVE = '0';

  private static final long PRICE_UNITS = 10_000;
  private static final long JUST_MADE_NS = 5_000_000L;

  char action;
  char type;
  CharSequence symbol = "";
  CharSequence suffix = "";
  String id = "";
  String formerId = "";

  /** The exchange and the market maker whose quote it is. */
  String maker = "";

  CharSequence date = "";
  CharSequence time = "";

  /** It can be read only once its instrument is known. */
  private @Nullable CharSequence price;

  private @Nullable Pricing pricedBy;
  private long storedPrice;

  // Nor are these read before they are needed, since an entry of another type may hold anything.
  private @Nullable CharSequence size;
  private @Nullable CharSequence position;

  private CharSequence tradeConditions = "";
  private CharSequence tradeType = "";

  boolean hasCondition;

  /** Whether nobody can trade on the quote, because it is closed, not firm or only indicative. */
  boolean inactive;

  /** Reads the entry that starts at a field, and returns where the next does, with the same tag. */
  int read(FIXMessage message, int first) {
    action = NEW;
    type = NO_TYPE;
    symbol = "";
    suffix = "";
    tradeConditions = "";
    tradeType = "";
    id = "";
    formerId = "";
    maker = "";
    pricedBy = null;
    date = "";
    time = "";
    price = null;
    size = null;
    position = null;
    hasCondition = false;
    inactive = false;
    int at = first;
    do {
      take(message.tagAt(at), message.valueAt(at));
    } while (++at < message.getFieldCount() && message.tagAt(at) != message.tagAt(first));
    return at;
  }

  private static char code(FIXValue value) {
    return value.length() == 1 ? value.charAt(0) : '?';
  }

  private void take(int tag, FIXValue value) {
    switch (tag) {
      case ACTION -> action = code(value);
      case TYPE -> type = code(value);
      case SYMBOL -> symbol = value;
      case SUFFIX -> suffix = value;
      case TRADE_CONDITION -> tradeConditions = value;
      case TRADE_TYPE -> tradeType = value;
      case ID -> id = value.toString();
      case FORMER_ID -> formerId = value.toString();
      case MARKET, ORIGINATOR -> maker += value + " ";
      case DATE -> date = value;
      case TIME -> time = value;
      case POSITION, PRICE_LEVEL -> position = value;
      case QUOTE_CONDITION -> {
        hasCondition = true;
        String conditions = " " + value + " ";
        inactive |= conditions.contains(" B ") || conditions.contains(" I ");
      }
      case QUOTE_TYPE -> {
        hasCondition = true;
        inactive |= code(value) == INDICATIVE;
      }
      case PRICE -> price = value;
      case SIZE -> size = value;
      default -> {}
    }
  }

  /** Returns its price as it is stored, which is 0 if no tick can hold it. */
  long price(Pricing pricing) {
    if (price == null) {
      return ABSENT;
    }
    if (!pricing.equals(pricedBy)) {
      long given = FixValues.price(price, pricing);
      storedPrice = given > Ticks.MAX_PRICE ? 0 : Math.max(0, given);
      pricedBy = pricing;
    }
    return storedPrice;
  }

  /** A fraction of a share is dropped. */
  long size() {
    return size == null
        ? ABSENT
        : Math.max(0, Math.min(Ticks.MAX_SIZE, FixValues.price(size) / PRICE_UNITS));
  }

  boolean isRegularTrade() {
    return TradeConditions.areRegular(tradeConditions, tradeType);
  }

  /** Returns its place on its side of the book, from 1. */
  long position() {
    return position == null ? ABSENT : FixValues.whole(position);
  }

  /**
   * Returns the ID under which the book has known it so far. A new entry names another only for its
   * instrument.
   */
  String knownId() {
    return formerId.isEmpty() || action == NEW ? id : formerId;
  }

  /** Returns a time at which a quote held. One that was made long ago holds as it is sent. */
  long quoteTimeNs(long sentNs) {
    long madeNs = timeNs(sentNs);
    return sentNs - madeNs > JUST_MADE_NS ? sentNs : madeNs;
  }

  /** Returns when it happened, or else when it was sent. */
  long timeNs(long sentNs) {
    try {
      return statedTimeNs(sentNs);
    } catch (MalformedException placeholder) {
      return sentNs;
    }
  }

  /**
   * A time in whole seconds would make its orders up to a second too old, so the message's own
   * serves then.
   */
  private long statedTimeNs(long sentNs) {
    if (FixValues.isInWholeSeconds(time)) {
      return sentNs;
    } else if (FixValues.hasDate(time)) {
      return Math.min(sentNs, FixValues.timestampNs(time));
    }
    long dayNs = date.isEmpty() ? sentNs - sentNs % FixValues.DAY_NS : FixValues.dateNs(date);
    long timeNs = dayNs + FixValues.timeOfDayNs(time, 0);
    boolean beforeMidnight = date.isEmpty() && timeNs - sentNs > FixValues.DAY_NS / 2;
    return Math.min(sentNs, beforeMidnight ? timeNs - FixValues.DAY_NS : timeNs);
  }
}
