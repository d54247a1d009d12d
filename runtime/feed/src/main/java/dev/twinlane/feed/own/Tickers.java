package dev.twinlane.feed.own;

import dev.twinlane.adapter.FeedOutput;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Ticks;
import java.util.List;
import java.util.stream.LongStream;
import org.agrona.BitUtil;
import org.agrona.collections.Hashing;

/** A feed's instruments: finds them by ticker, and reads their prices. Neither allocates. */
final class Tickers {
  private static final int MOST_DIGITS = 18;
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(MOST_DIGITS + 1).toArray();

  private final String[] names;
  private final Pricing[] pricings;

  /** Open addressing. A slot holds a symbol plus 1, or 0. */
  private final int[] slots;

  Tickers(List<Instrument> instruments) {
    names = instruments.stream().map(Instrument::name).toArray(String[]::new);
    pricings = instruments.stream().map(Instrument::pricing).toArray(Pricing[]::new);
    slots = new int[BitUtil.findNextPositivePowerOfTwo(2 * names.length + 1)];
    for (int symbol = 0; symbol < names.length; symbol++) {
      slots[slotOf(names[symbol])] = symbol + 1;
    }
  }

  int symbol(CharSequence ticker) {
    return slots[slotOf(ticker)] - 1;
  }

  private int slotOf(CharSequence ticker) {
    int hash = 0;
    for (int i = 0; i < ticker.length(); i++) {
      hash = 131 * hash + ticker.charAt(i);
    }
    int slot = Hashing.hash(hash, slots.length - 1);
    while (slots[slot] != 0 && !names[slots[slot] - 1].contentEquals(ticker)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  /** Throws unless the feed has a symbol of that number, or it stands for one that is unlisted. */
  void requireKnown(int symbol) {
    if (symbol != FeedOutput.UNLISTED && (symbol < 0 || symbol >= names.length)) {
      throw new IllegalArgumentException(
          "the feed's symbols are 0 to %d, and a tick has %d".formatted(names.length - 1, symbol));
    }
  }

  String name(int symbol) {
    return names[symbol];
  }

  Pricing pricing(int symbol) {
    return symbol == FeedOutput.UNLISTED ? Pricing.USUAL : pricings[symbol];
  }

  long price(int symbol, CharSequence decimal) {
    boolean negative = !decimal.isEmpty() && decimal.charAt(0) == '-';
    int mostDecimals = pricing(symbol).decimals() + 1;
    long digits = 0;
    int count = 0;
    int decimals = -1;
    for (int i = negative ? 1 : 0; i < decimal.length(); i++) {
      char next = decimal.charAt(i);
      if (next == '.' && decimals < 0) {
        decimals = 0;
      } else if (next < '0' || next > '9' || digits >= POWERS_OF_TEN[MOST_DIGITS - 1]) {
        throw notAPrice(decimal);
      } else if (decimals < mostDecimals) {
        digits = 10 * digits + next - '0';
        decimals += decimals < 0 ? 0 : 1;
        count++;
      }
    }
    if (count == 0) {
      throw notAPrice(decimal);
    }
    return price(symbol, negative ? -digits : digits, Math.max(0, decimals));
  }

  private static IllegalArgumentException notAPrice(CharSequence text) {
    return new IllegalArgumentException("\"" + text + "\" is not a price");
  }

  /** Halves are rounded away from 0. */
  long price(int symbol, long digits, int decimals) {
    if (decimals < 0 || decimals > MOST_DIGITS) {
      throw new IllegalArgumentException("a price has from 0 to " + MOST_DIGITS + " decimals");
    }
    int surplus = decimals - pricing(symbol).decimals();
    if (surplus <= 0) {
      return Math.multiplyExact(digits, POWERS_OF_TEN[-surplus]);
    }
    long unit = POWERS_OF_TEN[surplus];
    return digits / unit + 2 * (digits % unit) / unit;
  }

  /** Returns how a tick stores a price, or 0 if it cannot. */
  long stored(int symbol, long price) {
    long stored = price + pricings[symbol].zero();
    return stored > 0 && stored <= Ticks.MAX_PRICE ? stored : 0;
  }
}
