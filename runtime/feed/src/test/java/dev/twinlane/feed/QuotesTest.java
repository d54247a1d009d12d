package dev.twinlane.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.TickKind;
import dev.twinlane.feed.book.Books;
import dev.twinlane.feed.book.ItchDecoder;
import dev.twinlane.feed.book.TickSink;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QuotesTest {
  private static final List<String> SYMBOLS = List.of("A", "B", "C");

  private record Tick(int symbol, TickKind kind, long price, double size) {}

  /** A book with depth takes another way to its quotes than one without. */
  @ParameterizedTest
  @ValueSource(ints = {8, 2000})
  void depthChangesNoQuote(int liveOrders) {
    OrderFlow flow = new OrderFlow(liveOrders, SYMBOLS, liveOrders);
    for (int i = 0; i < 30_000; i++) {
      flow.writeOne();
    }
    byte[] file = flow.writer.bytes();
    assertThat(ticks(file, false)).hasSizeGreaterThan(1000).isEqualTo(ticks(file, true));
  }

  private static List<Tick> ticks(byte[] file, boolean withDepth) {
    List<Tick> ticks = new ArrayList<>();
    TickSink sink =
        new TickSink() {
          @Override
          public int number(String symbol) {
            return SYMBOLS.indexOf(symbol);
          }

          @Override
          public boolean wantsDepth(int symbol) {
            return withDepth;
          }

          @Override
          public void onTick(long timeNs, int symbol, TickKind kind, long price, double size) {
            ticks.add(new Tick(symbol, kind, price, size));
          }
        };
    ItchDecoder decoder = new ItchDecoder(new Books(sink), false, timeNs -> timeNs);
    for (ByteBuffer in = ByteBuffer.wrap(file); in.hasRemaining(); ) {
      int length = in.getChar();
      decoder.decode(file, in.position(), length);
      in.position(in.position() + length);
    }
    return ticks;
  }
}
