package dev.twinlane.gateway.state;

import dev.twinlane.gateway.former.FormerRelease;
import dev.twinlane.gateway.former.LostWriteCount;
import dev.twinlane.gateway.state.fill.FillSearch;
import dev.twinlane.gateway.state.fill.KeptCopies;
import dev.twinlane.gateway.state.login.Connections;
import dev.twinlane.gateway.state.login.Holding;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.login.LoginChoice;
import dev.twinlane.gateway.state.login.Pace;
import dev.twinlane.gateway.state.login.Spread;
import dev.twinlane.gateway.state.order.Account;
import dev.twinlane.gateway.state.order.Admission;
import dev.twinlane.gateway.state.order.Book;
import dev.twinlane.gateway.state.order.LiveOrder;
import dev.twinlane.gateway.state.order.Router;
import dev.twinlane.gateway.state.order.StrategyTrack;
import dev.twinlane.gateway.state.order.Transitions;
import dev.twinlane.gateway.state.order.Uncancelled;
import dev.twinlane.gateway.state.report.Answers;
import dev.twinlane.gateway.state.report.Copies;
import dev.twinlane.gateway.state.report.CopyJudge;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Site;
import dev.twinlane.io.Versions;
import dev.twinlane.wire.SymbolTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All that the gateway knows, as of one position of its log. */
public final class GatewayState {

  /** A closing auction's fills come a little after the close. */
  public static final long AUCTION_NS = 60_000_000_000L;

  private final Effects effects;
  private final Tenure[] tenures;
  private final TreeMap<String, Login> logins = new TreeMap<>();
  private List<Login> loginsInOrder = List.of();
  private final List<String> venues = new ArrayList<>();
  private final List<List<Login>> loginsByVenue = new ArrayList<>();
  private final List<KeptCopies> copiesByVenue = new ArrayList<>();
  private final Feed feed;
  private final ReportStream reports;
  private final Book book;
  private final Days days;
  private final LoginChoice choice = new LoginChoice(this);
  private final Spread spread = new Spread(this);
  private Appliers appliers;

  /** Null unless the log is at version 3, or a holder of that time has left writes in doubt. */
  private @Nullable FormerRelease former;

  private long position;
  private long timeNs;
  private long identity;
  private Summary.Version version;
  private SymbolTable symbols;

  /** A strategy can send nothing to a venue. */
  public record Held(int strategy, int venue) {}

  /** Starts from a {@link #summary}, or from nothing if that is empty. */
  public GatewayState(byte[] summary, Effects effects) {
    Summary.Whole whole = Summary.unpack(summary);
    Summary saved = whole.summary();
    this.effects = effects;
    version = saved.version();
    position = saved.position();
    timeNs = saved.timeNs();
    identity = saved.identity();
    symbols = saved.symbols();

    tenures = saved.tenures().toArray(Tenure[]::new);
    saved
        .logins()
        .forEach(
            login -> logins.put(login.holding().login(), new Login(login, effects, this::version)));
    for (int i = 0; i < saved.paces().size(); i++) {
      login(saved.logins().get(i).holding().login()).requests.pace.load(saved.paces().get(i));
    }
    venues.addAll(saved.venues());
    saved.copies().forEach(one -> copiesByVenue.add(new KeptCopies(one)));
    sortLogins();
    feed = new Feed(saved.feed(), effects);
    reports = new ReportStream(saved.reports(), feed, this::isAtLeast4);
    book = new Book(whole.book(), logins, effects, this::version);
    days = new Days(this, book, effects, saved.awaitsAuction());
    appliers = chooseAppliers(saved.ownCancels(), saved.counts());
  }

  private Appliers chooseAppliers(long ownCancels, List<LostWriteCount.Saved> counts) {
    if (FormerRelease.hasLeftSomething(this, book, !counts.isEmpty())) {
      former = new FormerRelease(this, book, ownCancels, counts, effects);
      return former.appliers();
    }
    former = null;
    Router router = new Router(this, book, ownCancels, effects);
    Answers answers =
        new Answers(this, book, router, new Transitions(this, book, effects), effects);
    return new Appliers(router, answers, new Connections(this, router, answers, effects));
  }

  /** Chooses anew, once the version has risen or the last early write is accounted for. */
  private void reviewAppliers() {
    if (former != null && former.isOutdated()) {
      appliers = chooseAppliers(router().ownCancels(), former.savedCounts());
      book.noteAllThatAreDue();
    }
  }

