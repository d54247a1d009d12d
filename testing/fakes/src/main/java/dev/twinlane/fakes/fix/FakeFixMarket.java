package dev.twinlane.fakes.fix;

import dev.twinlane.io.Environment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Takes orders, fills them at random, and quotes. It trades a repeated ID again. It answers in
 * order but late, so an echo can overtake an answer.
 */
public final class FakeFixMarket {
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

  private final Environment environment;
  private final RandomGenerator random;
  private final ArrayDeque<Due> due = new ArrayDeque<>();
  private final Map<String, Resting> resting = new LinkedHashMap<>();
  private final Map<String, FakeFixSession> subscribers = new HashMap<>();
  private final List<String> quoted = new ArrayList<>();
  private final List<Trade> trades = new ArrayList<>();
  private long steppedNs;
  private long executions;

  private record Trade(Resting order, long execution, long quantity) {}

  private record Due(long atNs, FakeFixSession session, FakeFixMessage request) {}

  private static final class Resting {
    final FakeFixSession session;
    final FakeFixMessage first;
    String id;
    String price;
    long total;
    long done;

    Resting(FakeFixSession session, FakeFixMessage first) {
      this.session = session;
      this.first = first;
      id = first.get(11);
      price = first.get(44).isEmpty() ? "100" : first.get(44);
      total = first.whole(38);
    }
  }

  FakeFixMarket(Environment environment) {
    this.environment = environment;
    random = environment.random();
  }

  /** Returns the first ID of each resting order. */
  public Stream<String> restingIds() {
    return resting.values().stream().map(order -> order.first.get(11));
  }

  public int restingOrders() {
    return resting.size();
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
    }
    if (message.isOrder() && random.nextDouble() < sessionRejectRatio) {
      sessionRejected.add(message.get(11));
      session.send("3", "45=" + message.number() + "|58=no|");
    } else if (answering) {
      long delayNs = random.nextInt(8) == 0 ? random.nextLong(longestDelayNs) : 0;
      due.add(new Due(environment.nowNs() + delayNs, session, message));
    }
  }

  void poll(long nowNs) {
    while (holds == 0 && !due.isEmpty() && due.element().atNs <= nowNs) {
      Due next = due.remove();
      answer(next.session, next.request);
    }
    if (nowNs - steppedNs < 1_000_000) {
      return;
    }
    steppedNs = nowNs;
    if (!resting.isEmpty() && random.nextDouble() < fillRatio) {
      fill(List.copyOf(resting.values()).get(random.nextInt(resting.size())));
    }
    if (!quoted.isEmpty() && random.nextDouble() < quoteRatio) {
      quote(quoted.get(random.nextInt(quoted.size())));
    }
  }

  private void answer(FakeFixSession session, FakeFixMessage request) {
    String id = request.get(11);
    boolean refused = random.nextDouble() < rejectRatio && !request.type().equals("F");
    Resting asked = resting.get(id);
    if (request.type().equals("H") && asked != null) {
      session.send(
          "8",
          "11=%s|17=0|150=I|39=%d|14=%d|151=%d|"
              .formatted(id, Long.signum(asked.done), asked.done, asked.total - asked.done));
    } else if (request.type().equals("H")) {
      session.send("8", "11=" + id + "|17=0|150=I|39=8|14=0|151=0|");
    } else if (request.type().equals("D")) {
      place(new Resting(session, request), refused);
    } else {
      Resting order = resting.get(request.get(41));
      if (order == null || order.session != session || refused) {
        session.send("9", "11=" + id + "|41=" + request.get(41) + "|39=8|58=too late|");
      } else {
        change(order, request);
      }
    }
  }

  private void place(Resting order, boolean refused) {
    if (refused) {
      order.total = 0;
      report(order, "8", "58=not today|");
      return;
    }
    resting.put(order.id, order);
    report(order, "0", "");
    if (!order.first.get(59).equals("0")) {
      fill(order);
      if (order.done < order.total) {
        order.total = order.done;
        report(order, "4", "");
      }
    }
  }

  private void change(Resting order, FakeFixMessage request) {
    boolean cancel = request.type().equals("F");
    resting.remove(order.id);
    order.id = request.get(11);
    order.price = cancel ? order.price : request.get(44);
    order.total = cancel ? order.done : Math.max(order.done, request.whole(38));
    resting.put(order.id, order);
    report(order, cancel ? "4" : "5", "41=" + request.get(41) + "|");
  }

  private void fill(Resting order) {
    long leaves = order.total - order.done;
    long quantity = random.nextBoolean() ? leaves : 1 + random.nextLong(leaves);
    trade(order, quantity);
    report(order, "F", "32=" + quantity + "|31=" + order.price + "|");
    if (bustRatio > 0) {
      trades.add(new Trade(order, executions, quantity));
      if (random.nextDouble() < bustRatio) {
        bust(trades.remove(random.nextInt(trades.size())));
      }
    }
  }

  private void bust(Trade trade) {
    Resting order = trade.order;
    long kept = random.nextBoolean() ? 0 : trade.quantity / 2;
    trade(order, kept - trade.quantity);
    order.total += kept - trade.quantity;
    String type = kept == 0 ? "H" : "G";
    String more =
        "19=E%d|32=%d|31=%s|55=%s|54=%s|"
            .formatted(
                trade.execution, kept, order.price, order.first.get(55), order.first.get(54));
    report(order, type, more);
    executions--;
    report(order, type, more + "97=Y|");
  }

  private void trade(Resting order, long quantity) {
    order.done += quantity;
    filled.merge(
        order.first.get(11), order.first.get(54).equals("1") ? quantity : -quantity, Long::sum);
  }

  private void report(Resting order, String execType, String more) {
    if (order.done == order.total) {
      resting.remove(order.id);
    }
    order.session.send(
        "8",
        "11=%s|17=E%d|150=%s|14=%d|151=%d|%s"
            .formatted(
                order.id, ++executions, execType, order.done, order.total - order.done, more));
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
