package dev.twinlane.gateway.former;

import dev.twinlane.gateway.state.Effects;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.login.AwaitedRequest;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.order.Account;
import dev.twinlane.gateway.state.order.Book;
import dev.twinlane.gateway.state.order.LiveOrder;
import dev.twinlane.gateway.state.order.OrderBytes;
import dev.twinlane.gateway.state.order.StrategyTrack;
import dev.twinlane.gateway.state.report.Answers;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes good the early writes that a lost tenure has left out of the log. It keeps a {@link
 * LostWriteCount} for each such connection, and books each intent that the venue names with the
 * terms that the next emitter has declared, or else with those of {@link StandIns}.
 */
public final class LostWriteCounts {
  /** A venue may repeat the ID of a question, whatever it has consumed. */
  private static final Set<Execution.Kind> REPLIES =
      Set.of(
          Execution.Kind.FOUND_RESTING,
          Execution.Kind.FOUND_CANCELLED,
          Execution.Kind.INCONCLUSIVE);

  private final GatewayState state;
  private final Book book;
  private final EarlyWriteRouter router;
  private final EarlyWrites earlyWrites;
  private final Answers answers;
  private final Effects effects;
  private final List<LostWriteCount> counts = new ArrayList<>();

  /** An intent that only a count, or an operator, can show to be taken or not. */
  public record Doubt(Account account, Order intent, LostWriteCount count) {
    public String id() {
      return account.clientOrderId(intent);
    }

    public long sinceNs() {
      return account.inherited.reign.endNs();
    }
  }

  public LostWriteCounts(
      GatewayState state,
      Book book,
      EarlyWriteRouter router,
      EarlyWrites earlyWrites,
      Answers answers,
      Effects effects,
      List<LostWriteCount.Saved> saved) {
    this.state = state;
    this.book = book;
    this.router = router;
    this.earlyWrites = earlyWrites;
    this.answers = answers;
    this.effects = effects;
    saved.forEach(one -> counts.add(new LostWriteCount(one)));
  }

  public List<LostWriteCount.Saved> saved() {
    return counts.stream().map(LostWriteCount::saved).toList();
  }

  public boolean isEmpty() {
    return counts.isEmpty() && book.parking.isEmpty();
  }

  /** Ends any licence of a login without its holder's word. Each suspect needs a new epoch. */
  public void onLost(Login login) {
    EarlyWriteLicence licence = login.licence;
    if (licence == null) {
      return;
    }
    List<LostWriteCount.Suspect> suspects = new ArrayList<>();
    for (Account account : book.accounts()) {
      // News of an earlier connection's unlogged orders would balance this count too soon.
      if (account.inherited.mayHaveUsed(licence)) {
        long seenId = account.track(login.venue()).seenId;
        suspects.add(
            new LostWriteCount.Suspect(
                account.strategy, account.series, seenId, licence.ceilingNs()));
        router.revoke(account);
      }
    }
    List<String> logged =
        login.requests.from(licence.exactBelow()).stream().map(one -> one.request().id()).toList();
    login.loseLicence();
    counts.add(
        new LostWriteCount(
            login.name(),
            licence.connection(),
            licence.exactBelow(),
            login.nextOutgoing(),
            logged,
            suspects));
  }

  /** Notes what a new emitter has declared, and what it has not. */
  public void onFence(Account account) {
    InheritedIntents inherited = account.inherited;
    inherited.undeclared.removeIf(ids -> !isOpen(ids.span, account.site));
    if (!inherited.onFence(account, state.position(), state.timeNs())) {
      return;
    }
    for (Login login : state.logins()) {
      EarlyWriteLicence licence = login.licence;
      if (licence != null && licence.site() != account.site && inherited.mayHaveUsed(licence)) {
        addUndeclared(account, login, licence.connection());
      }
    }
    for (LostWriteCount count : counts) {
      if (count.suspects.containsKey(account.strategy)) {
        addUndeclared(account, state.login(count.login), count.connection);
      }
    }
  }

  /** A site logs its early writes before any fence that it passes on. */
  private boolean isOpen(UndeclaredIds.Span span, Site fencedFrom) {
    return counts.stream().anyMatch(count -> count.connection == span.connection())
        || (earlyWrites.mayYetLog(span)
            && Objects.requireNonNull(state.login(span.login()).licence).site() != fencedFrom);
  }

