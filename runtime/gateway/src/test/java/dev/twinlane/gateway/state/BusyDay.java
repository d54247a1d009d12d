package dev.twinlane.gateway.state;

import dev.twinlane.gateway.state.fill.BookedFill;
import dev.twinlane.gateway.state.fill.FillSearch;
import dev.twinlane.gateway.state.login.Holding;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.gateway.state.order.OrderBytes;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Site;
import dev.twinlane.io.Versions;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.VenueMessage;
import dev.twinlane.wire.VenueSymbols;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.agrona.collections.LongArrayList;

/**
 * Makes the log of a day at two venues, a millisecond at a time. Strategies are uneven, and trade
 * 10,000 symbols. A seed fixes the log, as long as the state does the same with it.
 */
final class BusyDay implements Effects {
  static final int STRATEGIES = 400;

  private static final long MS = 1_000_000;
  private static final int SYMBOLS = 5_000;
  private static final Codec<VenueMessage.Answer> ANSWERS = Codec.of(VenueMessage.Answer.class);
  private static final List<String> LOGINS = List.of("A", "B", "C", "D");

  GatewayState state = new GatewayState(new byte[0], this);

  /** The inputs that {@link #apply} takes next. */
  final List<Input> inputs = new ArrayList<>();

  private final SplittableRandom random;
  private final Counterparty venue;
  private final List<Sent> sent = new ArrayList<>();
  private final List<Sent> earlier = new ArrayList<>();
  private final List<Object> otherEffects = new ArrayList<>();
  private final List<LongArrayList> quotes = new ArrayList<>();
  private final long[] epochs = new long[STRATEGIES];
  private final long[] nextIncoming = new long[LOGINS.size()];
  private final CRC32C digest = new CRC32C();
  private final int quotesEach;
  private final boolean faulty;
  private long digested;
  private long connections;
  private long position;
  private long timeNs = 1_800_000_000_000_000_000L;
  private int steps;

  private record Sent(long connection, Outgoing message) {}

  /** If it is {@code faulty}, logins drop, strategies halt and the venues talk nonsense. */
  BusyDay(long seed, int version, int resting, boolean faulty) {
    this.faulty = faulty;
    random = new SplittableRandom(seed);
    venue = new Counterparty(random);
    quotesEach = Math.max(1, resting / STRATEGIES);
    List<Input.Join.Venue> venues =
        List.of(
            new Input.Join.Venue("first", LOGINS.subList(0, 2), 0),
            new Input.Join.Venue("second", LOGINS.subList(2, 4), faulty ? 3_000 : 0));
    state.moveTo(1, timeNs);
    state.join(Site.NORTH, 1, new Input.Join(0, new Versions("any", version, version), venues));
    inputs.add(new Input.OpenDay(1));
    LOGINS.forEach(this::logOn);
    for (int strategy = 0; strategy < STRATEGIES; strategy++) {
      quotes.add(new LongArrayList());
      fence(strategy);
    }
    apply();
  }

  /** Gives every strategy its share of the resting orders. */
  void fillTheBook() {
    for (int i = 0; i < quotesEach; i++) {
      prepare(0);
      for (int strategy = 0; strategy < STRATEGIES; strategy++) {
        submit(strategy, Order.Kind.NEW, false);
      }
      apply();
      state.saveOrders(Integer.MAX_VALUE, false);
    }
  }

  /** Makes the next millisecond's inputs, with so many intents. */
  void prepare(int intents) {
    timeNs += faulty && random.nextInt(50) == 0 ? 300 * MS : MS;
    if (faulty) {
      digestEffects();
    }
    for (Object effect : otherEffects) {
      if (effect instanceof VenueMessage.Revoked revoked && faulty) {
        fence(revoked.strategy());
      }
    }
    otherEffects.clear();
    Arrays.setAll(nextIncoming, i -> state.login(LOGINS.get(i)).nextIncoming());
    List<Sent> arrived = List.copyOf(sent);
    sent.clear();
    arrived.forEach(this::answer);
    for (int i = 0; i < intents; i++) {
      submitAny((int) (STRATEGIES * Math.pow(random.nextDouble(), 3)));
    }
    if (faulty) {
      misbehave(arrived);
    }
    if (steps++ % 2 == 0) {
      inputs.add(new Input.Pulse(state.reports().next(), timeNs + 10 * MS));
    }
  }

