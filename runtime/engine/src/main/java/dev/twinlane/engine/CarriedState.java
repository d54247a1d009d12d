package dev.twinlane.engine;

import dev.twinlane.api.DataSet;
import dev.twinlane.engine.ReplicaFields.Field;
import dev.twinlane.engine.orders.Holding;
import dev.twinlane.engine.orders.ManualBooks;
import dev.twinlane.engine.orders.Positions;
import dev.twinlane.engine.orders.SignalTally;
import dev.twinlane.engine.orders.Splitter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What a frozen replica takes to another lane, where it is its successor's {@link
 * SavedState#DATA_SET}. It holds no order ID, epoch or position of the log.
 *
 * <p>It is little-endian words: a head, the timers, untold manual trades, a row of books for each
 * symbol, the linked groups, what it keeps of splits and accounts, its hedges' allowance, when its
 * positions were set, its time, and the strategy's own state. Zeros at the end may be left out.
 */
public final class CarriedState {
  private static final long FORMAT = 0x31_4755_4c4c_54L; // "TLLUG1"

  private static final List<Field> FIELDS =
      List.of(
          Field.DAY,
          Field.OPENED_NS,
          Field.TOLD_OPEN,
          Field.TOLD_SILENT,
          Field.RUNAWAY,
          Field.RESTORED_OPEN_NS);

  /** These follow the accounts, under the same rules. */
  private static final List<Field> LATE_FIELDS =
      List.of(Field.HEDGE_ROOM, Field.LAST_SETTING, Field.TIME_NS);

  private static final int MARK = 1;
  private static final int RULES = 2;
  private static final int FIRST_FIELD = 3;
  private static final int SIGNALS = FIRST_FIELD + FIELDS.size();
  private static final int TIMERS = SIGNALS + SignalTally.PORTABLE_WORDS;
  private static final long MANUAL = TIMERS + (long) Timers.WORDS;
  private static final long BOOKS = MANUAL + ManualBooks.PORTABLE_WORDS;

  private enum Column {
    HELD,
    COST,
    REALIZED,
    DAY_PNL,
    LAST_PRICE,
    PRICED_NS
  }

  private static final Column[] COLUMNS = Column.values();

  private final Replica replica;
  private final Ledger ledger;
  private final Region state;
  private final long groupsAt;
  private final long splitsAt;
  private final long accountsAt;
  private final List<Region> accounts = new ArrayList<>();
  private final long lateFieldsAt;
  private final long stateAt;

  public CarriedState(Replica replica) {
    this.replica = replica;
    ledger = replica.ledger();
    state = SavedState.stateOf(replica);
    groupsAt = place(ledger.subscription.symbolCount(), Column.HELD);
    splitsAt = groupsAt + ledger.groupTable.portableWords();
    long splitWords = Splitter.words(replica.deployment());
    accountsAt = splitsAt + (ledger.fields.follows(Rule.SPLITS_CONVERT_ALL) ? splitWords : 0);
    boolean keepsAccounts = ledger.fields.follows(Rule.ACCOUNTS_KEPT);
    if (keepsAccounts) {
      accounts.add(ledger.accounts.heldWords());
    }
    if (ledger.fields.follows(Rule.ONE_START_OF_DAY)) {
      accounts.addAll(List.of(ledger.accounts.unroundedWords(), ledger.lastSetting.rows));
    }
    if (ledger.fields.follows(Rule.FILLS_KEEP_THEIR_ACCOUNT)) {
      accounts.addAll(ledger.accounts.portableCodes());
    }
    lateFieldsAt = accountsAt + accounts.stream().mapToLong(Region::length).sum();
    stateAt = lateFieldsAt + (keepsAccounts ? LATE_FIELDS.size() : 0);
  }

  /** Returns the position at which the replica was frozen, or 0. */
  public long frozenAt() {
    return ledger.fields.get(Field.FROZEN_AT);
  }

  /** Returns the replica's trading day. Pieces of two days do not fit together. */
  public long day() {
    return ledger.fields.get(Field.DAY);
  }

  /** Returns what the replica has that it could not take along, or empty. */
  public String obstacle() {
    if (!replica.fault().isEmpty() || !replica.contradiction().isEmpty()) {
      return "it is faulted";
    } else if (replica.openOrderCount() + replica.outbox().size() > 0) {
      return "it has orders that are open or unanswered";
    } else if (ledger.manual.isFlattening()) {
      return "it is being flattened";
    } else if (ledger.positions.early.hasAny()) {
      return "it has traded in the opening auction of a day that has yet to open";
    }
    return ledger.missed.isEmpty() ? "" : "it has yet to hear of reports that it missed";
  }

  public long bytes() {
    return (stateAt + state.length()) * Long.BYTES;
  }

  /** Returns up to {@code length} bytes, less the zeros at their end. Both are whole words. */
  public byte[] piece(long offset, int length) {
    ByteBuffer piece = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    int used = 0;
    for (long at = offset, end = Math.min(bytes(), offset + length); at < end; at += Long.BYTES) {
      long word = word(at / Long.BYTES);
      piece.putLong(word);
      used = word == 0 ? used : piece.position();
    }
    return Arrays.copyOf(piece.array(), used);
  }

