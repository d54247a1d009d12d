package dev.twinlane.api;

import java.util.Arrays;
import java.util.List;

/**
 * Hands out state during {@link Strategy#declare}. State starts as zeros, lives in memory that the
 * runtime hashes and snapshots, and must fit in the deployment's allowance.
 *
 * <p>Each piece has a name of its own, by which an upgrade keeps it and a dump shows it. The
 * methods that take no name use {@code #0}, {@code #1} and so on, in the order of the calls.
 */
public interface Setup extends Configuration {
  /**
   * Declares state of any shape, and returns its raw words. The other methods call this.
   *
   * @param name unique in the strategy, or empty for the next number
   */
  LongArray words(String name, StateShape shape);

  /**
   * Returns a data set that an operator has attached. It takes none of the allowance.
   *
   * @throws IllegalArgumentException if none has that name
   */
  DataSet data(String name);

  /** Returns whether a data set of that name is attached. */
  boolean hasData(String name);

  /**
   * Declares a gauge, which takes none of the allowance.
   *
   * @param name 1 to 64 letters, digits, '.', '_' or '-', and unique among the strategy's gauges
   */
  Gauge gauge(String name);

  /**
   * Declares that, when the strategy is late, the latest prices will do. It may then miss a tick if
   * a later one of the same symbol and kind has come, and hears of that in {@link
   * Strategy#onTicksSkipped}. It misses no other event. Code that counts or sums ticks should not
   * declare this.
   */
  void skipTicksWhenLate();

  /**
   * Asks for the best price levels of its symbols, and for {@link Strategy#onDepth}. They take 328
   * bytes a symbol.
   */
  Depth depth();

  /** Asks for its symbols' halts, and for {@link Strategy#onStatus}. They take 8 bytes a symbol. */
  TradingStatuses tradingStatuses();

  /** Declares one {@code long}. */
  default Cell cell(String name) {
    return new Cell(words(name, new StateShape(StateShape.Kind.CELL, 1)));
  }

  default Cell cell() {
    return cell("");
  }

  /** Declares one {@code double}. */
  default DoubleCell doubleCell(String name) {
    return new DoubleCell(words(name, new StateShape(StateShape.Kind.DOUBLE_CELL, 1)));
  }

  /** Declares {@code length} values of type {@code long}, at 8 bytes each. */
  default LongArray array(String name, long length) {
    return words(name, new StateShape(StateShape.Kind.ARRAY, length));
  }

  default LongArray array(long length) {
    return array("", length);
  }

  /** Declares {@code length} values of type {@code double}, at 8 bytes each. */
  default DoubleArray doubleArray(String name, long length) {
    return new DoubleArray(words(name, new StateShape(StateShape.Kind.DOUBLE_ARRAY, length)));
  }

  /** Declares {@code rows} records with one 8-byte field for each constant of {@code fields}. */
  default <F extends Enum<F>> Table<F> table(String name, Class<F> fields, int rows) {
    List<String> names = Arrays.stream(fields.getEnumConstants()).map(Enum::name).toList();
    return new Table<>(
        words(name, new StateShape(StateShape.Kind.TABLE, rows, names)), names.size());
  }

  default <F extends Enum<F>> Table<F> table(Class<F> fields, int rows) {
    return table("", fields, rows);
  }

  /** Declares a map, at 48 bytes for each key that it can hold. When full it refuses new keys. */
  default LongMap map(String name, int capacity) {
    StateShape shape = new StateShape(StateShape.Kind.MAP, capacity);
    return shape.asMap(words(name, shape));
  }

  default LongMap map(int capacity) {
    return map("", capacity);
  }

  /** Declares a ring buffer, at 8 bytes an element. When full it drops its oldest. */
  default Ring ring(String name, int capacity) {
    StateShape shape = new StateShape(StateShape.Kind.RING, capacity);
    return shape.asRing(words(name, shape));
  }

  default Ring ring(int capacity) {
    return ring("", capacity);
  }

  /** Declares a source of random numbers, which its name and the parameter {@code seed} fix. */
  default SeededRandom random(String name) {
    return new SeededRandom(
        words(name, new StateShape(StateShape.Kind.RANDOM, 1)),
        parameters().whole("seed", 0),
        name);
  }
}
