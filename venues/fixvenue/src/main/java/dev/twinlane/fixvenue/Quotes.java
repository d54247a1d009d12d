package dev.twinlane.fixvenue;

import dev.twinlane.api.TickKind;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Ticks;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.agrona.DirectBuffer;

/** Serves the top of each book and the trades: a snapshot, and then incremental refreshes. */
final class Quotes {
  private static final List<TickKind> SIDES = List.of(TickKind.BID, TickKind.ASK);

  private static final char SNAPSHOT = '0';
  private static final char SUBSCRIBE = '1';
  private static final char UNSUBSCRIBE = '2';
  private static final char NEW = '0';
  private static final char CHANGE = '1';
  private static final char DELETE = '2';
  private static final char UNKNOWN_SYMBOL = '0';

  private final List<String> names;
  private final List<Pricing> pricings;
  private final Map<String, Integer> numbers;

  // By symbol, the bid and then the offer.
  private final long[] prices;
  private final long[] sizes;

  private final BiConsumer<String, Outbound> sender;
  private final Outbound message = new Outbound();

  /** A failed send can end its session, and so its subscription, during a walk over these. */
  private final Map<String, Subscriber> subscribers = new ConcurrentHashMap<>();

  private static final class Subscriber {
    final boolean[] wants;
    final Outbound entries = new Outbound();
    int count;

    Subscriber(int symbols) {
      wants = new boolean[symbols];
    }
  }

  Quotes(
      List<String> names,
      Map<String, Integer> numbers,
      Function<String, Pricing> byName,
      BiConsumer<String, Outbound> sender) {
    pricings = names.stream().map(byName).toList();
    this.names = names;
    this.numbers = numbers;
    this.sender = sender;
    prices = new long[2 * names.size()];
    sizes = new long[2 * names.size()];
  }

  void onRequest(String login, Inbound request) {
    String id = request.text(Tag.MD_REQ_ID);
    char type = request.letter(Tag.SUBSCRIPTION_REQUEST_TYPE);
    for (String name : request.texts(Tag.SYMBOL)) {
      Integer symbol = numbers.get(name);
      if (symbol == null) {
        message.begin(Type.DATA_REJECT).add(Tag.MD_REQ_ID, id);
        message.add(Tag.MD_REQ_REJ_REASON, UNKNOWN_SYMBOL);
        sender.accept(login, message.add(Tag.TEXT, name + " is not listed here"));
        continue;
      }
      if (type != SNAPSHOT) {
        subscribers.computeIfAbsent(login, any -> new Subscriber(names.size())).wants[symbol] =
            type == SUBSCRIBE;
      }
      if (type != UNSUBSCRIBE) {
        sender.accept(login, snapshot(id, symbol));
      }
    }
  }

  void forget(String login) {
    subscribers.remove(login);
  }

  boolean hasSubscribers() {
    return !subscribers.isEmpty();
  }

  /** Sends each subscriber its part of a run, in one refresh. */
  void onTicks(DirectBuffer run) {
    for (int i = 0; i < Ticks.count(run.capacity()); i++) {
      long second = run.getLong(Ticks.at(0, i) + Long.BYTES);
      onTick(
          Ticks.baseTimeNs(run, 0) + Ticks.timeOffsetNs(second),
          run.getLong(Ticks.at(0, i)),
          Ticks.size(second));
    }
    flush();
  }

  private void onTick(long timeNs, long firstWord, long size) {
    TickKind kind = Ticks.kind(firstWord);
    int symbol = Ticks.symbol(firstWord);
    char action = NEW;
    if (kind != TickKind.TRADE) {
      int slot = slot(symbol, kind);
      if (size == 0) {
        action = DELETE;
      } else if (sizes[slot] > 0) {
        action = CHANGE;
      }
      prices[slot] = Ticks.price(firstWord);
      sizes[slot] = size;
    }
    if (subscribers.isEmpty()) {
      return;
    }
    for (Subscriber subscriber : subscribers.values()) {
      if (subscriber.wants[symbol]) {
        subscriber.count++;
        Outbound entry = subscriber.entries.add(Tag.MD_UPDATE_ACTION, action);
        entry.add(Tag.MD_ENTRY_TYPE, typeOf(kind)).add(Tag.SYMBOL, names.get(symbol));
        if (size > 0) {
          describe(entry, symbol, Ticks.price(firstWord), size);
        }
        entry.addTime(Tag.MD_ENTRY_TIME, timeNs);
      }
    }
  }

  private void flush() {
    subscribers.forEach(
        (login, subscriber) -> {
          if (subscriber.count > 0) {
            message.begin(Type.REFRESH).add(Tag.NO_MD_ENTRIES, subscriber.count);
            message.addAll(subscriber.entries);
            subscriber.count = 0;
            subscriber.entries.begin(Type.REFRESH);
            sender.accept(login, message);
          }
        });
  }

  private Outbound snapshot(String requestId, int symbol) {
    List<TickKind> quoted = SIDES.stream().filter(side -> sizes[slot(symbol, side)] > 0).toList();
    message.begin(Type.SNAPSHOT).add(Tag.SYMBOL, names.get(symbol)).add(Tag.MD_REQ_ID, requestId);
    message.add(Tag.NO_MD_ENTRIES, quoted.size());
    for (TickKind side : quoted) {
      int slot = slot(symbol, side);
      describe(message.add(Tag.MD_ENTRY_TYPE, typeOf(side)), symbol, prices[slot], sizes[slot]);
    }
    return message;
  }

  private void describe(Outbound entry, int symbol, long price, long size) {
    entry.addPrice(Tag.MD_ENTRY_PX, price, pricings.get(symbol)).add(Tag.MD_ENTRY_SIZE, size);
  }

  private static int slot(int symbol, TickKind side) {
    return 2 * symbol + (side == TickKind.BID ? 0 : 1);
  }

  private static char typeOf(TickKind kind) {
    return switch (kind) {
      case BID -> '0';
      case ASK -> '1';
      case TRADE -> '2';
    };
  }
}
