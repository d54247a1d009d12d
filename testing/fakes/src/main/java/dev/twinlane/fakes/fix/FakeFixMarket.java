package dev.twinlane.fakes.fix;

import dev.twinlane.io.Environment;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes orders, fills them at random, and quotes. It trades a repeated ID again. It answers in
 * order but late, so an echo can overtake an answer.
 */
public final class FakeFixMarket {
  private static final long LONGEST_PENDING_NS = 3_000_000_000L;

  /** It refuses an order's cancels so often at most, or the close might never end it. */
  private static final int MOST_REFUSALS = 3;

  /** Each order, cancel and replace that was consumed, over all logins. */
  public final List<FakeFixMessage> consumed = new ArrayList<>();

  /** The IDs that drew a Reject of the session, which is never sent again. */
  public final Set<String> sessionRejected = new HashSet<>();

  /** By the first ID of each order, what has filled: positive if bought, and negative if sold. */
  public final Map<String, Long> filled = new TreeMap<>();

  /** Without this it only records what it consumes, and a script answers. */
  public boolean answering = true;

  /** While it is above 0, requests are consumed and their answers wait. */
  public int holds;

  /** Whether it takes a cancel from another login than the order's, by its OrderID. */
  public boolean crossCancel;

  public long longestDelayNs = 1;
  public double rejectRatio;
  public double sessionRejectRatio;

  /**
   * The chance at each fill that an earlier one is busted or corrected, and that this is said
   * twice.
   */
  public double bustRatio;

  /** The chance that something fills in each millisecond, and likewise that a quote changes. */
  public double fillRatio = 0.1;

  public double quoteRatio = 0.2;

  public final Quirks quirks;
  public final FakeDropCopy dropCopy;

  private final Environment environment;
  private final RandomGenerator random;
  private final FakeFixReports reports;
  private final ArrayDeque<Due> due = new ArrayDeque<>();
  private final PriorityQueue<Due> pending = new PriorityQueue<>(Comparator.comparing(Due::atNs));

  /** By the ID of each request for it. */
  private final Map<String, FakeFixOrder> orders = new HashMap<>();

  private final Map<String, FakeFixOrder> resting = new LinkedHashMap<>();
  private final Map<String, FakeFixSession> subscribers = new HashMap<>();
  private final List<String> quoted = new ArrayList<>();
  private final List<Trade> trades = new ArrayList<>();
  private long steppedNs;
  private long orderNumbers;

  private record Trade(FakeFixOrder order, String execId, long quantity, String price) {}

  private record Due(long atNs, FakeFixSession session, FakeFixMessage request) {}

  FakeFixMarket(Environment environment) {
    this.environment = environment;
    random = environment.random();
    quirks = new Quirks(random);
    dropCopy = new FakeDropCopy(environment);
    reports = new FakeFixReports(environment, quirks, dropCopy, () -> crossCancel);
  }

  /** Returns the order of a request that it has consumed. */
  public Optional<FakeFixOrder> order(String id) {
    return Optional.ofNullable(orders.get(id));
  }

  public Stream<FakeFixOrder> resting() {
    return resting.values().stream();
  }

  /** Returns the first ID of each resting order. */
  public Stream<String> restingIds() {
    return resting().map(order -> order.first.get(11));
  }

  public int restingOrders() {
    return resting.size();
  }

  /** Tells of each ExecutionReport that changes an order. */
  public void whenReported(Consumer<String> listener) {
    reports.listener = listener;
  }

  public void beginDay() {
    if (quirks.shows(Quirk.RESTARTS_IDS, 1)) {
      reports.restartIds();
      orderNumbers = resting().mapToLong(order -> order.number).max().orElse(0);
    }
  }