  /** An emitter sends nothing that is decided after the next grant, whose position is its epoch. */
  private void addUndeclared(Account account, Login login, long connection) {
    UndeclaredIds.Span span =
        new UndeclaredIds.Span(
            login.name(),
            login.venue(),
            connection,
            state.position(),
            account.series,
            account.track(login.venue()).seenId,
            OrderIds.of(account.epoch, 0));
    List<Long> declared = List.copyOf(account.inherited.doubtful.keySet());
    account.inherited.undeclared.add(new UndeclaredIds(new UndeclaredIds.Saved(span, declared)));
  }

  private boolean isUndeclared(LostWriteCount count, OrderIds.Parts id) {
    Account account = book.knownAccount(id.strategy());
    return account != null
        && account.inherited.isUndeclared(count.connection, id.series(), id.id());
  }

  /** Ends a takeover. */
  public void open(Login login) {
    long firstUnconsumed = login.firstUnconsumed();
    List<AwaitedRequest> dead = login.open(state.timeNs());
    for (LostWriteCount count : of(login)) {
      count.onOpened(firstUnconsumed);
      // They may be sent again, and those answers must not count.
      dead.forEach(one -> count.logged.remove(one.request().id()));
    }
    router.giveBack(dead);
    endBalanced();
  }

  public void onRenumbered(Login login) {
    of(login).forEach(LostWriteCount::onRenumbered);
  }

  /** Counts the venue's news, and books it as soon as the intents that it concerns are known. */
  public void apply(Login login, Execution heard) {
    if (counts.isEmpty() && book.parking.isEmpty()) {
      answers.apply(login, heard);
      return;
    }
    Execution news = heard;
    String id = news.clientOrderId();
    OrderIds.Parts parts = Book.parse(id).orElse(null);
    boolean unlogged = false;
    boolean reveals = false;
    for (LostWriteCount count : of(login)) {
      news = count.isInexact(news.refusedNumber()) ? news.withoutNumber() : news;
      boolean suspected = parts != null && count.suspects(parts);
      boolean undeclared = parts != null && isUndeclared(count, parts);
      boolean unfenced =
          parts != null
              && suspected
              && book.account(parts.strategy()).inherited.reign.endPosition() == 0;
      if (!REPLIES.contains(news.kind())
          && (suspected || undeclared || count.logged.contains(id))) {
        reveals |= count.onNamed(id) && (undeclared || unfenced);
        unlogged |= suspected;
      }
    }
    LiveOrder order = book.find(news);
    OrderIds.Parts subject = parts != null ? parts : Book.parse(news.originalId()).orElse(null);
    int strategy = order != null ? order.root.strategy : subject != null ? subject.strategy() : -1;
    InheritedIntents.Parked parked = new InheritedIntents.Parked(login.name(), news, reveals);
    if (unlogged || book.parking.contains(strategy)) {
      book.parking.add(strategy);
      book.account(strategy).inherited.parked.add(parked);
      bookParked(book.account(strategy));
    } else {
      book(parked);
    }
    endBalanced();
  }

  /** Does nothing before the fence. */
  public void bookParked(Account account) {
    if (account.right != Account.Right.FENCING) {
      return;
    }
    for (InheritedIntents.Parked next; (next = account.inherited.parked.poll()) != null; ) {
      book(next);
    }
    account.inherited.chased.clear();
    book.parking.remove(account.strategy);
  }

  private void book(InheritedIntents.Parked parked) {
    Login login = state.login(parked.login());
    OrderIds.Parts id = Book.parse(parked.news().clientOrderId()).orElse(null);
    Account account = id == null ? null : book.knownAccount(id.strategy());
    if (id != null && account != null && id.series() == account.series) {
      if (account.inherited.doubtful.containsKey(id.id())
          || (parked.reveals() && book.find(id.text()) == null)) {
        adoptNamed(account, id, login, parked.news());
      }
    }
    answers.apply(login, parked.news());
  }

