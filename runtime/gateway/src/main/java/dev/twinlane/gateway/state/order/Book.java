package dev.twinlane.gateway.state.order;

import dev.twinlane.gateway.former.InheritedIntents;
import dev.twinlane.gateway.state.Effects;
import dev.twinlane.gateway.state.fill.BookedFill;
import dev.twinlane.gateway.state.fill.Executions;
import dev.twinlane.gateway.state.fill.FillFinder;
import dev.twinlane.gateway.state.login.AwaitedRequest;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.gateway.state.report.Proofs;
import dev.twinlane.gateway.state.table.LongMap;
import dev.twinlane.gateway.state.table.SortedKeys;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Since;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All accounts and orders, and the ways to find an order: by strategy, by ID and by number. */
public final class Book {
  /** So many finished orders are remembered, to tell a fill that is repeated from a late one. */
  private static final int FINISHED_KEPT = 1024;

  private final Effects effects;
  private final IntSupplier version;
  private final LongMap<Account> accounts = new LongMap<>();
  private final OrderNames names;
  private final ArrayDeque<LiveOrder> finished = new ArrayDeque<>();

  /** Those that may turn out to rest after all stay apart, so that no busy day displaces them. */
  private final ArrayDeque<LiveOrder> presumedEnded = new ArrayDeque<>();

  final Shelf shelf;
  private final Census census;
  private final Map<String, Login> logins;

  /** How many more intents have left the queues than have come, since the last pulse. */
  int movedSincePulse;

  /** The strategies whose {@link InheritedIntents} has news parked. */
  public final Set<Integer> parking = new TreeSet<>();

  public final Executions executions;
  public final Agenda agenda;

  public final Survey survey = new Survey(this);
  public final Sweeps sweeps = new Sweeps(this);