  void consume(FakeFixSession session, FakeFixMessage message) {
    if (message.type().equals("V")) {
      if (subscribers.put(message.get(55), session) == null) {
        quoted.add(message.get(55));
      }
      quote(message.get(55));
      return;
    }
    if (message.isOrder()) {
      consumed.add(message);
      reports.orderLogins.add(session);
      orders.put(
          message.get(11),
          message.type().equals("D")
              ? new FakeFixOrder(session, message, ++orderNumbers)
              : meantBy(session, message));
    }
    if (message.isOrder() && random.nextDouble() < sessionRejectRatio) {
      sessionRejected.add(message.get(11));
      refuse(session, message, "3", "45=" + message.number() + "|58=no|");
    } else if (answering) {
      long delayNs = random.nextInt(8) == 0 ? random.nextLong(longestDelayNs) : 0;
      due.add(new Due(environment.nowNs() + delayNs, session, message));
    }
  }

  /** A cross cancel may name a replace that has yet to arrive. */
  private @Nullable FakeFixOrder meantBy(FakeFixSession session, FakeFixMessage change) {
    FakeFixOrder named = orders.get(change.get(41));
    return named != null || !crossCancel
        ? named
        : resting().filter(order -> isCrossCancel(session, order, change)).findAny().orElse(null);
  }

  void poll(long nowNs) {
    dropCopy.poll(nowNs);
    while (holds == 0 && !due.isEmpty() && due.element().atNs <= nowNs) {
      Due next = due.remove();
      answer(next.session, next.request);
    }
    while (holds == 0 && !pending.isEmpty() && pending.element().atNs <= nowNs) {
      Due next = pending.remove();
      order(next.request.get(11)).orElseThrow().pending = "";
      decide(next.session, next.request, false);
    }
    if (nowNs - steppedNs < 1_000_000) {
      return;
    }
    steppedNs = nowNs;
    if (!resting.isEmpty() && random.nextDouble() < fillRatio) {
      fill(anyResting());
    }
    if (!resting.isEmpty() && quirks.any()) {
      meddle(anyResting());
    }
    if (!quoted.isEmpty() && random.nextDouble() < quoteRatio) {
      quote(quoted.get(random.nextInt(quoted.size())));
    }
  }

  private FakeFixOrder anyResting() {
    return resting().skip(random.nextInt(resting.size())).findFirst().orElseThrow();
  }

  private void answer(FakeFixSession session, FakeFixMessage request) {
    String id = request.get(11);
    String type = request.type();
    boolean refused = random.nextDouble() < rejectRatio && !type.equals("F");
    FakeFixOrder order = orders.get(id);
    if (type.equals("G") && order != null && order.done > 0 && quirks.shows(Quirk.BUSTS, 3)) {
      // The replace's total counts this fill.
      bust(trades.stream().filter(one -> one.order == order).findFirst().orElseThrow(), 0, false);
    }
    if (type.equals("H")) {
      tellStatus(session, id);
    } else if (quirks.shows(Quirk.THROTTLES, 300)) {
      String about = "45=" + request.number() + "|372=" + type + "|379=" + id;
      refuse(session, request, "j", about + "|380=8|58=too fast|");
    } else if (order != null
        && (type.equals("D") || (order.leaves() > 0 && isNext(session, order, request)))
        && quirks.shows(Quirk.KEEPS_PENDING, 10)) {
      order.pending = type.equals("D") ? "A" : type.equals("F") ? "6" : "E";
      reports.tellPending(order, request);
      long delayNs = random.nextLong(LONGEST_PENDING_NS >> random.nextInt(12));
      pending.add(new Due(environment.nowNs() + delayNs, session, request));
    } else {
      decide(session, request, refused);
    }
  }

  /** Without quirks, it knows only the present ID of a resting order. */
  private void tellStatus(FakeFixSession session, String id) {
    FakeFixOrder order = (quirks.any() ? orders : resting).get(id);
    if (order != null
        && (!order.pending.isEmpty() || (order.id.equals(id) && !order.reports.isEmpty()))) {
      reports.tellStatus(session, order, id);
    } else {
      session.send("8", "11=" + id + "|17=0|150=I|39=8|14=0|151=0|");
    }
  }

