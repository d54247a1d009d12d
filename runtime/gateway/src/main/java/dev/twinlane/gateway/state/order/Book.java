package dev.twinlane.gateway.state.order;

import dev.twinlane.gateway.former.InheritedIntents;
import dev.twinlane.gateway.state.Effects;
import dev.twinlane.gateway.state.fill.BookedFill;
import dev.twinlane.gateway.state.fill.Executions;
import dev.twinlane.gateway.state.fill.FillFinder;
import dev.twinlane.gateway.state.login.AwaitedRequest;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Since;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All accounts and orders, and the ways to find an order: by strategy, by ID and by number. */
public final class Book {
  /** So many finished orders are remembered, to tell a fill that is repeated from a late one. */
  private static final int FINISHED_KEPT = 1024;

  /** A test's summary of up to so many orders checks that none has changed untouched. */
  private static final int MOST_CHECKED = 2000;

  private final Effects effects;
  private final BooleanSupplier keepsOldIds;
  private final TreeMap<Integer, Account> accounts = new TreeMap<>();
  private final Map<String, LiveOrder> byId = new HashMap<>();
  private final ArrayDeque<LiveOrder> finished = new ArrayDeque<>();

  /** Those that may turn out to rest after all stay apart, so that no busy day displaces them. */
  private final ArrayDeque<LiveOrder> presumedEnded = new ArrayDeque<>();

  private final SavedOrders savedOrders = new SavedOrders();
  private final Census census = new Census(this::accountOf, savedOrders);
  private final Collection<Login> logins;

  /** How many more intents have left the queues than have come, since the last pulse. */
  int movedSincePulse;

  /** The strategies whose {@link InheritedIntents} has news parked. */
  public final Set<Integer> parking = new TreeSet<>();

  public final Executions executions;
  public final Agenda agenda = new Agenda(census);

  public final Survey survey = new Survey(this);
  public final Sweeps sweeps = new Sweeps(this);

  /** {@code orders} ends with the finished ones, oldest first. */
  public record Saved(
      List<Account.Saved> accounts,
      List<LiveOrder.Saved> orders,
      Executions.Saved executions,
      @Since(2) Map<String, Long> surveyedNs,
      @Since(8) Map<String, Survey.Place> surveys,
      @Since(8) Sweeps.Saved sweeps,
      @Since(8) int movedSincePulse) {
    public static final Saved EMPTY =
        new Saved(
            List.of(),
            List.of(),
            Executions.Saved.EMPTY,
            Map.of(),
            Map.of(),
            Sweeps.Saved.EMPTY,
            0);
  }

  public Book(
      Saved saved, Map<String, Login> logins, Effects effects, BooleanSupplier keepsOldIds) {
    this.effects = effects;
    this.logins = logins.values();
    this.keepsOldIds = keepsOldIds;
    executions = new Executions(saved.executions, effects);
    survey.begunNs.putAll(saved.surveyedNs);
    survey.places.putAll(saved.surveys);
    saved.accounts.forEach(account -> accounts.put(account.strategy(), new Account(account)));
    accounts.values().stream()
        .filter(one -> !one.inherited.parked.isEmpty())
        .forEach(one -> parking.add(one.strategy));
    sweeps.load(saved.sweeps);
    movedSincePulse = saved.movedSincePulse;
    for (LiveOrder.Saved stored : saved.orders) {
      LiveOrder order = new LiveOrder(stored, Objects.requireNonNull(logins.get(stored.login())));
      add(order);
      order.requests.forEach(request -> index(order, request));
      stored.agenda().forEach(due -> agenda.put(due.task(), order, due.timeNs()));
      retireIfFinished(order);
      census.onApplied();
      savedOrders.onLoaded(order, stored);
    }
  }

  /** Returns the book as it is now. Any thread may ask for it later. */
  public Supplier<Saved> saved() {
    census.onApplied();
    Supplier<Stream<LiveOrder.Saved>> unfinished = savedOrders.share();
    assert size() > MOST_CHECKED || unfinished().allMatch(savedOrders::matches)
        : "an order has changed untouched";
    List<Account.Saved> savedAccounts = accounts.values().stream().map(Account::saved).toList();
    List<LiveOrder.Saved> ended =
        Stream.concat(presumedEnded.stream(), finished.stream()).map(LiveOrder::saved).toList();
    Executions.Saved fills = executions.saved();
    Map<String, Long> surveyedNs = new TreeMap<>(survey.begunNs);
    Map<String, Survey.Place> surveys = new TreeMap<>(survey.places);
    Sweeps.Saved unfinishedSweeps = sweeps.saved();
    int moved = movedSincePulse;
    return () ->
        new Saved(
            savedAccounts,
            Stream.concat(unfinished.get(), ended.stream()).toList(),
            fills,
            surveyedNs,
            surveys,
            unfinishedSweeps,
            moved);
  }

  /** See {@link SavedOrders#save}. */
  public boolean saveSome(int most, boolean forASummary) {
    return savedOrders.save(most, forASummary);
  }

  /** Brings the counts and indexes up to date with what an input has changed. */
  public void onApplied() {
    census.onApplied();
  }

