package dev.twinlane.fixvenue;

import dev.twinlane.api.TickKind;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Ticks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import quickfix.FieldMap;
import quickfix.FieldNotFound;
import quickfix.Group;
import quickfix.Message;
import quickfix.Session;
import quickfix.field.MDEntryPx;
import quickfix.field.MDEntrySize;
import quickfix.field.MDEntryType;
import quickfix.field.MDReqID;
import quickfix.field.MDReqRejReason;
import quickfix.field.MDUpdateAction;
import quickfix.field.NoMDEntries;
import quickfix.field.NoRelatedSym;
import quickfix.field.SubscriptionRequestType;
import quickfix.field.Symbol;
import quickfix.field.Text;
import quickfix.fix44.MarketDataRequestReject;
import quickfix.fix44.MarketDataSnapshotFullRefresh;

/** Serves the top of each book and the trades: a snapshot, and then incremental refreshes. */
final class Quotes {
  private static final List<TickKind> SIDES = List.of(TickKind.BID, TickKind.ASK);

  private final List<String> names;
  private final List<Pricing> pricings;
  private final Map<String, Integer> numbers;

  // By symbol, the bid and then the offer.
  private final long[] prices;
  private final long[] sizes;

  private final Map<Session, Subscriber> subscribers = new HashMap<>();

  private static final class Subscriber {
    final boolean[] wants;
    final Refresh refresh = new Refresh();

    Subscriber(int symbols) {
      wants = new boolean[symbols];
    }
  }

  Quotes(List<String> names, Map<String, Integer> numbers, Function<String, Pricing> byName) {
    pricings = names.stream().map(byName).toList();
    this.names = names;
    this.numbers = numbers;
    prices = new long[2 * names.size()];
    sizes = new long[2 * names.size()];
  }

  void onRequest(Session session, Message request) throws FieldNotFound {
    String id = request.getString(MDReqID.FIELD);
    char type = request.getChar(SubscriptionRequestType.FIELD);
    for (Group related : request.getGroups(NoRelatedSym.FIELD)) {
      String name = related.getString(Symbol.FIELD);
      Integer symbol = numbers.get(name);
      if (symbol == null) {
        Message reject = new MarketDataRequestReject(new MDReqID(id));
        reject.setChar(MDReqRejReason.FIELD, MDReqRejReason.UNKNOWN_SYMBOL);
        reject.setString(Text.FIELD, name + " is not listed here");
        session.send(reject);
        continue;
      }
      if (type != SubscriptionRequestType.SNAPSHOT) {
        subscribers.computeIfAbsent(session, any -> new Subscriber(names.size())).wants[symbol] =
            type == SubscriptionRequestType.SNAPSHOT_UPDATES;
      }
      if (type != SubscriptionRequestType.DISABLE_PREVIOUS_SNAPSHOT_UPDATE_REQUEST) {
        session.send(snapshot(id, symbol));
      }
    }
  }

  void forget(Session session) {
    subscribers.remove(session);
  }

  /** Adds a tick to the refreshes that {@link #flush} sends. */
  void onTick(long timeNs, long firstWord, long size) {
    TickKind kind = Ticks.kind(firstWord);
    int symbol = Ticks.symbol(firstWord);
    char action = MDUpdateAction.NEW;
    if (kind != TickKind.TRADE) {
      int slot = slot(symbol, kind);
      if (size == 0) {
        action = MDUpdateAction.DELETE;
      } else if (sizes[slot] > 0) {
        action = MDUpdateAction.CHANGE;
      }
      prices[slot] = Ticks.price(firstWord);
      sizes[slot] = size;
    }
    if (subscribers.isEmpty()) {
      return;
    }
    for (Subscriber subscriber : subscribers.values()) {
      if (subscriber.wants[symbol]) {
        subscriber.refresh.add(
            action,
            names.get(symbol),
            pricings.get(symbol),
            typeOf(kind),
            Ticks.price(firstWord),
            size,
            timeNs);
      }
    }
  }

  void flush() {
    // A failed send can end its session, and so its subscription, at once.
    Map.copyOf(subscribers)
        .forEach(
            (session, subscriber) -> {
              if (!subscriber.refresh.isEmpty()) {
                session.send(subscriber.refresh.take());
              }
            });
  }

  private Message snapshot(String requestId, int symbol) {
    Message snapshot = new MarketDataSnapshotFullRefresh();
    snapshot.setString(MDReqID.FIELD, requestId);
    snapshot.setString(Symbol.FIELD, names.get(symbol));
    snapshot.setInt(NoMDEntries.FIELD, 0);
    for (TickKind side : SIDES) {
      int slot = slot(symbol, side);
      if (sizes[slot] > 0) {
        Group entry = new MarketDataSnapshotFullRefresh.NoMDEntries();
        describe(entry, side, Wire.price(prices[slot], pricings.get(symbol)), sizes[slot]);
        snapshot.addGroupRef(entry);
      }
    }
    return snapshot;
  }

  private static int slot(int symbol, TickKind side) {
    return 2 * symbol + SIDES.indexOf(side);
  }

  private static char typeOf(TickKind kind) {
    return switch (kind) {
      case BID -> MDEntryType.BID;
      case ASK -> MDEntryType.OFFER;
      case TRADE -> MDEntryType.TRADE;
    };
  }

  private static void describe(FieldMap entry, TickKind kind, String price, long size) {
    entry.setChar(MDEntryType.FIELD, typeOf(kind));
    if (size > 0) {
      entry.setString(MDEntryPx.FIELD, price);
      entry.setString(MDEntrySize.FIELD, Long.toString(size));
    }
  }
}
