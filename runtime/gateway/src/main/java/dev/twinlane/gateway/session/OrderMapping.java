package dev.twinlane.gateway.session;

import dev.twinlane.adapter.FixDialect;
import dev.twinlane.adapter.FixField;
import dev.twinlane.adapter.FixRequest;
import dev.twinlane.api.Side;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.OrderSettings;
import dev.twinlane.gateway.OrderSettings.Profile;
import dev.twinlane.gateway.fix.FixValues;
import dev.twinlane.gateway.fix.FixWriter;
import dev.twinlane.gateway.fix.MsgTypes;
import dev.twinlane.gateway.fix.Tags;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Order;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.agrona.collections.Int2ObjectHashMap;

/** Words requests in standard FIX 4.4, adds what is configured, and lets the dialect edit that. */
final class OrderMapping {
  /** What FIX calls a symbol that has no name. The venue then refuses the order. */
  private static final Instrument NO_SYMBOL = Instrument.named("[N/A]");

  private static final String POST_ONLY = "6";
  private static final String DAY = "0";

  private final Tickers tickers;
  private final OrderSettings settings;
  private final FixDialect dialect;

  /** By strategy, and by the number that its order names. */
  private final Map<String, Int2ObjectHashMap<List<Profile>>> profiles = new HashMap<>();

  OrderMapping(FixSettings venue, Tickers tickers, FixDialect dialect) {
    this.tickers = tickers;
    settings = venue.orders();
    this.dialect = dialect;
  }

  /** Throws {@link MalformedException} if the dialect fails. */
  FixWriter encode(Outgoing.Request request, long timeNs) {
    Order intent = request.intent();
    String type =
        switch (intent.kind) {
          case NEW -> MsgTypes.NEW_ORDER;
          case CANCEL -> MsgTypes.CANCEL;
          case REPLACE -> MsgTypes.REPLACE;
        };
    boolean bare = intent.kind == Order.Kind.REPLACE && settings.replacesWhatRests();
    FixRequest body =
        name(type, request.order())
            .add(Tags.TRANSACT_TIME, FixValues.timestampText(timeNs))
            .add(Tags.ORDER_QTY, Long.toString(bare ? intent.quantity : request.totalQuantity()));
    if (intent.kind != Order.Kind.CANCEL) {
      addTerms(body, intent, request.order().root());
    }
    return write(
        body,
        request.order(),
        request.id(),
        intent.kind == Order.Kind.NEW ? "" : request.order().acceptedId());
  }

  /** Likewise. */
  FixWriter encode(Outgoing.StatusRequest request) {
    return write(
        name(MsgTypes.ORDER_STATUS_REQUEST, request.order()), request.order(), request.id(), "");
  }

  private FixRequest name(String type, Outgoing.Subject order) {
    Order root = order.root();
    FixRequest body = new FixRequest(type, order.strategy(), root.profile);
    for (Profile profile : profilesOf(body.strategy(), body.profile())) {
      if (!profile.account().isEmpty()) {
        body.set(Tags.ACCOUNT, profile.account());
      }
    }
    if (!order.venueId().isEmpty()) {
      body.add(Tags.ORDER_ID, order.venueId());
    }
    return body.add(Tags.SYMBOL, instrumentOf(root).name())
        .add(Tags.SIDE, root.side == Side.BUY ? "1" : root.shortSale ? "5" : "2");
  }

  /** A replace repeats all that its order had, or the venue would drop it. */
  private void addTerms(FixRequest body, Order intent, Order root) {
    body.add(Tags.HANDL_INST, "1").add(Tags.ORD_TYPE, intent.isMarket() ? "1" : "2");
    if (!intent.isMarket()) {
      body.add(Tags.PRICE, FixValues.priceText(intent.price, instrumentOf(root).pricing()));
    }
    if (root.postOnly) {
      body.add(Tags.EXEC_INST, POST_ONLY);
    }
    String timeInForce =
        switch (root.auction) {
          case OPEN -> "2";
          case CLOSE -> "7";
          case NONE -> root.fillOrKill ? "4" : root.immediate ? "3" : DAY;
        };
    body.add(Tags.TIME_IN_FORCE, timeInForce);
    if (root.selfTradeGroup != 0 && settings.selfTradeTag() != 0) {
      body.add(settings.selfTradeTag(), settings.selfTradeId(root.selfTradeGroup));
    }
    for (Profile profile : profilesOf(body.strategy(), body.profile())) {
      profile.tags().forEach(field -> body.remove(field.tag()));
      profile.tags().forEach(field -> body.add(field.tag(), field.value()));
    }
    if (!timeInForce.equals(DAY) && !timeInForce.equals(body.text(Tags.TIME_IN_FORCE))) {
      body.set(Tags.TIME_IN_FORCE, timeInForce);
    }
    if (root.postOnly) {
      keepPostOnly(body);
    }
  }

  /** ExecInst is a list, so a configured value joins the order's own. */
  private static void keepPostOnly(FixRequest body) {
    String instructions =
        body.fields().stream()
            .filter(field -> field.tag() == Tags.EXEC_INST)
            .map(FixField::value)
            .collect(Collectors.joining(" "));
    if (!List.of(instructions.split(" ", -1)).contains(POST_ONLY)) {
      body.set(Tags.EXEC_INST, instructions + " " + POST_ONLY);
    }
  }

  /** Returns why this site cannot word a request, or empty. The other's settings may differ. */
  String refusal(Outgoing.Request request) {
    int number = request.order().root().profile;
    String strategy = request.order().strategy();
    return number == 0
            || request.intent().kind == Order.Kind.CANCEL
            || profilesOf(strategy, number).stream().anyMatch(profile -> profile.number() == number)
        ? ""
        : "the settings of the login's holder give " + strategy + " no profile " + number;
  }

  private Instrument instrumentOf(Order order) {
    return Objects.requireNonNullElse(tickers.instrument(order.symbol), NO_SYMBOL);
  }

  private List<Profile> profilesOf(String strategy, int number) {
    var byNumber = profiles.computeIfAbsent(strategy, any -> new Int2ObjectHashMap<>());
    List<Profile> found = byNumber.get(number);
    if (found == null) {
      found = settings.profilesOf(strategy, number);
      byNumber.put(number, found);
    }
    return found;
  }

  private FixWriter write(FixRequest body, Outgoing.Subject order, String id, String originalId) {
    try {
      dialect.encode(body);
    } catch (Throwable e) {
      throw new MalformedException("the dialect failed on " + id + ", which was not sent: " + e);
    }
    FixWriter out = MsgTypes.begin(body.type()).add(Tags.CL_ORD_ID, id);
    if (!originalId.isEmpty()) {
      out.add(Tags.ORIG_CL_ORD_ID, originalId);
    }
    for (FixField field : body.fields()) {
      // The settings or the symbol's name may have changed since the order was sent.
      String kept =
          switch (field.tag()) {
            case Tags.ACCOUNT -> order.account();
            case Tags.SYMBOL -> order.ticker();
            default -> "";
          };
      out.add(field.tag(), kept.isEmpty() ? field.value() : kept);
    }
    return out;
  }
}