  /** From cluster version 5, {@code orders} is empty. See {@link Stored}. */
  public record Saved(
      List<Account.Saved> accounts,
      List<FormerOrder> orders,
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

  /**
   * A book as a summary holds it. Its orders, in either form, end with the finished ones, oldest
   * first.
   *
   * @param records see {@link OrderRecords}
   */
  public record Stored(Saved saved, List<byte[]> records) {}

  public Book(Stored stored, Map<String, Login> logins, Effects effects, IntSupplier version) {
    Saved saved = stored.saved;
    this.effects = effects;
    this.logins = logins;
    this.version = version;
    shelf = new Shelf(logins);
    names = new OrderNames(shelf);
    census = new Census(this::accountOf, shelf);
    agenda = new Agenda(census);
    executions = new Executions(saved.executions, effects);
    survey.begunNs.putAll(saved.surveyedNs);
    survey.places.putAll(saved.surveys);
    saved.accounts.forEach(one -> accounts.put(one.strategy(), new Account(one, shelf)));
    accounts().stream()
        .filter(one -> !one.inherited.parked.isEmpty())
        .forEach(one -> parking.add(one.strategy));
    sweeps.load(saved.sweeps);
    movedSincePulse = saved.movedSincePulse;
    for (FormerOrder former : saved.orders) {
      LiveOrder order = former.load(Objects.requireNonNull(logins.get(former.login())));
      load(order, shelf.codec().store(order));
    }
    stored.records.forEach(record -> load(shelf.codec().load(record), record));
  }

  private void load(LiveOrder order, byte[] record) {
    add(order);
    order.requests.forEach(request -> index(order, request));
    agenda.onLoaded(order);
    noteIfDue(order);
    retireIfFinished(order);
    census.onApplied();
    shelf.onLoaded(order, record);
  }

  /** Returns the book as it is now. Any thread may ask for it later. */
  public Supplier<Stored> saved() {
    census.onApplied();
    Supplier<List<byte[]>> unfinished = shelf.share();
    List<byte[]> ended = new ArrayList<>();
    presumedEnded.forEach(order -> ended.add(shelf.codec().store(order)));
    finished.forEach(order -> ended.add(shelf.codec().store(order)));
    List<Account.Saved> savedAccounts = new ArrayList<>();
    accounts().forEach(account -> savedAccounts.add(account.saved()));
    Executions.Saved fills = executions.saved();
    Map<String, Long> surveyedNs = new TreeMap<>(survey.begunNs);
    Map<String, Survey.Place> surveys = new TreeMap<>(survey.places);
    Sweeps.Saved unfinishedSweeps = sweeps.saved();
    int moved = movedSincePulse;
    boolean asRecords = version.getAsInt() >= 5;
    OrderRecords codec = new OrderRecords(Map.copyOf(logins));
    return () -> {
      List<byte[]> records = unfinished.get();
      records.addAll(ended);
      List<FormerOrder> former =
          asRecords ? List.of() : records.stream().map(codec::load).map(FormerOrder::of).toList();
      return new Stored(
          new Saved(savedAccounts, former, fills, surveyedNs, surveys, unfinishedSweeps, moved),
          asRecords ? records : List.of());
    };
  }

  /** See {@link Shelf#save}. */
  public boolean saveSome(int most, boolean forASummary) {
    return shelf.save(most, forASummary);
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
    for (Login login : logins.values()) {
      size += login.liveOrders;
    }
    return size;
  }

  public long resting() {
    return census.resting();
  }

  /** Returns the first account with an unfinished order that follows one, by strategy and ID. */
  @Nullable Account withOrderAfter(int strategy, long id) {
    for (int at = accounts.ceiling(strategy); at != SortedKeys.NONE; at = accounts.next(at)) {
      Account account = accounts.value(at);
      if (account.orders.hasAfter(account.strategy == strategy ? id : Long.MIN_VALUE, 1)) {
        return account;
      }
    }
    return null;
  }

  public List<Account> accounts() {
    return accounts.values();
  }

  public Stream<StrategyTrack> tracks() {
    return accounts().stream().flatMap(account -> account.tracks.stream());
  }

  public StrategyTrack trackOf(LiveOrder order) {
    if (order.track == null) {
      order.track = account(order.root.strategy).trackOf(order.root);
    }
    return order.track;
  }

  /** Notes that an order awaits a request of the gateway's own, and returns whether it does. */
  boolean noteIfDue(LiveOrder order) {
    boolean due = order.needsOwnRequest() && order.isListed;
    if (due) {
      order.login.ownRequestsDue.add(order);
    }
    return due;
  }

  /** Walks the whole book for such orders, which the rules of release 0.4 did not always note. */
  public void noteAllThatAreDue() {
    for (Account account : accounts()) {
      for (LiveOrder order = account.orders.after(Long.MIN_VALUE);
          order != null;
          order = account.orders.after(order.root.id)) {
        noteIfDue(order);
      }
    }
  }

  public Account account(int strategy) {
    Account account = accounts.get(strategy);
    if (account == null) {
      account = new Account(strategy, shelf);
      accounts.put(strategy, account);
    }
    return account;
  }

  public @Nullable Account knownAccount(int strategy) {
    return accounts.get(strategy);
  }

  Account accountOf(LiveOrder order) {
    return order.track != null ? order.track.account : account(order.root.strategy);
  }

  public @Nullable LiveOrder find(String id) {
    return touched(names.find(id));
  }

  /** Like {@link #find(String)}, but it changes nothing. */
  public @Nullable LiveOrder peek(String id) {
    return names.find(id);
  }

  /** Returns the symbol of the order that an ID finds, or -1. It changes nothing. */
  public int symbolOf(String id) {
    LiveOrder order = names.find(id);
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
    LiveOrder order = find(news.clientOrderId());
    return order != null ? order : find(news.originalId());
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
    return sentId(id).isPresent() || FillFinder.ownId(id, version.getAsInt()).matches();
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
    if (!accountOf(order).orders.contains(order.root.id)) {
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
    StrategyTrack track = trackOf(order);
    // A strategy that is deployed anew may repeat the number of a forgotten order.
    LiveOrder namesake = track.account.orders.get(order.root.id);
    if (namesake != null) {
      unlist(namesake);
    }
    names.remember(order);
    track.account.orders.add(order);
    track.orders.add(order);
    order.login.liveOrders++;
    order.isListed = true;
    touch(order);
  }

  /** Notes that a request has its number. */
  void await(LiveOrder order, LiveOrder.Request request) {
    if (request.kind() == Order.Kind.REPLACE && version.getAsInt() >= Proofs.SINCE) {
      long earlier = order.requests.isEmpty() ? 0 : order.filledAtReplace;
      order.filledAtReplace = Math.max(earlier, order.filledQuantity);
    }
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
    names.onAwaited(order, request);
    if (!request.isOwn()) {
      StrategyTrack track = trackOf(order);
      track.unanswered.put(request.intentId(), order.login);
      if (request.kind() == Order.Kind.REPLACE && !request.id().equals(order.ids.get(0))) {
        track.replacedNs = Math.max(track.replacedNs, request.sentNs());
      }
    }
  }

  public void stopAwaiting(LiveOrder order, LiveOrder.Request request) {
    boolean wasAwaited = order.requests.remove(request);
    order.chainBroken &= !order.requests.isEmpty();
    touch(order);
    order.login.requests.stopAwaiting(request.number());
    if (wasAwaited) {
      names.onAnswered(order, request);
    }
    if (!request.isOwn()) {
      trackOf(order).unanswered.removeKey(request.intentId());
    }
  }

  /** Makes an ID that the venue has accepted the one that later changes refer to. */
  public void moveChain(LiveOrder order, String id) {
    onNamed(order, id, order.moveTo(id));
  }

  /** Has the ID of a cancel through another login find its order, whatever becomes of it. */
  void addCrossId(LiveOrder order, String id) {
    onNamed(order, id, order.addCrossId(id));
  }

  private void onNamed(LiveOrder order, String id, @Nullable String dropped) {
    touch(order);
    names.onMoved(order, id, dropped);
    if (dropped != null) {
      leaveToTheDisks(order, dropped);
    }
  }

  private void leaveToTheDisks(LiveOrder order, String id) {
    if (version.getAsInt() >= 4 && !order.recalled) {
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
        oldest.names().forEach(id -> leaveToTheDisks(oldest, id));
        forget(oldest);
      }
    }
  }

  private boolean unlist(LiveOrder order) {
    if (!order.isListed) {
      return false;
    }
    order.isListed = false;
    accountOf(order).orders.remove(order);
    trackOf(order).orders.remove(order);
    order.login.liveOrders--;
    order.login.ownRequestsDue.remove(order);
    touch(order);
    census.recount(order); // No index may keep its slot, which can soon be another's.
    return true;
  }

  void forget(LiveOrder order) {
    unlist(order);
    names.forget(order);
  }
}
