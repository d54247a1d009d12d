package dev.twinlane.gateway.data;

import java.util.Set;
import java.util.regex.Pattern;

/** Tells the trades that were just made in the market from those whose price says nothing of it. */
final class TradeConditions {
  private static final Pattern SPACE = Pattern.compile(" ");

  /** Values of TradeCondition (277), from FIX 4.2 to 5.0. */
  private static final Set<String> IRREGULAR =
      Set.of(
          // Reported late, or out of sequence.
          "I",
          "K",
          "M",
          "k",
          "m",
          "o",
          "r",
          "u",
          "AL",
          "AM",
          // At an average, an earlier, a converted or an official price, or outside the spread.
          "B",
          "N",
          "T",
          "AE",
          "AF",
          "AJ",
          "AK",
          "AN",
          "AV",
          // With its own terms of settlement, or made away from the book.
          "C",
          "J",
          "L",
          "S",
          "W",
          // No new trade: an imbalance, volume alone, a cancel or an adjustment.
          "P",
          "Q",
          "a",
          "0",
          "h",
          "i",
          "j",
          "l",
          "n",
          "p",
          "q",
          "s",
          "t",
          "y",
          "z");

  /**
   * Values of TrdType (828): blocks, exchanges for physical, risk or swap, transfers, late trades,
   * average and earlier prices, and private deals.
   */
  private static final Set<String> IRREGULAR_TYPES =
      Set.of("1", "2", "3", "4", "6", "8", "9", "11", "12", "22");

  private TradeConditions() {}

  static boolean areRegular(CharSequence conditions, CharSequence type) {
    return (conditions.isEmpty() || SPACE.splitAsStream(conditions).noneMatch(IRREGULAR::contains))
        && (type.isEmpty() || !IRREGULAR_TYPES.contains(type.toString()));
  }
}