  private void adoptNamed(Account account, OrderIds.Parts id, Login login, Execution news) {
    byte[] declared = account.inherited.doubtful.get(id.id());
    LiveOrder changed = book.find(news, account);
    Order standIn = StandIns.of(id, news, changed, login.venue());
    if (declared != null && !StandIns.belies(news, changed, OrderBytes.read(declared))) {
      adopt(account, OrderBytes.read(declared), login);
    } else if (standIn == null) {
      login.stop("the venue gives no symbol and side for " + id.text() + ", which is unknown here");
    } else {
      effects.onAlarm(
          "a lost site sent %s, which the other replica of %s has not made. It is booked as the venue reports it, and cancelled"
              .formatted(id.text(), account.name));
      adopt(account, standIn, login).doomed = true;
    }
  }

  /** Its number is unknown, so it gets one that no cut, resend or reject can name. */
  private LiveOrder adopt(Account account, Order intent, Login login) {
    InheritedIntents inherited = account.inherited;
    inherited.doubtful.remove(intent.id);
    inherited.onLogged(account.series, intent.id);
    long number = Math.min(0, login.requests.isEmpty() ? 0 : login.requests.firstNumber()) - 1;
    LiveOrder order =
        router.addWritten(
            login,
            new LiveOrder.Request(
                number,
                account.clientOrderId(intent),
                intent,
                inherited.reign.epoch(),
                inherited.reign.endPosition() == 0 ? state.timeNs() : inherited.reign.endNs()));
    order.doomed |= inherited.cancelled.covers(order.root);
    return order;
  }

  private void endBalanced() {
    for (LostWriteCount count : counts.stream().filter(LostWriteCount::balances).toList()) {
      counts.remove(count);
      router.giveBack(unanswered(count).toList());
      router.advanceAll();
    }
  }

  private Stream<AwaitedRequest> unanswered(LostWriteCount count) {
    return state.login(count.login).requests.from(Long.MIN_VALUE).stream()
        .filter(one -> count.logged.contains(one.request().id()));
  }

  /** Returns whether a track has a request that may yet prove dead, and which none may pass. */
  public boolean blocks(StrategyTrack track) {
    for (int i = 0; i < counts.size(); i++) {
      for (String id : counts.get(i).logged) {
        LiveOrder order = book.find(id);
        if (order != null && order.awaited(id) != null && book.trackOf(order) == track) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether an account's {@code FENCED} must wait. */
  public boolean holds(Account account) {
    return book.parking.contains(account.strategy) || !doubts(account).isEmpty();
  }

  public void onTrading(Account account) {
    counts.forEach(count -> count.suspects.remove(account.strategy));
    counts.removeIf(
        count ->
            count.isRenumbered()
                && count.suspects.isEmpty()
                && unanswered(count).findAny().isEmpty());
  }

  public Stream<Doubt> doubts() {
    return book.accounts().stream().flatMap(account -> doubts(account).stream());
  }

  private List<Doubt> doubts(Account account) {
    if (counts.isEmpty()) {
      return List.of();
    }
    List<Doubt> doubts = new ArrayList<>();
    for (byte[] bytes : account.inherited.doubtful.values()) {
      Order intent = OrderBytes.read(bytes);
      LostWriteCount count = countOf(account, intent);
      if (count != null) {
        doubts.add(new Doubt(account, intent, count));
      }
    }
    return doubts;
  }

  private @Nullable LostWriteCount countOf(Account account, Order intent) {
    for (LostWriteCount count : counts) {
      LostWriteCount.Suspect suspect = count.suspects.get(account.strategy);
      boolean suspected =
          suspect != null
              && intent.id > suspect.seenId()
              && intent.causeTimeNs <= suspect.ceilingNs();
      if ((suspected || account.inherited.isUndeclared(count.connection, account.series, intent.id))
          && state.login(count.login).venue() == account.trackOf(intent).venue) {
        return count;
      }
    }
    return null;
  }

  /** Books an intent in doubt that an operator is about to settle. Returns a refusal, or empty. */
  public String adoptToSettle(String id) {
    for (Doubt doubt : doubts().filter(one -> one.id().equals(id)).toList()) {
      if (state.isAtLeast4() && state.timeNs() - doubt.sinceNs() <= Answers.OVERDUE_NS) {
        return id + " came into doubt a moment ago, and the venue may yet answer";
      }
      adopt(doubt.account, doubt.intent, state.login(doubt.count.login));
      doubt.count.logged.add(id);
    }
    return "";
  }

  private List<LostWriteCount> of(Login login) {
    return counts.stream().filter(count -> count.login.equals(login.name())).toList();
  }
}
