package dev.twinlane.engine;

import dev.twinlane.api.DataSet;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.SymbolTable;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A strategy's own state and timers, as a data set from which it starts in another cluster. The
 * runtime's books are left out, since their order IDs and epochs mean nothing there.
 *
 * <p>It is little-endian words: the format, a mark of the code and sizes, up to when it has heard
 * the open of a day that it believes open, the time of the restore, the ratio of a split that it
 * has missed in each symbol (negative if it corrects another), its limits as splits have left them,
 * the timers, and the state without its trailing zeros.
 */
public final class SavedState {
  /** A strategy that is deployed with a data set of this name starts from it. */
  public static final String DATA_SET = "twinlane-saved-state";

  /** The cluster version that brought the time of the restore. */
  public static final int TIME_SINCE = 5;

  private static final long FORMAT = 0x34_5641_534c_54L; // "TLSAV4"

  /** It lacks the time. */
  private static final long THIRD_FORMAT = 0x33_5641_534c_54L;

  /** It lacks all between the open and the timers. Logs of earlier releases name such data sets. */
  private static final long SECOND_FORMAT = 0x32_5641_534c_54L;

  /** It also lacks the word for the open. */
  private static final long FIRST_FORMAT = 0x31_5641_534c_54L;

  private static final int TIME_AT = 3;
  private static final int PIECE_WORDS = 2048;

  private SavedState() {}

  /** Returns whether a replica has state to save, which it lacks if it faulted at its start. */
  public static boolean exists(Replica replica) {
    return replica.ledger().fields.get(ReplicaFields.Field.STARTED) != 0;
  }

  /**
   * {@code latest} has the symbols as the backup last knew them, which may be after the snapshot.
   * {@code nowNs} is the time for {@code onRestore}, or 0 for a cluster before {@link #TIME_SINCE}.
   */
  public static void write(Replica replica, SymbolTable latest, long nowNs, OutputStream to)
      throws IOException {
    DataOutputStream out = new DataOutputStream(new BufferedOutputStream(to, 1 << 20));
    Region timers = replica.ledger().timers.words();
    Region state = stateOf(replica);
    long used = usedWords(replica, state);
    out.writeLong(Long.reverseBytes(nowNs == 0 ? THIRD_FORMAT : FORMAT));
    out.writeLong(Long.reverseBytes(markWithSizes(replica.deployment())));
    out.writeLong(Long.reverseBytes(heardOpenNs(replica)));
    if (nowNs != 0) {
      out.writeLong(Long.reverseBytes(Math.max(nowNs, replica.timeNs())));
    }
    writeSplits(replica.ledger(), latest, out);
    for (long i = 0; i < Timers.WORDS + used; i++) {
      long word = i < Timers.WORDS ? timers.get(i) : state.get(i - Timers.WORDS);
      out.writeLong(Long.reverseBytes(word));
    }
    out.flush();
  }

  private static void writeSplits(Ledger ledger, SymbolTable latest, DataOutputStream out)
      throws IOException {
    SubscribedSymbols symbols = ledger.subscription;
    for (int symbol = 0; symbol < symbols.symbolCount(); symbol++) {
      Instrument now =
          latest.instruments().getOrDefault(symbols.symbolId(symbol), symbols.instrument(symbol));
      Optional<OwedSplit> owed =
          OwedSplit.of(
              symbol,
              symbols.split(symbol),
              now.lineage().split(),
              ledger.fields.get(ReplicaFields.Field.DAY));
      out.writeLong(Long.reverseBytes(owed.map(OwedSplit::newShares).orElse(1L)));
      out.writeLong(
          Long.reverseBytes(
              owed.map(one -> one.corrected().changesShares() ? -one.oldShares() : one.oldShares())
                  .orElse(1L)));
    }
    Region limits = ledger.splits.limits.converted;
    for (long i = 0; i < limits.length(); i++) {
      out.writeLong(Long.reverseBytes(limits.get(i)));
    }
  }

  private static List<OwedSplit> loadSplits(DataSet saved, Ledger ledger) {
    int symbols = ledger.subscription.symbolCount();
    Region limits = ledger.splits.limits.converted;
    for (long i = 0; i < limits.length(); i++) {
      limits.update(i, saved.longAt(splitAt(saved, symbols) + i));
    }
    List<OwedSplit> missed = new ArrayList<>();
    for (int symbol = 0; symbol < symbols; symbol++) {
      long at = splitAt(saved, symbol);
      long newShares = saved.longAt(at);
      boolean corrects = saved.longAt(at + 1) < 0;
      long oldShares = Math.abs(saved.longAt(at + 1));
      if (newShares != oldShares) {
        double factor = (double) newShares / (double) oldShares;
        if (corrects) {
          ledger.splits.limits.correct(symbol, factor);
        } else {
          ledger.splits.limits.split(symbol, factor);
        }
        missed.add(new OwedSplit(symbol, newShares, oldShares, Lineage.Split.NONE));
      }
    }
    return missed;
  }

