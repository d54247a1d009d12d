package dev.twinlane.feed.book;

import dev.twinlane.io.MalformedException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2LongHashMap;

/** Applies Nasdaq TotalView-ITCH 5.0 messages to books. */
public final class ItchDecoder {
  public static final long DAY_NS = TimeUnit.DAYS.toNanos(1);
  public static final int SYMBOL_BYTES = 8;
  public static final int HEADER_BYTES = 11;

  /** Nasdaq uses about 12,000 codes. Higher ones share a place with lower ones. */
  private static final int LOCATES = 1 << 14;

  private static final int REPLACE_BYTES = 35;
  private static final long TIME_BITS = 0xffff_ffff_ffffL;

  /** By type. A table, since a switch would cost a mispredicted branch for most messages. */
  private static final int[] LENGTHS = IntStream.range(0, 256).map(ItchDecoder::lengthOf).toArray();

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final Pattern PRINTABLE = Pattern.compile("[ -~]+");

  private final Books books;
  private final boolean skipsHalts;
  private final LongUnaryOperator clock;

  /** By a symbol's eight bytes, the number of its book. */
  private final Long2LongHashMap bySymbol = new Long2LongHashMap(-1);

  /** By locate code, the eight bytes of the symbol that last bore it, and that symbol's book. */
  private final long[] byLocate = new long[2 * LOCATES];

  private final long[] expectedIds = new long[2 * Books.MOST_EXPECTED];
  private final int[] expectedLadders = new int[Books.MOST_EXPECTED];
  private int expectedCount;
  private byte[] bytes = new byte[0];

  /** Where the message in hand starts. */
  private int message;

  /** {@code clock} turns a message's time since midnight into that of its ticks. */
  public ItchDecoder(Books books, boolean skipsHalts, LongUnaryOperator clock) {
    this.books = books;
    this.skipsHalts = skipsHalts;
    this.clock = clock;
    books.sink().onWholeBooks();
  }

  /** Notes what a message that is about to be decoded will need. */
  public void expect(byte[] packet, int offset, int length) {
    if (length >= 11 + Long.BYTES) {
      // Only a replace has this length, and its new ID follows the old one.
      int newIdAt = 11 + (Long.BYTES & (((length ^ REPLACE_BYTES) - 1) >> 31));
      int event = expectedCount++;
      expectedIds[2 * event] = (long) LONGS.get(packet, offset + 11);
      expectedIds[2 * event + 1] = (long) LONGS.get(packet, offset + newIdAt);
      // A message that is longer than a replace has a symbol, and mostly a side.
      int place = placeOf((int) INTS.get(packet, offset + 1) >>> Short.SIZE);
      int side = packet[offset + Math.min(19, length - 1)] & 1;
      expectedLadders[event] = (place + side) & ((REPLACE_BYTES - length) >> 31);
    }
  }

  /** Brings what the expected messages need into the cache, all at once. */
  public void fetchExpected() {
    for (int i = 0; i < expectedCount; i++) {
      expectedLadders[i] = 2 * (int) byLocate[expectedLadders[i] | 1] + (expectedLadders[i] & 1);
    }
    books.fetch(expectedIds, expectedLadders, expectedCount);
    expectedCount = 0;
  }

  /** Returns the time since midnight of a message of at least {@link #HEADER_BYTES}. */
  public static long sinceMidnightNs(DirectBuffer buffer, int offset) {
    return buffer.getLong(offset + 3, ByteOrder.BIG_ENDIAN) & TIME_BITS;
  }

  /** Applies the message at {@code offset}, or throws {@link MalformedException}. */
  public void decode(byte[] packet, int offset, int length) {
    bytes = packet;
    message = offset;
    char type = (char) (bytes[message] & 0xff);
    int expected = LENGTHS[type];
    if (expected == 0 || (skipsHalts && (type == 'H' || type == 'h'))) {
      MalformedException.check(type > ' ' && type <= '~', "the type is not a letter");
      return;
    }
    if (length != expected) {
      throw new MalformedException(
          "type " + type + " has " + expected + " bytes in ITCH 5.0, not " + length);
    }
    long sinceMidnightNs = longAt(3) & TIME_BITS;
    MalformedException.check(sinceMidnightNs < DAY_NS, "the time is past midnight");
    long timeNs = clock.applyAsLong(sinceMidnightNs);
    books.advanceTo(timeNs);
    long id = longAt(11);
    switch (type) {
      case 'A', 'F' -> books.add(id, 2 * locatedBook() + side(19), number(32), number(20));
      case 'E' -> books.execute(id, 0, number(19));
      case 'C' -> onExecutionAtPrice(id);
      case 'X' -> books.cancel(id, number(19));
      case 'D' -> books.delete(id);
      case 'U' -> books.replace(locate(), id, longAt(19), number(31), number(27));
      case 'P' -> books.onHiddenTrade(locatedBook(), number(32), number(20));
      case 'H' -> onTradingAction(timeNs);
      case 'h' -> onOperationalHalt(timeNs);
      default -> onCross();
    }
  }