  /** Throws {@link MalformedException} if a summary cannot be read. */
  public static void check(byte[] summary) {
    Summary.unpack(summary);
  }

  /**
   * Takes the state as it is now, for any thread to encode. That is quick once {@link #saveOrders}
   * has said so.
   */
  public Supplier<byte[]> summary() {
    Supplier<Book.Stored> savedBook = book.saved();
    Summary rest =
        new Summary(
            version,
            position,
            timeNs,
            identity,
            List.of(tenures),
            List.copyOf(venues),
            logins.values().stream().map(Login::saved).toList(),
            feed.saved(),
            reports.saved(),
            Book.Saved.EMPTY,
            former == null ? List.of() : former.savedCounts(),
            router().ownCancels(),
            days.awaitsAuction(),
            symbols,
            version() < 5
                ? List.of()
                : logins.values().stream().map(login -> login.requests.pace.saved()).toList(),
            judgesCopies() ? copiesByVenue.stream().map(KeptCopies::saved).toList() : List.of());
    return () -> rest.pack(savedBook.get());
  }

  /**
   * Prepares at most so many changed orders for the next summary. Returns whether no more need
   * that, for a summary now or for the time being.
   */
  public boolean saveOrders(int most, boolean forASummary) {
    return book.saveSome(most, forASummary);
  }

  /** Returns how many orders are not finished. */
  public int openOrders() {
    return book.size();
  }

  public Admission admission() {
    return new Admission(this, book);
  }

  /** Returns the cluster version, which fixes what may be logged and how it is applied. */
  public int version() {
    return version.number();
  }

  public boolean isAtLeast4() {
    return version.number() >= 4;
  }

  private void raiseVersion(int number, String release) {
    if (number > version.number()) {
      Versions.OWN.requireKnown(number, release);
      version = new Summary.Version(number, release);
      // Up to version 4 each member has measured these by itself.
      logins.values().forEach(login -> login.requests.pace.load(Pace.Saved.UNKNOWN));
      reviewAppliers();
    }
  }

  public long position() {
    return position;
  }

  /** Returns the latest time that a leader or the venue has named. */
  public long timeNs() {
    return timeNs;
  }

  public ReportStream.Occasion now(String reason) {
    return new ReportStream.Occasion(timeNs, reason);
  }

  /** Returns a number that only this log has. */
  public long identity() {
    return identity;
  }

  public SymbolTable symbols() {
    return symbols;
  }

  /** See {@link SymbolTable.News#closedDay}. */
  public int closedDay() {
    return feed.isOpen() ? SymbolTable.MARKET_OPEN : feed.today();
  }

  public Tenure tenure(Site site) {
    return tenures[site.ordinal()];
  }

  /** Returns how long ago a site's last input was logged. */
  public long silentNs(Site site) {
    return timeNs - tenure(site).heardNs();
  }

  public List<Login> logins() {
    return loginsInOrder;
  }

  /** Returns the venues' names, by number. */
  public List<String> venues() {
    return venues;
  }

  public List<Login> loginsAt(int venue) {
    return venue < venues.size() ? loginsByVenue.get(venue) : List.of();
  }

  private void sortLogins() {
    loginsInOrder = List.copyOf(logins.values());
    loginsByVenue.clear();
    venues.forEach(name -> loginsByVenue.add(new ArrayList<>()));
    logins.values().forEach(login -> loginsByVenue.get(login.venue()).add(login));
    while (copiesByVenue.size() < venues.size()) {
      copiesByVenue.add(new KeptCopies(KeptCopies.Saved.EMPTY));
    }
  }

  /** Returns the holding of an order login, which is free if it was never heard of. */
  public Holding holding(String login) {
    Login known = logins.get(login);
    return known == null ? Holding.free(login) : known.holding();
  }

  public @Nullable Login knownLogin(String name) {
    return logins.get(name);
  }

  public Login login(String name) {
    return Objects.requireNonNull(logins.get(name));
  }

  /** Returns whether a holder of release 0.4 may have written what is not logged. */
  public boolean mayLackWrites() {
    return former != null;
  }

  /** Returns the intents that such a holder may have written. */
  Stream<Waits.Unanswered> unlogged() {
    return former == null ? Stream.empty() : former.doubts();
  }

