package dev.twinlane.fixvenue;

import dev.twinlane.market.Market;
import dev.twinlane.server.Json;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Pricing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import quickfix.ConfigError;
import quickfix.DataDictionary;
import quickfix.FieldNotFound;
import quickfix.IncorrectDataFormat;
import quickfix.IncorrectTagValue;
import quickfix.InvalidMessage;
import quickfix.Message;

/**
 * Runs orders and ticks past a throwaway book to have the code compiled. A cold venue takes
 * milliseconds for each order, and its record would blame the sender for the wait.
 */
final class WarmUp {
  private static final int ROUNDS = 1500;
  private static final int TICKS_A_ROUND = 50;
  private static final String ORDER =
      ("8=FIX.4.4|9=0|35=D|34=2|49=US|52=20270101-00:00:00.000|56=VENUE|11=a|21=1|55=A|54=1"
              + "|60=20270101-00:00:00.000|38=100|40=2|44=1.5|59=3|10=000|")
          .replace('|', '\u0001');

  private WarmUp() {}

  static void run(VenueConfig config, Map<String, Integer> symbols, Market market)
      throws IOException {
    List<VenueEvent> outcomes = new ArrayList<>();
    OrderEntry orders =
        new OrderEntry(
            config,
            symbols,
            name -> Pricing.USUAL,
            0,
            new EndedOrders(),
            (kind, login, request, order, trade, reason) -> {
              outcomes.add(new VenueEvent(1, 0, kind, login, "", request, order, trade, reason, 0));
              return outcomes.get(outcomes.size() - 1);
            });
    Refresh refresh = new Refresh();
    String text = ORDER.replace("55=A", "55=" + config.symbols().get(0));
    try {
      DataDictionary dictionary = new DataDictionary("FIX44.xml");
      for (int round = 0; round < ROUNDS; round++) {
        Message order = new Message(text, dictionary, false);
        dictionary.validate(order);
        orders.onRequest(config.logins().get(0), Order.Kind.NEW, order);

        if (market.timeNs(round) < Market.NEVER_NS) {
          long firstWord = market.firstWord(round, market.timeNs(round));
          orders.matcher().onTick(Wire.nowNs(), firstWord, market.size(round));
          for (int i = 0; i < TICKS_A_ROUND; i++) {
            refresh.add(
                '0',
                config.symbols().get(0),
                Pricing.USUAL,
                '0',
                round,
                market.size(round),
                Wire.nowNs());
          }
        }
        var unused = refresh.take().toString();
        for (VenueEvent outcome : outcomes) {
          Json.compact(outcome);
          unused = new Replies(name -> Pricing.USUAL).to(outcome).toString();
        }
        outcomes.clear();
      }
    } catch (ConfigError
        | InvalidMessage
        | FieldNotFound
        | IncorrectTagValue
        | IncorrectDataFormat e) {
      throw new IllegalStateException("the venue refuses its own example of an order", e);
    }
  }
}
