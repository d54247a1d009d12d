package dev.twinlane.adapter.example;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.twinlane.adapter.FeedAdapter;
import dev.twinlane.adapter.FeedDecoder;
import dev.twinlane.adapter.FeedOutput;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A made-up vendor's feed, in numbered lines of text. It is built in as {@code example-feed}.
 *
 * <pre>
 * 17 B AAA 99.95 300 1798000000123456789   message 17: a bid. A is an ask, and T a trade
 * 18 H 1798000001000000000                 a heartbeat: the next message will be 18
 * </pre>
 *
 * With the option {@code user}, it asks for the present quotes and all that follows, by the line
 * {@code SUBSCRIBE user AAA BBB}. It is written to be read. A feed of millions of messages a second
 * would make no strings.
 */
public final class ExampleFeed implements FeedAdapter {
  @Override
  public String name() {
    return "example-feed";
  }

  @Override
  public FeedDecoder decoder(Map<String, String> options, List<String> tickers) {
    if (!Set.of("user").containsAll(options.keySet())) {
      throw new IllegalArgumentException("example-feed has only the option user");
    }
    String user = options.get("user");
    return new Lines(
        user == null ? "" : "SUBSCRIBE " + user + " " + String.join(" ", tickers) + "\n");
  }

  private record Lines(String subscription) implements FeedDecoder {
    @Override
    public void onConnect(FeedOutput out) {
      subscribe(out);
    }

    @Override
    public void onGap(FeedOutput out) {
      subscribe(out);
    }

    private void subscribe(FeedOutput out) {
      if (!subscription.isEmpty()) {
        out.send(subscription.getBytes(US_ASCII));
      }
    }

    @Override
    public void decode(ByteBuffer bytes, FeedOutput out) {
      for (int end = bytes.position(); end < bytes.limit(); end++) {
        if (bytes.get(end) == '\n') {
          byte[] line = new byte[end + 1 - bytes.position()];
          bytes.get(line);
          read(new String(line, US_ASCII).strip().split(" ", -1), out);
        }
      }
    }

    private static void read(String[] fields, FeedOutput out) {
      long number = Long.parseLong(fields[0]);
      long timeNs = Long.parseLong(fields[fields.length - 1]);
      if (fields[1].equals("H")) {
        out.heartbeat(timeNs, number);
      } else if (out.message(number)) {
        int symbol = out.symbol(fields[2]);
        long price = out.price(symbol, fields[3]);
        long size = Long.parseLong(fields[4]);
        switch (fields[1]) {
          case "B" -> out.bid(timeNs, symbol, price, size);
          case "A" -> out.ask(timeNs, symbol, price, size);
          case "T" -> out.trade(timeNs, symbol, price, size);
          default -> throw new IllegalArgumentException("no message has the type " + fields[1]);
        }
      }
    }
  }
}
