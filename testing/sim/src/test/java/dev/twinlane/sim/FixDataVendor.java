package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;

import dev.twinlane.api.TickKind;
import dev.twinlane.fakes.FakeStreams;
import dev.twinlane.fakes.World;
import dev.twinlane.fakes.fix.FakeFixMessage;
import dev.twinlane.gateway.fix.FixValues;
import dev.twinlane.gateway.session.FixDataHandler;
import dev.twinlane.io.Agent;
import dev.twinlane.io.ByteStream;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.NamedFeed;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Publishes a {@link TrueFeed} as a venue's FIX market data. A new Logon ends the last session. */
final class FixDataVendor implements Agent, ByteStream.Handler {
  static final int PORT = 9001;

  /** It must be the first feed, and has the first venue's symbols. */
  static final FeedsCluster.Kind KIND =
      new FeedsCluster.Kind() {
        @Override
        public NamedFeed.Kind kind() {
          return NamedFeed.Kind.FIX;
        }

        @Override
        public void startSource(World world, TrueFeed feed, int number) {
          world.start(
              Names.endpoint(FeedsCluster.SOURCES, number), env -> new FixDataVendor(env, feed));
        }

        @Override
        public Agent handler(Environment env, FeedsCluster cluster, Site site, int number) {
          return new FixDataHandler(env, cluster.topology, site, number, cluster.venues);
        }
      };

  private static final Pattern MESSAGE = Pattern.compile("8=FIX.*?\\|10=\\d{3}\\|");
  private static final long TURN_NS = 2 * MILLISECOND_NS;

  private final Environment environment;
  private final TrueFeed feed;
  private final ByteArrayOutputStream unsent = new ByteArrayOutputStream();
  private final Map<String, String> requests = new HashMap<>();
  private final Map<ByteStream, String> unread = new HashMap<>();
  private @Nullable ByteStream session;
  private String login = "";
  private long number;
  private long turnAtNs;

  private FixDataVendor(Environment environment, TrueFeed feed) {
    this.environment = environment;
    this.feed = feed;
    FakeStreams.listen(environment, PORT, this);
  }

  @Override
  public long poll(long nowNs) {
    if (nowNs >= turnAtNs) {
      turnAtNs = nowNs + TURN_NS;
      TrueFeed.Event event = feed.busy ? feed.next() : null;
      if (event != null && isSubscribed() && event.kind() == TickKind.TRADE) {
        String ticker = TrueFeed.ticker(event.symbol());
        write(
            "X",
            "262=" + requests.get(ticker) + "|268=1|279=0|269=2|55=" + ticker + "|" + terms(event));
      } else if (event != null && isSubscribed()) {
        writeQuotes(event.symbol());
      }
    }
    if (feed.heard && session != null && unsent.size() > 0) {
      session.write(new UnsafeBuffer(unsent.toByteArray()), 0, unsent.size());
      unsent.reset();
    }
    return turnAtNs;
  }

  private boolean isSubscribed() {
    return requests.size() == feed.symbols.length;
  }

  private void writeQuotes(int symbol) {
    List<String> sides = new ArrayList<>();
    for (TickKind side : List.of(TickKind.BID, TickKind.ASK)) {
      int serial = feed.quoteAfter(feed.events.size(), symbol, side);
      if (serial > 0) {
        sides.add("269=" + side.ordinal() + "|" + terms(feed.events.get(serial - 1)));
      }
    }
    String ticker = TrueFeed.ticker(symbol);
    write(
        "W",
        "262="
            + requests.get(ticker)
            + "|55="
            + ticker
            + "|268="
            + sides.size()
            + "|"
            + String.join("", sides));
  }

  private static String terms(TrueFeed.Event event) {
    return "270=" + BigDecimal.valueOf(event.price(), 4) + "|271=" + event.serial() + "|";
  }

  private void write(String type, String body) {
    String time = FixValues.timestampText(environment.wallClockNs());
    String head = "35=" + type + "|49=VENUE|56=" + login + "|34=" + ++number + "|52=" + time + "|";
    unsent.writeBytes(new FakeFixMessage(head + body).toBytes());
  }

  @Override
  public void onOpen(ByteStream stream) {}

  @Override
  public void onBytes(ByteStream stream, DirectBuffer buffer, int offset, int length) {
    String text =
        unread.getOrDefault(stream, "")
            + buffer.getStringWithoutLengthAscii(offset, length).replace('\u0001', '|');
    int end = 0;
    for (Matcher message = MESSAGE.matcher(text); message.find(); end = message.end()) {
      take(stream, new FakeFixMessage(message.group()));
    }
    unread.put(stream, text.substring(end));
  }

  private void take(ByteStream stream, FakeFixMessage message) {
    if (message.type().equals("A")) {
      if (session != null) {
        session.close();
      }
      session = stream;
      login = message.get(49);
      number = 0;
      requests.clear();
      unsent.reset();
      write("A", "98=0|108=1|141=Y|");
    } else if (stream.equals(session) && message.type().equals("1")) {
      write("0", "112=" + message.get(112) + "|");
    } else if (stream.equals(session) && message.type().equals("V")) {
      requests.put(message.get(55), message.get(262));
      if (isSubscribed()) {
        IntStream.of(feed.symbols).forEach(this::writeQuotes);
      }
    }
  }

  @Override
  public void onClose(ByteStream stream, String reason) {
    if (stream.equals(session)) {
      session = null;
      requests.clear();
    }
  }
}
