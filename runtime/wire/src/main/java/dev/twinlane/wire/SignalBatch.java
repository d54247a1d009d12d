package dev.twinlane.wire;

import dev.twinlane.io.BadInputException;
import java.util.List;
import java.util.Map;

/**
 * Signals for one strategy, which are logged all or none.
 *
 * @param source with {@code sequence}, the key against repeats. Each publisher has its own
 * @param sequence rises from each of a source's batches to the next, by any step
 */
public record SignalBatch(
    int strategy,
    String publisher,
    String source,
    long sequence,
    List<Map<String, String>> signals) {
  /** Throws {@link BadInputException} if it is malformed or too large. */
  public void check() {
    if (!SignalEntry.isName(source) || !SignalEntry.isName(publisher)) {
      throw new BadInputException(
          "signals need a source of 1 to " + SignalEntry.MAX_KEY_CHARS + " printable characters");
    } else if (sequence <= 0) {
      throw new BadInputException("signals need a sequence above 0, which rises with each batch");
    } else if (signals.isEmpty() || signals.size() > SignalEntry.MAX_BATCH_SIGNALS) {
      throw new BadInputException(
          "a batch has 1 to " + SignalEntry.MAX_BATCH_SIGNALS + " signals, not " + signals.size());
    }
    long bytes = 0;
    for (int i = 0; i < signals.size(); i++) {
      SignalEntry.check(signals.get(i), "signal " + (i + 1));
      bytes += Records.HEADER_BYTES + Entry.CODEC.toBytes(entry(i, 0)).length;
    }
    if (bytes > SignalEntry.MAX_BATCH_BYTES) {
      throw new BadInputException(
          "these signals take "
              + bytes
              + " bytes, and a batch may take "
              + SignalEntry.MAX_BATCH_BYTES);
    }
  }

  /**
   * Returns one signal as it is logged, for a strategy that had {@code before} until this batch.
   */
  public SignalEntry.Signal entry(int index, long before) {
    return new SignalEntry.Signal(
        strategy, before + index + 1, publisher, source, sequence, signals.get(index));
  }
}
