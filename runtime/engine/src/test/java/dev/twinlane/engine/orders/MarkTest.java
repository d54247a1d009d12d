package dev.twinlane.engine.orders;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MarkTest {
  @Test
  void aPlainPriceIsTheNextMarkWhateverItsKind() {
    int plain = 0;
    for (long bid = 0; bid < 700; bid += 7) {
      for (long ask = 0; ask < 700; ask += 5) {
        for (long price = 1; price < 800; price++) {
          if (Mark.plainness(price, bid, ask) >= 0) {
            plain++;
            if (Mark.isOddTrade(price, bid, bid, ask)
                || Mark.after(1, false, price, bid, ask) != price) {
              throw new AssertionError(price + " is not plain in a book of " + bid + ", " + ask);
            }
          }
        }
      }
    }
    assertThat(plain).isGreaterThan(100_000);
  }
}