  public LoginChoice choice() {
    return choice;
  }

  public Spread spread() {
    return spread;
  }

  public Waits waits() {
    return new Waits(this, book, appliers.answers());
  }

  public Days days() {
    return days;
  }

  Router router() {
    return appliers.router();
  }

  public Feed feed() {
    return feed;
  }

  public ReportStream reports() {
    return reports;
  }

  /** Returns the searches for forgotten fills that reports are waiting for. */
  public List<FillSearch> fillSearches() {
    return book.executions.wanted();
  }

  /** Returns what still rests though the gateway is to cancel it. */
  public List<Uncancelled> uncancelled() {
    return Uncancelled.in(book);
  }

  /** Returns the symbol of the order that a ClOrdID finds, or -1. */
  public int symbolOfOrder(String id) {
    return book.symbolOf(id);
  }

  public Copies copies() {
    return new Copies(this, book);
  }

  /** Returns whether the log keeps and judges copies, and not the holders of the drop copies. */
  public boolean judgesCopies() {
    return version() >= KeptCopies.SINCE;
  }

  public CopyJudge copyJudge() {
    return new CopyJudge(this, book, appliers.answers(), effects);
  }

  public KeptCopies keptCopies(int venue) {
    return copiesByVenue.get(venue);
  }

  public long restingOrders() {
    return book.resting();
  }

  /** Returns whether no intent is queued, unanswered or resting. */
  public boolean isIdle() {
    return book.size() == 0
        && book.parking.isEmpty()
        && unlogged().findAny().isEmpty()
        && book.accounts().stream().noneMatch(Account::hasQueued);
  }

  /** Moves on to a position of the log. What stands there is applied next, if anything. */
  public void moveTo(long newPosition, long leadersTimeNs) {
    position = newPosition;
    onReached(leadersTimeNs);
  }

  public void onReached(long reachedNs) {
    timeNs = Math.max(timeNs, reachedNs);
  }

  /** Takes an input's number if it is the next of its site's tenure. If not, the input is void. */
  public boolean admit(Site site, long life, long number) {
    Tenure tenure = tenure(site);
    boolean isNext = tenure.present() && tenure.life() == life && tenure.next() == number;
    if (isNext) {
      tenures[site.ordinal()] = tenure.heard(timeNs);
    }
    return isNext;
  }

  /** Begins a tenure, unless the request is out of date. */
  public void join(Site site, long life, Input.Join join) {
    if (join.generation() != tenure(site).generation()) {
      return;
    }
    raiseVersion(
        join.versions().toLead(version.number(), identity == 0), join.versions().release());
    identity = identity == 0 ? life : identity;
    appliers.connections().free(site, "its holder, " + site.label() + ", began anew");
    tenures[site.ordinal()] = tenure(site).begun(life, timeNs);
    for (int number = 0; number < join.venues().size(); number++) {
      list(number, join.venues().get(number));
    }
  }

  private void list(int number, Input.Join.Venue venue) {
    if (number == venues.size()) {
      venues.add(venue.name());
      feed.addVenue(timeNs);
    }
    feed.setBorrowsPrices(number, venue.borrowsPrices());
    Stream.concat(venue.logins().stream(), venue.dropCopyLogins().stream())
        .forEach(name -> logins.putIfAbsent(name, new Login(number, name, effects, this::version)));
    sortLogins();
    for (Login login : loginsAt(number)) {
      login.listed = venue.logins().contains(login.name());
      if (judgesCopies()) {
        keptCopies(number).onListed(login, login.listed);
      }
      login.throttle.setRate(venue.rate());
      login.detour.allowed = venue.crossCancel();
      login.standing.isEvictable = venue.evicts();
      login.standing.isDropCopy = venue.dropCopyLogins().contains(login.name());
      login.standing.hasDropCopy = !venue.dropCopyLogins().isEmpty();
    }
  }

  /** Applies an input that was {@linkplain #admit admitted}. Returns a refusal, or empty. */
  public String apply(Site site, Input input) {
    String refusal =
        former == null ? dispatch(site, input) : former.apply(site, input, this::dispatch);
    book.onApplied();
    reviewAppliers();
    return refusal;
  }

