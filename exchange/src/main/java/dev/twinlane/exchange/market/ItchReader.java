package dev.twinlane.exchange.market;

import dev.twinlane.api.Side;
import dev.twinlane.io.MalformedException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.agrona.collections.Long2ObjectHashMap;

/** Reads Nasdaq TotalView-ITCH 5.0 messages, each behind a two-byte big-endian length. */
final class ItchReader {
  private static final int MAX_MESSAGE_BYTES = 0xffff;
  private static final int SYMBOL_BYTES = 8;
  private static final long DAY_NS = 86_400_000_000_000L;

  private final Books books;
  private final ByteBuffer message = ByteBuffer.allocate(MAX_MESSAGE_BYTES);
  private final Long2ObjectHashMap<String> symbols = new Long2ObjectHashMap<>();

  ItchReader(Books books) {
    this.books = books;
  }

  /** Reads to the end, or throws {@link MalformedException} naming the byte offset. */
  void read(InputStream in) throws IOException {
    long offset = 0;
    try {
      for (int high = in.read(); high >= 0; high = in.read()) {
        int low = in.read();
        MalformedException.check(low >= 0, "the file ends inside a message");
        int length = (high << 8) | low;
        if (length == 0) {
          // An empty message marks the end of a session.
          MalformedException.check(in.read() < 0, "a message has no length");
          return;
        }
        int got = in.readNBytes(message.array(), 0, length);
        MalformedException.check(got == length, "the file ends inside a message");
        onMessage(length);
        offset += Short.BYTES + length;
      }
    } catch (MalformedException e) {
      throw new MalformedException("ITCH message at byte " + offset + ": " + e.getMessage());
    }
  }

  private void onMessage(int length) {
    char type = (char) (message.get(0) & 0xff);
    int expected = lengthOf(type);
    if (expected == 0) {
      MalformedException.check(type > ' ' && type <= '~', "the type is not a letter");
      return;
    }
    if (length != expected) {
      throw new MalformedException(
          "type " + type + " has " + expected + " bytes in ITCH 5.0, not " + length);
    }
    long timeNs = message.getLong(3) & 0xffff_ffff_ffffL;
    MalformedException.check(timeNs < DAY_NS, "the time is past midnight");
    books.advanceTo(timeNs);
    long id = message.getLong(11);
    switch (type) {
      case 'A', 'F' -> books.add(id, books.ladder(symbol(24), side(19)), number(32), number(20));
      case 'E' -> books.execute(id, 0, number(19));
      case 'C' -> onExecutionAtPrice(id);
      case 'X' -> books.cancel(id, number(19));
      case 'D' -> books.delete(id);
      case 'U' -> books.replace(id, message.getLong(19), number(31), number(27));
      case 'P' -> books.trade(symbol(24), number(32), number(20));
      default -> onCross();
    }
  }

  /** Returns the length of a message that moves the book or trades, or 0 for any other type. */
  private static int lengthOf(char type) {
    return switch (type) {
      case 'D' -> 19;
      case 'X' -> 23;
      case 'E' -> 31;
      case 'U' -> 35;
      case 'A', 'C' -> 36;
      case 'F', 'Q' -> 40;
      case 'P' -> 44;
      default -> 0;
    };
  }

  private void onExecutionAtPrice(long id) {
    if (message.get(31) == 'Y') {
      books.execute(id, number(32), number(19));
    } else {
      // Not printable: these shares appear again in a cross, and would count twice.
      books.cancel(id, number(19));
    }
  }

  private void onCross() {
    long shares = message.getLong(11);
    if (shares != 0) {
      books.trade(symbol(19), number(27), shares);
    }
  }

  private long number(int at) {
    return Integer.toUnsignedLong(message.getInt(at));
  }

  private Side side(int at) {
    byte side = message.get(at);
    MalformedException.check(side == 'B' || side == 'S', "the side is neither B nor S");
    return side == 'B' ? Side.BUY : Side.SELL;
  }

  private String symbol(int at) {
    String symbol = symbols.get(message.getLong(at));
    if (symbol == null) {
      symbol = new String(message.array(), at, SYMBOL_BYTES, StandardCharsets.US_ASCII).strip();
      MalformedException.check(symbol.matches("[ -~]+"), "the symbol is not printable text");
      symbols.put(message.getLong(at), symbol);
    }
    return symbol;
  }
}