  private static boolean isNext(FakeFixSession session, FakeFixOrder order, FakeFixMessage change) {
    return order.session == session
        && order.id.equals(change.get(41))
        && order.pending.isEmpty()
        && !order.reports.isEmpty();
  }

  private void decide(FakeFixSession session, FakeFixMessage request, boolean refused) {
    FakeFixOrder order = orders.get(request.get(11));
    if (order != null && request.type().equals("D")) {
      place(order, refused);
    } else if (order != null && isCrossCancel(session, order, request) && takes(order, request)) {
      end(order, "4", "");
      reports.tellCrossCancelled(session, order, request);
    } else if (order != null
        && !refused
        && isNext(session, order, request)
        && takes(order, request)) {
      change(order, request);
    } else {
      String ids = "11=" + request.get(11) + "|41=" + request.get(41);
      refuse(session, request, "9", ids + "|" + whyUnchanged(order));
    }
  }

  private boolean isCrossCancel(
      FakeFixSession session, FakeFixOrder order, FakeFixMessage request) {
    return crossCancel
        && order.session != session
        && request.type().equals("F")
        && request.get(37).equals("O" + order.number)
        && order.pending.isEmpty();
  }

  private boolean takes(FakeFixOrder order, FakeFixMessage change) {
    if (change.type().equals("F")) {
      return order.leaves() > 0
          && !(order.refusals < MOST_REFUSALS && quirks.shows(Quirk.REFUSES_CANCELS, 3));
    }
    return order.leaves() > 0
        || (order.end.isEmpty()
            && change.whole(38) > order.done
            && quirks.shows(Quirk.REOPENS_FILLED_ORDERS, 1));
  }

  private String whyUnchanged(@Nullable FakeFixOrder order) {
    if (!quirks.any()) {
      return "39=8|58=too late|";
    } else if (order == null || (order.reports.isEmpty() && order.pending.isEmpty())) {
      return "39=8|102=1|";
    }
    int reason = order.leaves() == 0 ? 0 : order.pending.isEmpty() ? 2 : 3;
    return "39=" + order.status() + "|102=" + reason + "|";
  }

  private void refuse(FakeFixSession session, FakeFixMessage request, String type, String body) {
    order(request.get(11)).ifPresent(order -> order.refusals++);
    session.send(type, body);
  }

  private void place(FakeFixOrder order, boolean refused) {
    if (refused) {
      end(order, "8", "58=not today|");
      return;
    }
    resting.put(order.id, order);
    // An order for the opening auction rests like a day order.
    boolean immediate = !order.first.get(59).matches("[02]");
    boolean unanswered = quirks.shows(Quirk.FILLS_UNANSWERED, 10);
    if (!unanswered) {
      report(order, "0", "");
    }
    if (immediate || unanswered) {
      fill(order);
    }
    if (immediate && order.leaves() > 0) {
      end(order, "4", "");
    }
  }

  private void change(FakeFixOrder order, FakeFixMessage request) {
    String original = "41=" + request.get(41) + "|";
    resting.remove(order.id);
    order.id = request.get(11);
    if (request.type().equals("F")
        || (request.whole(38) <= order.done && quirks.shows(Quirk.CANCELS_EMPTY_REPLACES, 1))) {
      end(order, "4", original);
      return;
    }
    order.reopened |= order.leaves() == 0;
    order.price = request.get(44);
    order.total = Math.max(order.done, request.whole(38));
    order.leftByReplace = order.leaves();
    resting.put(order.id, order);
    report(order, "5", original);
  }

  private void end(FakeFixOrder order, String status, String more) {
    order.total = order.done;
    order.end = status;
    report(order, status, more);
  }

  void onEvicted(FakeFixSession session) {
    for (FakeFixOrder order : resting().filter(one -> one.session == session).toList()) {
      if (quirks.shows(Quirk.CANCELS_ON_DISCONNECT, 1)) {
        end(order, "4", "");
      }
    }
  }