  private static long splitAt(DataSet saved, int symbol) {
    return TIME_AT + (saved.longAt(0) == FORMAT ? 1 : 0) + 2L * symbol;
  }

  /** Returns when a state that {@link #load} has taken was restored, or 0 if it does not say. */
  static long restoredNs(DataSet saved) {
    return saved.longAt(0) == FORMAT ? saved.longAt(TIME_AT) : 0;
  }

  /** Most of a state is often unused, so zeros are passed over in whole pieces first. */
  private static long usedWords(Replica replica, Region state) {
    byte[] zeros = new byte[PIECE_WORDS * Long.BYTES];
    UnsafeBuffer piece = new UnsafeBuffer(new byte[zeros.length]);
    long start = Ledger.headBytes(replica.deployment());
    long used = state.length();
    for (; used >= PIECE_WORDS; used -= PIECE_WORDS) {
      replica.memory().copyTo(start + (used - PIECE_WORDS) * Long.BYTES, piece, zeros.length);
      if (!Arrays.equals(piece.byteArray(), zeros)) {
        break;
      }
    }
    while (used > 0 && state.get(used - 1) == 0) {
      used--;
    }
    return used;
  }

  /**
   * Fills a blank replica, and returns the splits that its code has yet to hear of. Throws {@link
   * IllegalStateException} if the state is another's.
   */
  static List<OwedSplit> load(DataSet saved, Replica replica) {
    Region timers = replica.ledger().timers.words();
    Region state = stateOf(replica);
    Ledger ledger = replica.ledger();
    long format = saved.bytes() >= Long.BYTES ? saved.longAt(0) : 0;
    boolean first = format == FIRST_FORMAT;
    boolean hasSplits = format == FORMAT || format == THIRD_FORMAT;
    long headerWords =
        hasSplits
            ? splitAt(saved, ledger.subscription.symbolCount())
                + ledger.splits.limits.converted.length()
            : first ? 2 : TIME_AT;
    long words = saved.bytes() / Long.BYTES - headerWords - Timers.WORDS;
    if (words < 0
        || words > state.length()
        || (!first && format != SECOND_FORMAT && !hasSplits)
        || saved.longAt(1)
            != (first ? mark(replica.deployment()) : markWithSizes(replica.deployment()))) {
      throw new IllegalStateException(
          DATA_SET + " was not saved under this jar, class, parameters, symbols and state size");
    }
    if (!first) {
      replica.ledger().fields.set(ReplicaFields.Field.RESTORED_OPEN_NS, saved.longAt(2));
    }
    for (int i = 0; i < Timers.WORDS; i++) {
      timers.set(i, saved.longAt(headerWords + i));
    }
    for (long i = 0; i < words; i++) {
      state.update(i, saved.longAt(headerWords + Timers.WORDS + i));
    }
    return hasSplits ? loadSplits(saved, ledger) : List.of();
  }

  /** Returns 0 if it believes the market closed, and 1 if it was faulted before the present day. */
  private static long heardOpenNs(Replica replica) {
    ReplicaFields fields = replica.ledger().fields;
    long told = fields.get(ReplicaFields.Field.TOLD_OPEN);
    if (told == 0) {
      return fields.get(ReplicaFields.Field.RESTORED_OPEN_NS);
    }
    return told == fields.get(ReplicaFields.Field.DAY) ? replica.timeNs() : 1;
  }

  static Region stateOf(Replica replica) {
    Deployment deployment = replica.deployment();
    return new Region(
        replica.ledger().memory,
        Ledger.headBytes(deployment),
        deployment.stateBytes() / Long.BYTES);
  }

  /** The code may lay its state out by the tick and lot sizes too. */
  static long markWithSizes(Deployment deployment) {
    long mark = mark(deployment);
    for (Instrument one : deployment.instruments().unpack()) {
      mark = 31 * (31 * mark + one.tickSize()) + one.lotSize();
    }
    return mark;
  }

  /**
   * Covers what decides how the code lays its state out. These hash codes are the same anywhere.
   */
  private static long mark(Deployment deployment) {
    return List.of(
            deployment.jarHash(),
            deployment.className(),
            deployment.parameters(),
            deployment.symbols().length)
        .hashCode();
  }
}