  /**
   * Returns the length of a message that moves the book, trades or halts, or 0 for any other type.
   */
  private static int lengthOf(int type) {
    return switch (type) {
      case 'D' -> 19;
      case 'h' -> 21;
      case 'X' -> 23;
      case 'H' -> 25;
      case 'E' -> 31;
      case 'U' -> REPLACE_BYTES;
      case 'A', 'C' -> 36;
      case 'F', 'Q' -> 40;
      case 'P' -> 44;
      default -> 0;
    };
  }

  private int locate() {
    return (int) (number(1) >>> Short.SIZE);
  }

  private int locatedBook() {
    int place = placeOf(locate());
    long symbol = longAt(24);
    if (byLocate[place] != symbol || symbol == 0) {
      byLocate[place + 1] = book(24);
      byLocate[place] = symbol;
    }
    int book = (int) byLocate[place + 1];
    books.onLocate(locate(), book);
    return book;
  }

  private static int placeOf(int locate) {
    return 2 * (locate & (LOCATES - 1));
  }

  private void onExecutionAtPrice(long id) {
    byte printable = bytes[message + 31];
    MalformedException.check(
        printable == 'Y' || printable == 'N', "the printable flag is neither Y nor N");
    if (printable == 'Y') {
      books.execute(id, number(32), number(19));
    } else {
      // Not printable: these shares appear again in a cross, and would count twice.
      books.cancel(id, number(19));
    }
  }

  /** Halted, paused and quotation only all mean that nothing trades. */
  private void onTradingAction(long timeNs) {
    byte state = bytes[message + 19];
    MalformedException.check("HPQT".indexOf(state) >= 0, "the trading state is not H, P, Q or T");
    TopOfBook.Halt cause =
        switch (state) {
          case 'H' -> TopOfBook.Halt.REGULATORY;
          case 'P' -> TopOfBook.Halt.VOLATILITY;
          case 'Q' -> TopOfBook.Halt.AUCTION;
          default -> null;
        };
    books.top(book(11)).setTradingAction(timeNs, cause);
    books.bypassTop(book(11));
  }

  /** It names one of three markets, of which Q is Nasdaq itself. */
  private void onOperationalHalt(long timeNs) {
    byte action = bytes[message + 20];
    MalformedException.check(action == 'H' || action == 'T', "the halt action is neither H nor T");
    if (bytes[message + 19] == 'Q') {
      books.top(book(11)).setHalted(timeNs, TopOfBook.Halt.OPERATIONAL, action == 'H');
      books.bypassTop(book(11));
    }
  }

  private void onCross() {
    long shares = longAt(11);
    if (shares != 0) {
      books.trade(books.symbol(book(19)), number(27), shares);
    }
  }

  private long longAt(int at) {
    return (long) LONGS.get(bytes, message + at);
  }

  private long number(int at) {
    return Integer.toUnsignedLong((int) INTS.get(bytes, message + at));
  }

  /** Returns 0 for a bid and 1 for an ask. */
  private int side(int at) {
    byte side = bytes[message + at];
    MalformedException.check(side == 'B' + (side & 1) * ('S' - 'B'), "the side is neither B nor S");
    return side & 1;
  }

  private int book(int at) {
    long book = bySymbol.get(longAt(at));
    return book == bySymbol.missingValue() ? newBook(at) : (int) book;
  }

  private int newBook(int at) {
    String symbol =
        new String(bytes, message + at, SYMBOL_BYTES, StandardCharsets.US_ASCII).strip();
    MalformedException.check(
        PRINTABLE.matcher(symbol).matches(), "the symbol is not printable text");
    return list(symbol, longAt(at));
  }

  /** Spares a symbol's first message the search for its book. */
  public void list(String symbol) {
    byte[] padded = (symbol + " ".repeat(SYMBOL_BYTES)).getBytes(StandardCharsets.US_ASCII);
    list(symbol, (long) LONGS.get(padded, 0));
  }

  private int list(String symbol, long eightBytes) {
    int book = books.book(symbol).number();
    books.bypassTop(book);
    bySymbol.put(eightBytes, book);
    return book;
  }
}
