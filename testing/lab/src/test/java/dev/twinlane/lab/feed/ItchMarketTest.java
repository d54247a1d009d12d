package dev.twinlane.lab.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.twinlane.api.TickKind;
import dev.twinlane.feed.book.Books;
import dev.twinlane.feed.book.ItchDecoder;
import dev.twinlane.feed.book.ItchWriter;
import dev.twinlane.feed.book.TickSink;
import dev.twinlane.feed.mold.MoldPacket;
import dev.twinlane.lab.faults.Timeline;
import dev.twinlane.market.FileOptions;
import dev.twinlane.market.Market;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.wire.Ticks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads the lab's packets with a handler's books, and compares their ticks with the market's. */
class ItchMarketTest {
  private static final long DAY_NS = 20_000_000_000L;

  private record Tick(long timeNs, long word, long size) {}

  @ParameterizedTest
  @CsvSource({"1, 0, 0", "1, 1000000, 0", "3, 100000, 0.8"})
  void deepOrdersRestBehindTheMarketsQuotes(int feeds, int orders, double deepRatio) {
    Market market = Market.load(MarketConfig.steady(8000, 10_000), 1, DAY_NS);
    BookPlan plan = new BookPlan(market, DAY_NS, orders);
    long atOpen = 0;
    long atClose = 0;
    long messages = 0;
    for (int feed = 0; feed < feeds; feed++) {
      BitSet own = new BitSet();
      for (int symbol = feed; symbol < market.symbolCount(); symbol += feeds) {
        own.set(symbol);
      }
      Reader reader = new Reader(market, plan, own, deepRatio);
      atOpen += reader.books.liveOrders();
      messages += reader.play();
      atClose += reader.books.liveOrders();

      assertThat(reader.ticks.equals(changes(market, own))).isTrue();
    }

    assertThat(atOpen).isEqualTo(orders);
    assertThat(atClose).isBetween((long) orders, orders == 0 ? 16_000L : orders);
    double deep = 1 - (double) market.ticksBefore(DAY_NS) / (double) messages;
    // Orders that a quote's move would reach must make way, whatever the share.
    assertThat(deep).isCloseTo(deepRatio, within(orders > 0 && deepRatio == 0 ? 0.5 : 0.01));
  }

  @Test
  void quotesMayJumpVanishAndLieAtTheLowestPrice(@TempDir Path directory) throws IOException {
    StringBuilder rows = new StringBuilder("time,symbol,bid,bid_size,ask,ask_size\n");
    Random random = new Random(1);
    List<String> bids = List.of("0.0001", "0.0002", "0.99", "1.01", "50", "429496");
    for (int row = 0; row < 2000; row++) {
      rows.append(
          "2026-01-05T15:00:%02d.%02d0Z,AAA,%s,%d,429496.72,%d\n"
              .formatted(
                  row / 100,
                  row % 100,
                  bids.get(random.nextInt(6)),
                  random.nextInt(4),
                  1 + random.nextInt(4)));
    }
    Path file = Files.writeString(directory.resolve("quotes.csv"), rows);
    Market market = Market.load(MarketConfig.recorded(file, 1, FileOptions.NONE), 1, DAY_NS);
    BitSet own = BitSet.valueOf(new long[] {1});

    Reader reader = new Reader(market, new BookPlan(market, DAY_NS, 100), own, 0.9);
    reader.play();

    assertThat(reader.ticks).hasSizeGreaterThan(2000).isEqualTo(changes(market, own));
  }

  @Test
  void aSnapshotHasTheOrdersThatTheMessagesHaveLeft() {
    Market market = Market.load(MarketConfig.steady(50, 1000), 1, DAY_NS);
    BitSet own = new BitSet();
    own.set(0, 50);
    Reader reader = new Reader(market, new BookPlan(market, DAY_NS, 5000), own, 0.5);
    reader.play();

    GlimpseServer.Snapshot snapshot = reader.feed.snapshot();
    Books books = new Books(reader);
    ItchDecoder decoder = new ItchDecoder(books, false, timeNs -> 0);
    ItchWriter writer = new ItchWriter();
    while (snapshot.orders().writeNext(writer)) {
      writer.drainTo((from, offset, length) -> decoder.decode(from, offset + 2, length - 2));
    }

    assertThat(snapshot.nextMessage()).isEqualTo(reader.next);
    assertThat(books.liveOrders()).isEqualTo(5000);
    assertThat(quotesOf(books)).isEqualTo(quotesOf(reader.books));
  }

  private static Set<List<Object>> quotesOf(Books books) {
    Set<List<Object>> quotes = new HashSet<>();
    books.forEachQuote(
        (symbol, kind, price, size) -> quotes.add(List.of(symbol, kind, price, size)));
    return quotes;
  }

  /** Returns the trades of some symbols, and the quotes that differ from the one before. */
  private static List<Tick> changes(Market market, BitSet own) {
    List<Tick> changes = new ArrayList<>();
    Map<Integer, Tick> last = new HashMap<>();
    for (long number = 0; number < market.ticksBefore(DAY_NS); number++) {
      long timeNs = market.timeNs(number);
      Tick tick = new Tick(timeNs, market.firstWord(number, timeNs), market.size(number));
      Tick former =
          Ticks.kind(tick.word) == TickKind.TRADE
              ? null
              : last.put(BookPlan.sideOf(tick.word), tick);
      if (own.get(Ticks.symbol(tick.word))
          && (former == null || former.word != tick.word || former.size != tick.size)) {
        changes.add(tick);
      }
    }
    return changes;
  }

  private static final class Reader implements TickSink {
    final List<Tick> ticks = new ArrayList<>();
    final Books books = new Books(this);
    private final ItchDecoder decoder = new ItchDecoder(books, false, timeNs -> timeNs);
    private final Map<String, Integer> numbers = new HashMap<>();
    private final PacketRing ring = new PacketRing(1 << 20);
    private final ItchMarket feed;
    private long packet;
    private long next = 1;

    Reader(Market market, BookPlan plan, BitSet own, double deepRatio) {
      market.symbols().forEach(name -> numbers.put(name, numbers.size()));
      feed = new ItchMarket(market, plan, own, deepRatio, 1, ring);
      for (boolean more = true; more; read()) {
        more = feed.fillBooks(0, 0);
      }
      ticks.clear();
    }

    /** Returns how many messages the day had. */
    long play() {
      long first = next;
      for (boolean more = true; more; read()) {
        more = feed.tell(DAY_NS, 0, new Timeline(0));
      }
      return next - first;
    }

    private void read() {
      for (; packet < ring.count(); packet++) {
        ByteBuffer copy = ByteBuffer.allocate(1400).put(ring.show(packet, ring.view())).flip();
        assertThat(copy.getLong(MoldPacket.NUMBER_AT)).isEqualTo(next);
        for (int at = MoldPacket.HEADER_BYTES; at < copy.limit(); at += 2 + copy.getChar(at)) {
          decoder.decode(copy.array(), at + 2, copy.getChar(at));
          next++;
        }
      }
    }

    @Override
    public int number(String symbol) {
      return numbers.getOrDefault(symbol, UNLISTED);
    }

    @Override
    public void onTick(long timeNs, int symbol, TickKind kind, long price, double size) {
      ticks.add(new Tick(timeNs, Ticks.firstWord(kind, symbol, price), (long) size));
    }
  }
}