  void apply() {
    for (Input input : inputs) {
      state.moveTo(state.position() + 1, timeNs);
      state.admit(Site.NORTH, 1, state.tenure(Site.NORTH).next());
      state.apply(Site.NORTH, input);
    }
    inputs.clear();
  }

  /** Returns a checksum of every message, report, alarm and count of a faulty day so far. */
  long digest() {
    return digest.getValue();
  }

  private void submitAny(int strategy) {
    int choice = random.nextInt(100);
    if (choice < 10) {
      submit(strategy, Order.Kind.NEW, true);
    } else if (choice < 50 && !quotes.get(strategy).isEmpty()) {
      submit(strategy, Order.Kind.REPLACE, false);
    } else {
      boolean few = quotes.get(strategy).size() <= quotesEach;
      submit(strategy, few ? Order.Kind.NEW : Order.Kind.CANCEL, false);
    }
  }

  private void submit(int strategy, Order.Kind kind, boolean immediate) {
    LongArrayList own = quotes.get(strategy);
    Order intent = new Order();
    intent.strategy = strategy;
    intent.kind = kind;
    intent.id = OrderIds.of(++position, 0);
    intent.rootId = intent.id;
    if (kind != Order.Kind.NEW) {
      int index = random.nextInt(own.size());
      intent.rootId = kind == Order.Kind.CANCEL ? own.fastUnorderedRemove(index) : own.get(index);
    } else if (!immediate) {
      own.addLong(intent.id);
    }
    long root = OrderIds.position(intent.rootId);
    int at = strategy % 4 == 0 ? (int) (root % 2) : strategy % 2;
    intent.symbol = VenueSymbols.first(at) + (int) (root * 7919 % SYMBOLS);
    intent.immediate = immediate;
    intent.quantity = 100;
    intent.price = 1_000_000 + 100L * random.nextInt(100);
    intent.causeTimeNs = timeNs - MS;
    intent.maxAgeNs = kind == Order.Kind.CANCEL ? Order.NEVER_EXPIRES : 500 * MS;
    inputs.add(new Input.Submit(epochs[strategy], OrderBytes.of(intent)));
    if (faulty && kind == Order.Kind.NEW && random.nextInt(10) == 0) {
      intent.rootId = ++intent.id;
      intent.linked = true;
      intent.symbol = VenueSymbols.first(random.nextInt(2));
      inputs.add(new Input.Submit(epochs[strategy], OrderBytes.of(intent)));
    }
  }

  private void answer(Sent one) {
    if (one.message instanceof Outgoing.Said) {
      inputs.add(new Input.Echoed(one.connection));
    } else if (one.message instanceof Outgoing.Request request) {
      int fate = faulty ? random.nextInt(200) : 100;
      if (fate < 30) {
        sent.add(one);
      } else if (fate < 34) {
        receive(one.connection, venue.anything(request, timeNs));
      } else if (fate > 34) {
        venue.answer(request, timeNs).forEach(news -> receive(one.connection, news));
      }
      if (fate < 50) {
        earlier.add(one);
      }
    }
  }

  private void receive(long connection, Execution news) {
    int login = (int) (connection % LOGINS.size());
    Holding holding = state.holding(LOGINS.get(login));
    long number = nextIncoming[login]++;
    inputs.add(
        new Input.Received(holding.connection(), number, number + 1, timeNs, Optional.of(news)));
  }

