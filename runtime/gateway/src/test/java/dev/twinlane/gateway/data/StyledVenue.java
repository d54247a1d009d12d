package dev.twinlane.gateway.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.paritytrading.philadelphia.FIXMessage;
import dev.twinlane.api.TickKind;
import dev.twinlane.gateway.fix.FixVersion;
import dev.twinlane.wire.Instrument;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Keeps plain books, describes each in a style of FIX, and notes what was true and what was heard.
 */
final class StyledVenue {
  static final List<TickKind> SIDES = List.of(TickKind.BID, TickKind.ASK);
  private static final Pattern REQUEST = Pattern.compile("262=(\\S+) 263=(.) .* 55=S(\\d)");

  enum Style {
    SNAPSHOTS(99),
    TOP_BY_NEW(1),
    TOP_BY_NEW_ID(1),
    TOP_BY_CHANGE(1),
    TOP_AT_POSITION_ONE(1),
    BY_PRICE(99),
    BY_PRICE_AT_ONE_EXCHANGE(99),
    BY_ID(99),
    BY_POSITION(99),
    BY_POSITION_TO_A_DEPTH_OF_TWO(2),
    BY_POSITION_AND_ID_TO_A_DEPTH_OF_THREE(3);

    private final int depth;

    Style(int depth) {
      this.depth = depth;
    }

    boolean letsLevelsFallOff() {
      return depth == 2 || depth == 3;
    }
  }

  record Tick(int symbol, TickKind kind, long price, long size) {}

  /** Ticks in their order, without the quotes that change nothing. */
  static final class Ticks {
    final List<Tick> all = new ArrayList<>();
    final Map<Tick, Tick> last = new HashMap<>();

    void add(int symbol, TickKind kind, long price, long size) {
      Tick empty = new Tick(symbol, kind, 0, 0);
      Tick tick = new Tick(symbol, kind, price, size);
      if (kind == TickKind.TRADE || !last.getOrDefault(empty, empty).equals(tick)) {
        all.add(tick);
        last.put(empty, tick);
      }
    }
  }

  final Ticks truth = new Ticks();
  final Ticks heard = new Ticks();
  final List<String> said = new ArrayList<>();
  int questions;

  /** Changes the messages on their way. */
  UnaryOperator<List<String>> line = UnaryOperator.identity();

  Consumer<String> onAlarm =
      alarm -> {
        throw new AssertionError(alarm);
      };

  private final List<Style> styles;
  private final FixMarketData data;
  private final Map<List<Object>, NavigableMap<Long, Long>> books = new HashMap<>();
  private final Map<Integer, String> lastTrades = new HashMap<>();
  private final ArrayDeque<Matcher> requests = new ArrayDeque<>();
  private final MarketData.TickSink hearer =
      (timeNs, kind, of, price, size) -> heard.add(of, kind, price / 10_000, size);
  private int serial;
  private long nowNs;

  /** It has one symbol for each style. */
  StyledVenue(List<Style> styles) {
    this.styles = styles;
    data =
        new FixMarketData(
            IntStream.range(0, styles.size()).mapToObj(i -> Instrument.named("S" + i)).toList(),
            alarm -> onAlarm.accept(alarm));
  }

  /** Returns the sizes by price, the best first. */
  NavigableMap<Long, Long> book(int symbol, TickKind side) {
    Comparator<Long> order =
        side == TickKind.BID ? Comparator.reverseOrder() : Comparator.naturalOrder();
    return books.computeIfAbsent(List.of(symbol, side), any -> new TreeMap<>(order));
  }

  void answerRequests() {
    for (takeRequests(); !requests.isEmpty(); takeRequests()) {
      Matcher request = requests.remove();
      questions += request.group(2).equals("0") ? 1 : 0;
      snapshot(Integer.parseInt(request.group(3)), request.group(1));
    }
  }

  /** Lets so much time pass that no tick waits for a snapshot any longer. */
  void outlastPatience() {
    data.onTime(nowNs += 100_000_000, 0, hearer);
  }

  private void takeRequests() {
    data.requests()
        .forEachRemaining(
            one -> {
              String text =
                  new String(one.frame(FixVersion.FIX_4_4, "US", "VENUE", 1, 0), US_ASCII);
              Matcher request = REQUEST.matcher(text.replace('\1', ' '));
              if (request.find()) {
                requests.add(request);
              }
            });
  }