  /** Whoever changes an order that no other call of this input has named must say so. */
  public void touch(LiveOrder order) {
    census.touch(order);
  }

  private @Nullable LiveOrder touched(@Nullable LiveOrder order) {
    if (order != null) {
      touch(order);
    }
    return order;
  }

  /** Returns how many orders are not finished. */
  public int size() {
    int size = 0;
    for (Login login : logins) {
      size += login.liveOrders;
    }
    return size;
  }

  public long resting() {
    return census.resting();
  }

  /** Returns the unfinished order that follows one, by strategy and ID. */
  @Nullable LiveOrder after(int strategy, long id) {
    for (Account account : accounts.tailMap(strategy).values()) {
      Map.Entry<Long, LiveOrder> next =
          account.strategy == strategy
              ? account.orders.higherEntry(id)
              : account.orders.firstEntry();
      if (next != null) {
        return next.getValue();
      }
    }
    return null;
  }

  public Collection<Account> accounts() {
    return accounts.values();
  }

  public Stream<StrategyTrack> tracks() {
    return accounts.values().stream().flatMap(account -> account.tracks.stream());
  }

  public StrategyTrack trackOf(LiveOrder order) {
    return accountOf(order).trackOf(order.root);
  }

  public Stream<LiveOrder> unfinished() {
    return accounts.values().stream().flatMap(account -> account.orders.values().stream());
  }

  public Account account(int strategy) {
    return accounts.computeIfAbsent(strategy, Account::new);
  }

  public @Nullable Account knownAccount(int strategy) {
    return accounts.get(strategy);
  }

  Account accountOf(LiveOrder order) {
    return account(order.root.strategy);
  }

  public @Nullable LiveOrder find(String id) {
    return touched(byId.get(id));
  }

  /** Returns the symbol of the order that an ID finds, or -1. It changes nothing. */
  public int symbolOf(String id) {
    LiveOrder order = byId.get(id);
    return order == null ? -1 : order.root.symbol;
  }

  /** Returns the order that some news concerns, under any of the names that it gives. */
  public @Nullable LiveOrder find(Execution news) {
    LiveOrder order = findById(news);
    return order != null
        ? order
        : sentId(news).map(id -> find(news, account(id.strategy()))).orElse(null);
  }

  /** Like {@link #find(Execution)}, but no name that a venue has used anew leads it astray. */
  public @Nullable LiveOrder find(Login login, Execution news) {
    LiveOrder order = findById(news);
    String venueId = news.details().venueOrderId();
    if (order == null && !venueId.isEmpty()) {
      OrderIds.Parts sent = sentId(news).orElse(null);
      Stream<LiveOrder> candidates =
          sent != null
              ? census
                  .withVenueId(venueId)
                  .filter(
                      live -> live.root.strategy == sent.strategy() && live.root.id <= sent.id())
              : news.clientOrderId().isEmpty() ? census.withVenueId(venueId) : Stream.empty();
      order =
          touched(
              candidates.filter(live -> news.namesSymbolOf(live.root)).findFirst().orElse(null));
    }
    return order != null && order.login.venue() == login.venue() ? order : null;
  }

  private @Nullable LiveOrder findById(Execution news) {
    return touched(byId.getOrDefault(news.clientOrderId(), byId.get(news.originalId())));
  }

  /** Like {@link #find(Execution)}, for news whose ID the log need not have. */
  public @Nullable LiveOrder find(Execution news, Account account) {
    LiveOrder order = findById(news);
    String venueId = news.details().venueOrderId();
    if (order != null || venueId.isEmpty()) {
      return order;
    }
    return touched(
        census
            .withVenueId(venueId)
            .filter(
                live -> live.root.strategy == account.strategy && live.root.symbol == news.symbol())
            .findFirst()
            .orElse(null));
  }

  /** Returns the ID in some news that a strategy has sent through this gateway, if any. */
  public Optional<OrderIds.Parts> sentId(Execution news) {
    return sentId(news.clientOrderId()).or(() -> sentId(news.originalId()));
  }

  /** Returns whether a strategy's request, or one of the gateway's own, may have borne an ID. */
  public boolean hasUsed(String id) {
    return sentId(id).isPresent() || FillFinder.OWN_ID.matcher(id).matches();
  }

  private Optional<OrderIds.Parts> sentId(String text) {
    return parse(text)
        .filter(
            id -> {
              Account account = accounts.get(id.strategy());
              return account != null
                  && account.series == id.series()
                  && account.lane == id.lane()
                  && account.hasSent(id.id());
            });
  }

  public static Optional<OrderIds.Parts> parse(String text) {
    try {
      return Optional.of(OrderIds.parse(text));
    } catch (BadInputException foreign) {
      return Optional.empty();
    }
  }

  public void onVanished(LiveOrder order, long timeNs) {
    order.vanishedNs = order.vanishedNs == 0 ? timeNs : order.vanishedNs;
    touch(order);
  }