  private void misbehave(List<Sent> arrived) {
    Sent old = earlier.isEmpty() ? null : earlier.get(random.nextInt(earlier.size()));
    if (old != null && old.message instanceof Outgoing.Request request) {
      if (random.nextInt(4) == 0) {
        receive(old.connection, venue.anything(request, timeNs));
      } else if (random.nextInt(4) == 0) {
        inputs.add(new Input.Settle(request.id(), random.nextBoolean()));
      }
    }
    int fault = random.nextInt(100);
    Sent last = arrived.isEmpty() ? null : arrived.get(arrived.size() - 1);
    if (fault < 4) {
      inputs.add(new Input.Halt(random.nextInt(20), CancelScope.values()[random.nextInt(3)]));
    } else if (fault < 6) {
      fence(random.nextInt(20));
    } else if (fault < 12 && last != null && last.message instanceof Outgoing.Request request) {
      inputs.add(new Input.Withdraw(last.connection, request.intent().strategy, request.number()));
    } else if (fault == 12 && last != null && random.nextInt(4) == 0) {
      inputs.add(new Input.Disconnect(last.connection, "lost", false));
    }
    for (String name : LOGINS) {
      if (!state.holding(name).isOpen() && random.nextInt(10) == 0) {
        inputs.add(new Input.Restart(name, 0, 0));
        logOn(name);
      }
    }
  }

  private void logOn(String name) {
    long connection = ++connections * LOGINS.size() + LOGINS.indexOf(name);
    Login login = state.login(name);
    inputs.add(new Input.Connect(name, connection, 0, false));
    inputs.add(new Input.Cut(connection, Math.max(1, login.nextOutgoing() - random.nextInt(4))));
    inputs.add(new Input.Say(connection, Outgoing.Word.TEST_REQUEST, "open"));
    inputs.add(new Input.Opened(connection));
  }

  private void fence(int strategy) {
    inputs.add(
        new Input.Fence(
            strategy % 8, strategy, ++epochs[strategy], 1, "maker-" + strategy, List.of(1L, 1L)));
  }

  private void digestEffects() {
    for (Sent one : sent) {
      if (one.message instanceof Outgoing.Request request) {
        Outgoing.Subject order = request.order();
        note(one.connection, request.number(), request.id(), request.totalQuantity());
        note(
            order.acceptedId(), order.venueId(), order.strategy(), order.account(), order.ticker());
        digest.update(OrderBytes.of(request.intent()));
        digest.update(OrderBytes.of(order.root()));
      } else if (!(one.message instanceof Outgoing.Earlier)) {
        note(one.connection, one.message.number(), one.message.getClass().getSimpleName());
      }
    }
    for (Object effect : otherEffects) {
      if (effect instanceof VenueMessage.Answer answer) {
        digest.update(ANSWERS.toBytes(answer));
      } else if (effect instanceof BookedFill fill) {
        note(fill.login(), fill.id(), fill.timeNs(), fill.quantity(), fill.clientMark());
        digest.update(fill.root());
      } else {
        note(effect);
      }
    }
    for (; digested < state.reports().next(); digested++) {
      digest.update(Objects.requireNonNull(state.reports().report(digested)));
    }
    note(state.restingOrders(), state.reports().completeUpToNs());
    if (steps % 64 == 0 && state.version() >= 5) {
      state.uncancelled().forEach(one -> note(one.describe()));
      state.waits().held().forEach(one -> note(one.strategy(), one.venue()));
    }
  }

  private void note(Object... values) {
    digest.update(Arrays.toString(values).getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public void onNumbered(long connection, Outgoing message) {
    sent.add(new Sent(connection, message));
  }

  @Override
  public void onAnswer(VenueMessage.Answer answer) {
    otherEffects.add(answer);
  }

  @Override
  public void onForgotten(BookedFill fill, Optional<FillSearch.Place> place) {
    otherEffects.add(fill);
  }

  @Override
  public void onTicks(byte[] run) {}

  @Override
  public void onNote(String text) {}

  @Override
  public void onAlarm(String text) {
    otherEffects.add(text);
  }
}