  /** Does to a resting order what nobody has asked for. */
  private void meddle(FakeFixOrder order) {
    if (!order.session.connected() && quirks.shows(Quirk.CANCELS_ON_DISCONNECT, 1)) {
      end(order, "4", "");
    } else if (quirks.shows(Quirk.ENDS_ORDERS, 200)) {
      String original =
          order.id.equals(order.first.get(11)) ? "" : "41=" + order.first.get(11) + "|";
      end(order, List.of("3", "4", "8", "C").get(random.nextInt(4)), original);
    } else if (order.leaves() > 1 && quirks.shows(Quirk.RESTATES, 200)) {
      order.total -= order.leaves() / 2;
      report(order, "D", "378=5|");
    }
  }

  private void fill(FakeFixOrder order) {
    long leaves = order.leaves();
    trade(order, "F", random.nextBoolean() ? leaves : 1 + random.nextLong(leaves), order.price, "");
    if (bustRatio > 0 && random.nextDouble() < bustRatio) {
      Trade trade = anyTrade();
      bust(trade, random.nextBoolean() ? 0 : trade.quantity / 2, false);
      reports.repeat(trade.order, trade.order.reports.size() - 1);
    } else if (quirks.any()) {
      goBackOn(random.nextBoolean() ? trades.get(trades.size() - 1) : anyTrade());
    }
  }

  private Trade anyTrade() {
    return trades.get(random.nextInt(trades.size()));
  }

  private void goBackOn(Trade trade) {
    FakeFixOrder order = trade.order;
    boolean rests = order.leaves() > 0;
    if (quirks.shows(Quirk.BUSTS, 10)) {
      bust(trade, random.nextBoolean() ? 0 : trade.quantity / 2, rests && random.nextBoolean());
    } else if (!rests && quirks.shows(Quirk.REBOOKS, 20)) {
      order.total += trade.quantity;
      trade(order, "F", trade.quantity, trade.price, "");
      bust(trade, 0, false);
    } else if (!rests && quirks.shows(Quirk.REPEATS_REPORTS, 10)) {
      reports.repeat(order, 0);
    }
  }

  /** If it keeps a part, that is a correction, which also moves the price. */
  private void bust(Trade trade, long kept, boolean restsAgain) {
    FakeFixOrder order = trade.order;
    trades.remove(trade);
    book(order, -trade.quantity, trade.price);
    order.total -= restsAgain ? 0 : trade.quantity - kept;
    String reference = "19=" + trade.execId + "|";
    if (kept > 0) {
      String price = new BigDecimal(trade.price).add(new BigDecimal("0.01")).toPlainString();
      trade(order, "G", kept, price, reference);
    } else {
      report(order, "H", reference + "32=0|31=" + trade.price + "|");
    }
  }

  private void trade(FakeFixOrder order, String type, long quantity, String price, String more) {
    book(order, quantity, price);
    String execId = report(order, type, more + "32=" + quantity + "|31=" + price + "|");
    trades.add(new Trade(order, execId, quantity, price));
  }

  private void book(FakeFixOrder order, long quantity, String price) {
    order.done += quantity;
    order.value = order.value.add(new BigDecimal(price).multiply(BigDecimal.valueOf(quantity)));
    filled.merge(
        order.first.get(11), order.first.get(54).equals("1") ? quantity : -quantity, Long::sum);
  }

  private String report(FakeFixOrder order, String execType, String more) {
    if (order.leaves() == 0) {
      resting.remove(order.id);
    }
    return reports.tell(order, execType, more);
  }

  private void quote(String symbol) {
    FakeFixSession session = subscribers.get(symbol);
    int cents = 10 + random.nextInt(80);
    if (session != null && session.connected()) {
      session.send(
          "W",
          "55=%s|268=2|269=0|270=100.%d|271=500|269=1|270=100.%d|271=500|"
              .formatted(symbol, cents, cents + 2));
    }
  }
}