  /** Returns, once, each order of a login that vanished before a time, and needs no question. */
  public List<LiveOrder> takeVanished(Login login, long beforeNs) {
    List<LiveOrder> due = census.vanishedBefore(login, beforeNs);
    due.forEach(this::stopWaitingFor);
    return due;
  }

  public void stopWaitingFor(LiveOrder order) {
    order.vanishedNs = 0;
    touch(order);
  }

  /** Counts an order as unfinished again, whether or not it was still remembered. */
  public void revive(LiveOrder order) {
    if (!accountOf(order).orders.containsKey(order.root.id)) {
      finished.remove(order);
      presumedEnded.remove(order);
      add(order);
    }
  }

  /** Returns the order of a change, as an unfinished one. If it is forgotten, it has ended. */
  public LiveOrder reviveRoot(Order change, Login login) {
    Account account = account(change.strategy);
    LiveOrder order = account.orders.get(change.rootId);
    if (order != null) {
      // If the gateway's own cancel has missed it, this change may be why.
      order.doomed |= order.vanishedNs != 0;
      return order;
    }
    Order root = new Order();
    root.copyFrom(change);
    root.id = change.rootId;
    root.kind = Order.Kind.NEW;
    order = find(account.clientOrderId(root));
    if (order == null) {
      order = ended(root, login);
    }
    revive(order);
    return order;
  }

  /** Makes a stand-in for an order that is forgotten, and so has ended. */
  private LiveOrder ended(Order root, Login login) {
    Account account = account(root.strategy);
    LiveOrder order = new LiveOrder(root, account.clientOrderId(root), account.name, login);
    order.setLeaves(0);
    order.recounted = true;
    return order;
  }

  /** Returns the order of a late trade, and brings it back if it is forgotten. */
  public LiveOrder recall(Order root, Login login, Consumer<LiveOrder> ifForgotten) {
    LiveOrder order = find(account(root.strategy).clientOrderId(root));
    if (order == null) {
      order = ended(root, login);
      add(order);
      ifForgotten.accept(order);
    }
    return order;
  }

  void add(LiveOrder order) {
    accountOf(order).orders.put(order.root.id, order);
    order.login.liveOrders++;
    trackOf(order).orders.put(order.root.id, order);
    order.isListed = true;

    touch(order);
    order.ids.forEach(id -> byId.put(id, order));
  }

  /** Notes that a request has its number. */
  void await(LiveOrder order, LiveOrder.Request request) {
    order.requests.add(request);
    index(order, request);
  }

  /** Notes a request that was written before any that the order has, which thus refer amiss. */
  public void awaitFirst(LiveOrder order, LiveOrder.Request request) {
    order.chainBroken = !order.requests.isEmpty();
    order.requests.add(0, request);
    index(order, request);
  }

  private void index(LiveOrder order, LiveOrder.Request request) {
    touch(order);
    order.login.requests.await(new AwaitedRequest(order, request));
    byId.put(request.id(), order);
    if (!request.isOwn()) {
      StrategyTrack track = trackOf(order);
      track.unanswered.put(request.intentId(), order.login);
      if (!request.id().equals(order.ids.get(0)) && request.kind() == Order.Kind.REPLACE) {
        track.replacedNs = Math.max(track.replacedNs, request.sentNs());
      }
    }
  }

  public void stopAwaiting(LiveOrder order, LiveOrder.Request request) {
    order.requests.remove(request);
    order.chainBroken &= !order.requests.isEmpty();
    touch(order);
    order.login.requests.stopAwaiting(request.number());
    if (!order.ids.contains(request.id())) {
      byId.remove(request.id());
    }
    if (!request.isOwn()) {
      trackOf(order).unanswered.remove(request.intentId());
    }
  }

  /** Makes an ID that the venue has accepted the one that later changes refer to. */
  public void moveChain(LiveOrder order, String id) {
    touch(order);
    byId.put(id, order);
    order.moveTo(id).ifPresent(old -> leaveToTheDisks(order, old));
  }

  private void leaveToTheDisks(LiveOrder order, String id) {
    byId.remove(id, order);
    if (keepsOldIds.getAsBoolean() && !order.recalled) {
      effects.onForgotten(BookedFill.naming(order, id), Optional.empty());
    }
  }

  public void retireIfFinished(LiveOrder order) {
    touch(order);
    if (order.isFinished() && unlist(order)) {
      stopWaitingFor(order);
      agenda.clear(order);
      ArrayDeque<LiveOrder> kept = order.presumedEnded ? presumedEnded : finished;
      kept.add(order);
      if (kept.size() > FINISHED_KEPT) {
        LiveOrder oldest = kept.remove();
        oldest.ids.forEach(id -> leaveToTheDisks(oldest, id));
        forget(oldest);
      }
    }
  }

  private boolean unlist(LiveOrder order) {
    boolean listed = accountOf(order).orders.remove(order.root.id, order);
    if (listed) {
      order.login.liveOrders--;
      trackOf(order).orders.remove(order.root.id);
      order.isListed = false;

      touch(order);
    }
    return listed;
  }

  void forget(LiveOrder order) {
    unlist(order);
    order.ids.forEach(id -> byId.remove(id, order));
  }
}
