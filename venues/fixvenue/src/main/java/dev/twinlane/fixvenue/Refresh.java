package dev.twinlane.fixvenue;

import dev.twinlane.wire.Pricing;
import java.nio.charset.StandardCharsets;
import org.agrona.ExpandableArrayBuffer;
import quickfix.Message;
import quickfix.field.NoMDEntries;
import quickfix.fix44.MarketDataIncrementalRefresh;

/**
 * The entries of an incremental refresh, as text. The engine's groups take microseconds each, which
 * the lab would count as the gateway's delay. The engine still numbers and frames the message.
 */
final class Refresh {
  private static final long SECOND_NS = 1_000_000_000L;

  private static final byte[] ACTION = tag(279);
  private static final byte[] TYPE = tag(269);
  private static final byte[] SYMBOL = tag(55);
  private static final byte[] PRICE = tag(270);
  private static final byte[] SIZE = tag(271);
  private static final byte[] TIME = tag(273);

  private final ExpandableArrayBuffer text = new ExpandableArrayBuffer();
  private int length;
  private int entries;

  boolean isEmpty() {
    return entries == 0;
  }

  void add(
      char action, String symbol, Pricing pricing, char type, long price, long size, long timeNs) {
    entries++;
    put(ACTION).put(action).put(TYPE).put(type).put(SYMBOL);
    length += text.putStringWithoutLengthAscii(length, symbol);
    if (size > 0) {
      long steps = pricing.steps(price);
      put(PRICE);
      if (steps < 0) {
        put('-');
      }
      number(Math.abs(steps) / pricing.unit()).put('.');
      digits(Math.abs(steps) % pricing.unit(), pricing.decimals());
      put(SIZE).number(size);
    }
    long seconds = timeNs / SECOND_NS;
    put(TIME).digits(seconds / 3600 % 24, 2).put(':').digits(seconds / 60 % 60, 2);
    put(':').digits(seconds % 60, 2).put('.').digits(timeNs % SECOND_NS, 9);
  }

  /** Returns the message, and starts anew. */
  Message take() {
    Message message = new MarketDataIncrementalRefresh();
    message.setString(
        NoMDEntries.FIELD,
        entries + new String(text.byteArray(), 0, length, StandardCharsets.ISO_8859_1));
    entries = 0;
    length = 0;
    return message;
  }

  private static byte[] tag(int number) {
    return ("\u0001" + number + "=").getBytes(StandardCharsets.ISO_8859_1);
  }

  private Refresh put(byte[] bytes) {
    text.putBytes(length, bytes);
    length += bytes.length;
    return this;
  }

  private Refresh put(char letter) {
    text.putByte(length++, (byte) letter);
    return this;
  }

  private Refresh number(long value) {
    length += text.putLongAscii(length, value);
    return this;
  }

  private Refresh digits(long value, int count) {
    text.putNaturalPaddedIntAscii(length, count, (int) value);
    length += count;
    return this;
  }
}