  void trade(int symbol, long price, long size) {
    truth.add(symbol, TickKind.TRADE, price, size);
    String entry = "269=2 278=T%d 270=%d 271=%d".formatted(++serial, price, size);
    lastTrades.put(symbol, entry);
    if (styles.get(symbol) == Style.SNAPSHOTS) {
      snapshot(symbol);
    } else {
      send("X", symbol, "MD" + symbol, List.of("279=0 " + entry));
    }
  }

  /** A size of 0 takes the level away. */
  void set(int symbol, TickKind side, long price, long size) {
    NavigableMap<Long, Long> book = book(symbol, side);
    Style style = styles.get(symbol);
    Long before = size == 0 ? book.remove(price) : book.put(price, size);
    noteBest(symbol, side);
    List<String> entries = new ArrayList<>();
    if (style == Style.SNAPSHOTS) {
      snapshot(symbol);
      return;
    } else if (book.headMap(price).size() >= style.depth) {
      return;
    } else if (style.depth == 1 && !book.isEmpty()) {
      String action = style == Style.TOP_BY_CHANGE ? "279=1 " : "279=0 ";
      entries.add(action + entry(symbol, side, book.firstKey()));
    } else {
      entries.add(
          "279=" + (size == 0 ? 2 : before == null ? 0 : 1) + " " + entry(symbol, side, price));
      book.keySet().stream()
          .skip(style.depth - 1L)
          .limit(size == 0 ? 1 : 0)
          .forEach(refill -> entries.add("279=0 " + entry(symbol, side, refill)));
    }
    send("X", symbol, "MD" + symbol, entries);
  }

  void snapshot(int symbol) {
    snapshot(symbol, "MD" + symbol);
  }

  private void snapshot(int symbol, String request) {
    List<String> entries = new ArrayList<>();
    for (TickKind side : SIDES) {
      noteBest(symbol, side);
      book(symbol, side).keySet().stream()
          .limit(styles.get(symbol).depth)
          .forEach(price -> entries.add(entry(symbol, side, price)));
    }
    if (lastTrades.containsKey(symbol)) {
      entries.add(lastTrades.get(symbol));
    }
    send("W", symbol, request, entries);
  }

  private void noteBest(int symbol, TickKind side) {
    Map.Entry<Long, Long> best = book(symbol, side).firstEntry();
    truth.add(symbol, side, best == null ? 0 : best.getKey(), best == null ? 0 : best.getValue());
  }

  private String entry(int symbol, TickKind side, long price) {
    NavigableMap<Long, Long> book = book(symbol, side);
    String id = " 278=E" + symbol + side + price;
    String position = " 290=" + (book.headMap(price).size() + 1);
    String terms = " 270=" + price + " 271=" + book.getOrDefault(price, 0L);
    String termsIfLive = book.containsKey(price) ? terms : "";
    return "269="
        + SIDES.indexOf(side)
        + switch (styles.get(symbol)) {
          case TOP_BY_NEW_ID -> book.isEmpty() ? "" : " 278=E" + ++serial + terms;
          case BY_PRICE_AT_ONE_EXCHANGE -> " 275=XNAS" + terms;
          case BY_ID -> id + termsIfLive;
          case TOP_AT_POSITION_ONE, BY_POSITION, BY_POSITION_TO_A_DEPTH_OF_TWO ->
              position + termsIfLive;
          case BY_POSITION_AND_ID_TO_A_DEPTH_OF_THREE -> id + position + termsIfLive;
          default -> terms;
        };
  }

  private void send(String type, int symbol, String request, List<String> entries) {
    String sent =
        "35=%s 52=20270108-00:00:00.500 262=%s 55=S%d 268=%d %s"
            .formatted(type, request, symbol, entries.size(), String.join(" ", entries));
    for (String text : line.apply(List.of(sent))) {
      said.add(text);
      List<String> fields = List.of(text.split(" "));
      FIXMessage message = new FIXMessage(fields.size(), 32);
      for (String field : fields) {
        String[] parts = field.split("=", 2);
        message.addField(Integer.parseInt(parts[0])).setString(parts[1]);
      }
      data.decode(message, hearer);
    }
  }
}