  private long word(long index) {
    if (index >= stateAt) {
      return state.get(index - stateAt);
    } else if (index >= lateFieldsAt) {
      Field field = LATE_FIELDS.get((int) (index - lateFieldsAt));
      return switch (field) {
        case HEDGE_ROOM -> ledger.hedgeCheck.portableAllowance();
        // Log time runs on, but the luggage must be the same whenever it is read.
        case TIME_NS -> LaneEvents.UNTIL_THAWED - ledger.fields.get(Field.PRICES_BY_NS);
        default -> ledger.fields.get(field);
      };
    } else if (index >= accountsAt) {
      return Region.wordAmong(accounts, index - accountsAt);
    } else if (index >= splitsAt) {
      return ledger.splits.portableWord(index - splitsAt);
    } else if (index >= groupsAt) {
      return ledger.groupTable.portableWord(index - groupsAt);
    } else if (index >= BOOKS) {
      return book(
          (int) ((index - BOOKS) / COLUMNS.length),
          COLUMNS[(int) ((index - BOOKS) % COLUMNS.length)]);
    } else if (index >= MANUAL) {
      return ledger.manual.portableWord(index - MANUAL);
    }
    return index >= TIMERS ? ledger.timers.words().get(index - TIMERS) : head((int) index);
  }

  private long head(int index) {
    if (index >= SIGNALS) {
      return ledger.signals.portableWord(index - SIGNALS);
    }
    return switch (index) {
      case 0 -> FORMAT;
      case MARK -> SavedState.markWithSizes(replica.deployment());
      case RULES -> ledger.fields.get(Field.RULES);
      default -> ledger.fields.get(FIELDS.get(index - FIRST_FIELD));
    };
  }

  private long book(int symbol, Column column) {
    Positions positions = ledger.positions;
    return switch (column) {
      case HELD -> positions.held(symbol);
      case COST -> positions.cost(symbol);
      case REALIZED -> positions.realized(symbol);
      case DAY_PNL -> positions.dayPnl(symbol, ledger.prices.last(symbol));
      case LAST_PRICE -> ledger.prices.portableLast(symbol);
      case PRICED_NS -> ledger.prices.pricedNs(symbol);
    };
  }

  static boolean isOne(DataSet saved) {
    return word(saved, 0) == FORMAT;
  }

  /** Fills a blank replica. Throws {@link IllegalStateException} if the luggage is another's. */
  static void unpack(DataSet saved, Replica blank) {
    // The layout depends on the rules, and the first would count all that it holds as its own
    // fills.
    blank.ledger().adopt((int) word(saved, RULES), blank.deployment().carried());
    new CarriedState(blank).fillFrom(saved);
  }

  private void fillFrom(DataSet saved) {
    if (saved.bytes() > bytes()
        || word(saved, MARK) != SavedState.markWithSizes(replica.deployment())) {
      throw new IllegalStateException(SavedState.DATA_SET + " is another strategy's");
    }
    ledger.signals.takeOver(index -> word(saved, SIGNALS + index));
    for (int i = 0; i < FIELDS.size(); i++) {
      ledger.fields.set(FIELDS.get(i), word(saved, FIRST_FIELD + i));
    }
    for (int i = 0; i < Timers.WORDS; i++) {
      ledger.timers.words().set(i, word(saved, TIMERS + i));
    }
    for (int symbol = 0; symbol < ledger.subscription.symbolCount(); symbol++) {
      long lastPrice = word(saved, place(symbol, Column.LAST_PRICE));
      Holding books =
          new Holding(
              ledger.subscription.symbolId(symbol),
              word(saved, place(symbol, Column.HELD)),
              word(saved, place(symbol, Column.COST)),
              word(saved, place(symbol, Column.REALIZED)));
      ledger.positions.takeOver(
          symbol, books, word(saved, place(symbol, Column.DAY_PNL)), Math.abs(lastPrice));
      ledger.prices.takeOver(symbol, lastPrice, word(saved, place(symbol, Column.PRICED_NS)));
    }
    ledger.manual.takeOver(index -> word(saved, MANUAL + index));
    ledger.groupTable.takeOver(index -> word(saved, groupsAt + index));
    ledger.splits.takeOver(
        index -> splitsAt + index < accountsAt ? word(saved, splitsAt + index) : 0);
    for (long i = lateFieldsAt; i < stateAt; i++) {
      ledger.fields.set(LATE_FIELDS.get((int) (i - lateFieldsAt)), word(saved, i));
    }
    replica.runner().advanceToReport(ledger.fields.get(Field.TIME_NS));
    Region.fillAll(accounts, index -> word(saved, accountsAt + index));
    for (long i = stateAt; i < saved.bytes() / Long.BYTES; i++) {
      state.update(i - stateAt, saved.longAt(i));
    }
  }

  /**
   * Its successor holds the positions now, so neither a listing nor a group may count them here.
   */
  static void emptyBooks(Ledger ledger) {
    for (int symbol = 0; symbol < ledger.subscription.symbolCount(); symbol++) {
      ledger.positions.takeOver(
          symbol, new Holding(ledger.subscription.symbolId(symbol), 0, 0, 0), 0, 0);
      ledger.accounts.forget(symbol);
      if (ledger.fields.follows(Rule.SPLITS_CONVERT_ALL)) {
        ledger.splits.forgetFraction(symbol);
      }
    }
    ledger.groups().forgetEnded();
    ledger.shareCheck.forgetSums();
  }

  private static long place(int symbol, Column column) {
    return BOOKS + (long) symbol * COLUMNS.length + column.ordinal();
  }

  private static long word(DataSet saved, long index) {
    return index < saved.bytes() / Long.BYTES ? saved.longAt(index) : 0;
  }
}