  private String dispatch(Site site, Input input) {
    if (input instanceof Input.OnConnection news) {
      return appliers.connections().onConnection(news);
    } else if (input instanceof Input.Submit submit) {
      router().submit(submit);
    } else if (input instanceof Input.Pulse pulse) {

      onPulse(site, pulse);
    } else if (input instanceof Input.Fence fence) {
      router().fence(site, fence);
    } else if (input instanceof Input.Declare || input instanceof Input.Found) {
      return ""; // Only a FormerRelease has a use for these.
    } else if (input instanceof Input.Halt halt) {
      router().halt(halt);
    } else if (input instanceof Input.Recall recall) {
      router().recall(recall);

    } else if (input instanceof Input.Searched searched) {
      appliers.answers().onSearched(searched);
    } else if (input instanceof Input.CloseVenue close) {
      days.closeVenue(close);
    } else if (input instanceof Input.AwaitOpen opening) {
      feed.await(opening);
    } else if (input instanceof Input.Evict evict) {
      evict(site.other(), evict.generation());
    } else if (input instanceof Input.Seize seize) {
      appliers.connections().seize(site.other(), seize.connection());
    } else if (input instanceof Input.Connect connect) {
      return appliers.connections().connect(site, connect);
    } else if (input instanceof Input.ConnectData connect) {
      return feed.connect(connect, site) ? "" : "no data is wanted";
    } else if (input instanceof Input.Reading reading) {
      onReached(reading.isSet() ? reading.timeNs() : 0);
    } else {
      return command(input);
    }
    return "";
  }

  private void onPulse(Site site, Input.Pulse pulse) {
    reports.dropBelow(pulse.reportsLogged());
    long readUpToNs = timeNs;
    boolean anyUnheard =
        logins.values().stream().anyMatch(login -> login.hearing.isUnheard(timeNs));
    for (Login login : logins.values()) {
      if (login.holding().isAt(site)) {
        login.onHoldersPulse(timeNs, pulse.nextDueNs());
      }
      if (version() >= 5) {
        login.standing.onPulse(site, timeNs);
      }
      appliers.answers().query(login);
      login.onTime(timeNs, feed, anyUnheard);
      readUpToNs = Math.min(readUpToNs, login.hearing.readUpToNs());
    }
    if (judgesCopies()) {
      copyJudge().onPulse();
    }
    reports.onCompleteUpTo(Math.min(readUpToNs, appliers.answers().bookedUpToNs()));
    feed.onTime(timeNs);
    if (version() >= 5) {
      spread.onPulse();
    }
    router().onPulse();
    days.onTime();
    router().advanceAll();
  }

  private String command(Input input) {
    if (input instanceof Input.OpenDay open) {
      return days.openDay(open.day());
    } else if (input instanceof Input.CloseDay close) {
      return days.closeDay(close);
    } else if (input instanceof Input.Settle settle) {
      return settle(settle.clientOrderId(), settle.accepted());
    } else if (input instanceof Input.Restart restart) {
      return appliers.connections().restart(restart);
    } else if (input instanceof Input.Silence silence) {
      return appliers.connections().silence(silence.login());
    } else if (input instanceof Input.Finalize order) {
      raiseVersion(order.version(), order.release());
      return "";
    } else if (input instanceof Input.Relist change) {
      String refusal = symbols.refusal(change.changes(), closedDay());
      symbols = refusal.isEmpty() ? symbols.plus(change.changes()) : symbols;
      return refusal;
    }
    throw new IllegalArgumentException("no rule applies " + input);
  }

  /** A settled request overtakes no earlier one that may yet have to be sent again. */
  private String settle(String id, boolean accepted) {
    LiveOrder order = book.find(id);
    LiveOrder.Request request = order == null ? null : order.awaited(id);
    if (order == null
        || request == null
        || !order.login.requests.mayLoseOneBefore(request.number(), order.root.strategy)) {
      return appliers.answers().settle(id, accepted);
    }
    StrategyTrack track = book.trackOf(order);
    long answeredId = track.answeredId;
    String refusal = appliers.answers().settle(id, accepted);
    track.answeredId = answeredId;
    return refusal;
  }

  private void evict(Site site, long generation) {
    if (tenure(site).present() && tenure(site).generation() == generation) {
      tenures[site.ordinal()] = tenure(site).ended();
      appliers.connections().free(site, "its holder, " + site.label() + ", fell silent");
      effects.onNote(site.label() + " has fallen silent, and holds no login now");
    }
  }
}
