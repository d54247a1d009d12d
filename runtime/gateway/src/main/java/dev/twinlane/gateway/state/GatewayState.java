package dev.twinlane.gateway.state;

import dev.twinlane.io.Codec;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Site;
import dev.twinlane.io.Versions;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.SymbolTable;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/** All that the gateway knows, as of one position of its log. */
public final class GatewayState {
  /**
   * New orders avoid a login whose holder has been silent for this long, or whose way to the venue
   * takes as long, if another is open.
   */
  private static final long LIVELY_NS = 100_000_000L;

  private static final long HELD_NS = 500_000_000L;

  /** A closing auction's fills come a little after the close. */
  public static final long AUCTION_NS = 60_000_000_000L;

  private static final String VOID = "it names a connection that has ended";
  private static final Codec<Summary> SUMMARY = Codec.of(Summary.class);
  private static final Codec<Packed> PACKED = Codec.of(Packed.class);

  private final Effects effects;
  private final Tenure[] tenures;
  private final TreeMap<String, Login> logins = new TreeMap<>();
  private final List<String> venues = new ArrayList<>();
  private final List<List<Login>> loginsByVenue = new ArrayList<>();
  private final Feed feed;
  private final ReportStream reports;
  private final Book book;
  private final Router router;
  private final Answers answers;
  private final EarlyWrites earlyWrites;
  private final LostWriteCounts counts;
  private final Strays strays;
  private long position;
  private long timeNs;
  private long identity;
  private Version version;
  private SymbolTable symbols;

  /** Whether orders for the closing auction are yet to be cancelled. */
  private boolean awaitsAuction;

  /** A strategy can send nothing to a venue. */
  public record Held(int strategy, int venue) {}

  /** A request whose fate is unknown. */
  public record Unanswered(String clientOrderId, int strategy, String login, long sentNs) {}

  /** A cluster version, and a release that knows it. */
  record Version(int number, String release) {}

  /** Its form never changes, so that any release can tell whether it may read the rest. */
  record Packed(Version version, byte[] deflated) {}

  record Summary(
      Version version,
      long position,
      long timeNs,
      long identity,
      List<Tenure> tenures,
      List<String> venues,
      List<Login.Saved> logins,
      Feed.Saved feed,
      ReportStream.Saved reports,
      Book.Saved book,
      List<LostWriteCount.Saved> counts,
      long ownCancels,
      boolean awaitsAuction,
      SymbolTable symbols) {
    static final Summary EMPTY =
        new Summary(
            new Version(0, ""),
            0,
            0,
            0,
            List.of(Tenure.NONE, Tenure.NONE),
            List.of(),
            List.of(),
            Feed.Saved.EMPTY,
            ReportStream.Saved.EMPTY,
            Book.Saved.EMPTY,
            List.of(),
            0,
            false,
            SymbolTable.EMPTY);

    /** It must fit into a full disk's reserve, and its orders and fills are much alike. */
    byte[] pack() {
      try (InputStream packed =
          new DeflaterInputStream(new ByteArrayInputStream(SUMMARY.toBytes(this)))) {
        return PACKED.toBytes(new Packed(version, packed.readAllBytes()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    static Summary unpack(byte[] bytes) {
      if (bytes.length == 0) {
        return EMPTY;
      }
      Packed packed = PACKED.fromBytes(bytes);
      Versions.OWN.requireKnown(packed.version.number, packed.version.release);
      try (InputStream plain = new InflaterInputStream(new ByteArrayInputStream(packed.deflated))) {
        return SUMMARY.fromBytes(plain.readAllBytes());
      } catch (IOException e) {
        throw new MalformedException("the gateway's summary cannot be unpacked: " + e.getMessage());
      }
    }
  }

  /** Starts from a {@link #summary}, or from nothing if that is empty. */
  public GatewayState(byte[] summary, Effects effects) {
    Summary saved = Summary.unpack(summary);
    this.effects = effects;
    version = saved.version;
    position = saved.position;
    timeNs = saved.timeNs;
    identity = saved.identity;
    symbols = saved.symbols;
    awaitsAuction = saved.awaitsAuction;
    tenures = saved.tenures.toArray(Tenure[]::new);
    saved.logins.forEach(
        login -> logins.put(login.holding().login(), new Login(login, effects, this::isAtLeast4)));
    venues.addAll(saved.venues);
    sortLogins();
    feed = new Feed(saved.feed, effects);
    reports = new ReportStream(saved.reports, feed, this::isAtLeast4);
    book = new Book(saved.book, logins, effects, this::isAtLeast4);
    router = new Router(this, book, saved.ownCancels, effects);
    answers = new Answers(this, book, router, effects);
    earlyWrites = new EarlyWrites(this, book, router);
    counts = new LostWriteCounts(this, book, router, answers, effects, saved.counts);
    strays = new Strays(this, book, router);
  }

  /** Throws {@link MalformedException} if a summary cannot be read. */
  public static void check(byte[] summary) {
    Summary.unpack(summary);
  }

  /** Copies the state now. Any thread may then encode the copy. */
  public Supplier<byte[]> summary() {
    Summary copy =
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
            book.saved(),
            counts.saved(),
            router.ownCancels(),
            awaitsAuction,
            symbols);
    return copy::pack;
  }

  /** Returns the cluster version, which fixes what may be logged and how it is applied. */
  public int version() {
    return version.number;
  }

  boolean isAtLeast4() {
    return version.number >= 4;
  }

  private void raiseVersion(int number, String release) {
    if (number > version.number) {
      Versions.OWN.requireKnown(number, release);
      version = new Version(number, release);
    }
  }

  public long position() {
    return position;
  }

  /** Returns the latest time that a leader or the venue has named. */
  public long timeNs() {
    return timeNs;
  }

  ReportStream.Occasion now(String reason) {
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

  public Collection<Login> logins() {
    return logins.values();
  }

  /** Returns the venues' names, by number. */
  public List<String> venues() {
    return venues;
  }

  List<Login> loginsAt(int venue) {
    return venue < venues.size() ? loginsByVenue.get(venue) : List.of();
  }

  private void sortLogins() {
    loginsByVenue.clear();
    venues.forEach(name -> loginsByVenue.add(new ArrayList<>()));
    logins.values().forEach(login -> loginsByVenue.get(login.venue()).add(login));
  }

  /** Returns the holding of an order login, which is free if it was never heard of. */
  public Holding holding(String login) {
    Login known = logins.get(login);
    return known == null ? Holding.free(login) : known.holding();
  }

  Login login(String name) {
    return Objects.requireNonNull(logins.get(name));
  }

  /**
   * Returns whether a holder may have written {@linkplain EarlyWrites early} what is not logged.
   */
  public boolean mayLackWrites() {
    return !isAtLeast4()
        || !counts.isEmpty()
        || logins.values().stream().anyMatch(login -> login.licence != null);
  }

  EarlyWrites earlyWrites() {
    return earlyWrites;
  }

  LostWriteCounts counts() {
    return counts;
  }

  public Feed feed() {
    return feed;
  }

  public ReportStream reports() {
    return reports;
  }

  /** Returns the forgotten fills that busts are waiting for. */
  public List<BookedFill.Key> soughtFills() {
    return version() < Execution.CHECKED_FROM ? book.executions.sought() : List.of();
  }

  /** Takes the place of {@link #soughtFills} from version 4. */
  public List<FillSearch> fillSearches() {
    return book.executions.wanted();
  }

  /** Returns what still rests though the gateway is to cancel it. */
  public List<Uncancelled> uncancelled() {
    return version() < Execution.CHECKED_FROM ? List.of() : Uncancelled.in(book);
  }

  public long restingOrders() {
    return book.unfinished().filter(LiveOrder::rests).count();
  }

  /** Returns whether no intent is queued, unanswered or resting. */
  public boolean isIdle() {
    return book.parking.isEmpty()
        && counts.doubts().findAny().isEmpty()
        && book.accounts().stream().allMatch(one -> !one.hasQueued() && one.orders.isEmpty());
  }

  /** Returns who has waited a while for an answer or a login. */
  public List<Held> held() {
    Set<Held> held = new LinkedHashSet<>();
    book.tracks()
        .filter(track -> track.queue.waitedNs(timeNs) > HELD_NS)
        .forEach(track -> held.add(new Held(track.account.strategy, track.venue)));
    for (Login login : logins.values()) {
      if (!login.holding().isOpen() || login.isStalled(timeNs)) {
        login
            .unansweredBefore(timeNs - HELD_NS)
            .filter(one -> !one.request().isOwn())
            .forEach(one -> held.add(new Held(one.order().root.strategy, login.venue())));
      }
    }
    counts
        .doubts()
        .filter(doubt -> timeNs - doubt.sinceNs() > HELD_NS)
        .forEach(
            doubt ->
                held.add(new Held(doubt.account().strategy, login(doubt.count().login).venue())));
    return List.copyOf(held);
  }

  /** Returns the requests that the venue should have answered by now. */
  public Stream<Unanswered> overdue() {
    Stream<Unanswered> unlogged =
        counts
            .doubts()
            .filter(doubt -> timeNs - doubt.sinceNs() > Answers.OVERDUE_NS)
            .map(
                doubt ->
                    new Unanswered(
                        doubt.id(),
                        doubt.account().strategy,
                        doubt.count().login,
                        doubt.sinceNs()));
    Stream<Unanswered> logged =
        logins.values().stream()
            .flatMap(answers::overdue)
            .map(
                one ->
                    new Unanswered(
                        one.request().id(),
                        one.order().root.strategy,
                        one.order().login.name(),
                        one.request().sentNs()));
    return Stream.concat(logged, unlogged);
  }

  /** Moves on to a position of the log. What stands there is applied next, if anything. */
  public void moveTo(long newPosition, long leadersTimeNs) {
    position = newPosition;
    timeNs = Math.max(timeNs, leadersTimeNs);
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
    raiseVersion(join.versions().toLead(version.number, identity == 0), join.versions().release());
    identity = identity == 0 ? life : identity;
    free(site, "its holder, " + site.label() + ", began anew");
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
    venue
        .logins()
        .forEach(
            name -> logins.putIfAbsent(name, new Login(number, name, effects, this::isAtLeast4)));
    sortLogins();
    for (Login login : loginsAt(number)) {
      login.listed = venue.logins().contains(login.name());
      login.throttle.setRate(venue.rate());
    }
  }

  /** Applies an input that was {@linkplain #admit admitted}. Returns a refusal, or empty. */
  public String apply(Site site, Input input) {
    if (input instanceof Input.OnConnection news) {
      return onConnection(site, news);
    } else if (input instanceof Input.Submit submit) {
      router.submit(submit);
    } else if (input instanceof Input.Pulse pulse) {
      earlyWrites.raiseCeiling(site, pulse.nextDueNs());
      onPulse(site, pulse);
    } else if (input instanceof Input.Fence fence) {
      router.fence(site, fence);
    } else if (input instanceof Input.Declare intent) {
      book.account(OrderBytes.read(intent.order()).strategy).inherited.declare(intent);
    } else if (input instanceof Input.Halt halt) {
      router.halt(halt);
    } else if (input instanceof Input.Recall recall) {
      router.recall(recall);
    } else if (input instanceof Input.Found found) {
      answers.onFound(login(found.fill().login()), found.fill());
    } else if (input instanceof Input.Searched searched) {
      answers.onSearched(searched);
    } else if (input instanceof Input.CloseVenue close) {
      book.endedBy(close).forEach(router::doom);
      if (close.auctionToo()) {
        feed.onSessionOver(close.venue(), close.closedNs());
      }
    } else if (input instanceof Input.Evict evict) {
      evict(site.other(), evict.generation());
    } else if (input instanceof Input.Connect connect) {
      return connect(site, connect);
    } else if (input instanceof Input.ConnectData connect) {
      return feed.connect(connect, site) ? "" : "no data is wanted";
    } else if (input instanceof Input.Reading reading) {
      timeNs = Math.max(timeNs, reading.isSet() ? reading.timeNs() : 0);
    } else {
      return command(input);
    }
    return "";
  }

  /** Only a cancel can show which orders have outlived a reset. */
  private String connect(Site site, Input.Connect connect) {
    Login login = logins.get(connect.login());
    if (login == null || !login.holding().isFree() || login.licence != null) {
      return "the login is not free";
    } else if (login.countsFromBefore(connect.resetNs())) {
      if (!login.followReset(connect.resetNs())) {
        return "the login has stopped";
      }
      counts.onRenumbered(login);
      doomAllOf(login);
    }
    login.connect(site, connect.connection(), connect.resetFlag());
    return "";
  }

  private void doomAllOf(Login login) {
    book.unfinished().filter(one -> one.login == login).forEach(router::doom);
  }

  private void onPulse(Site site, Input.Pulse pulse) {
    reports.dropBelow(pulse.reportsLogged());
    long readUpToNs = timeNs;
    boolean anyUnheard = logins.values().stream().anyMatch(login -> login.isUnheard(timeNs));
    for (Login login : logins.values()) {
      if (isAtLeast4() && login.holding().isAt(site)) {
        login.onHoldersPulse(timeNs, pulse.nextDueNs());
      }
      answers.query(login);
      login.onTime(timeNs, feed.isOpen(), anyUnheard);
      readUpToNs = Math.min(readUpToNs, login.readUpToNs());
    }
    reports.onCompleteUpTo(Math.min(readUpToNs, answers.bookedUpToNs()));
    feed.onTime(timeNs);
    if (awaitsAuction && timeNs - feed.day(feed.today()).closeNs() > AUCTION_NS) {
      endAuction();
    }
    router.advanceAll();
    strays.cancelWhereDue();
  }

  /** Returns whether no order may rest any more. */
  boolean hasEndedTheDay() {
    return !feed.isOpen() && !awaitsAuction;
  }

  private String command(Input input) {
    if (input instanceof Input.OpenDay open) {
      return openDay(open.day());
    } else if (input instanceof Input.CloseDay close) {
      return closeDay(close);
    } else if (input instanceof Input.Settle settle) {
      return settle(settle.clientOrderId(), settle.accepted());
    } else if (input instanceof Input.Restart restart) {
      return restart(restart);
    } else if (input instanceof Input.Finalize order) {
      raiseVersion(order.version(), order.release());
      return "";
    } else if (input instanceof Input.Relist change) {
      String refusal = symbols.refusal(change.symbol(), change.instrument(), closedDay());
      symbols = refusal.isEmpty() ? symbols.plus(change.symbol(), change.instrument()) : symbols;
      return refusal;
    }
    throw new IllegalArgumentException("no rule applies " + input);
  }

  /** A settled request overtakes no earlier one that may yet have to be sent again. */
  private String settle(String id, boolean accepted) {
    LiveOrder order = book.find(id);
    LiveOrder.Request request = order == null ? null : order.awaited(id);
    if (!isAtLeast4()
        || order == null
        || request == null
        || !order.login.mayLoseOneBefore(request.number(), order.root.strategy)) {
      return counts.settle(id, accepted);
    }
    StrategyTrack track = book.trackOf(order);
    long answeredId = track.answeredId;
    String refusal = counts.settle(id, accepted);
    track.answeredId = answeredId;
    return refusal;
  }

  /** A new incoming number may skip reports, so only a cancel can show which orders still rest. */
  private String restart(Input.Restart restart) {
    Login login = logins.get(restart.login());
    if (login == null) {
      return "no order login is named " + restart.login();
    }
    boolean renumbered =
        restart.nextIncoming() != 0 && restart.nextIncoming() != login.nextIncoming();
    String refusal = login.restartRefusal(restart.nextOutgoing(), restart.nextIncoming());
    if (!refusal.isEmpty()) {
      return refusal;
    } else if (isAtLeast4()
        && login.holding().isOpen()
        && (restart.nextOutgoing() > 0 || renumbered)) {
      return login.name() + " is open, so the venue agrees with its numbers. They stay as they are";
    } else if (isAtLeast4() && login.wouldGoBackBy(restart, timeNs)) {
      return login.name()
          + " was given these numbers before, and has gone on from them. To give them again, first restart it with none";
    } else if (restart.nextOutgoing() > 0) {
      counts.onLost(login);
      counts.onRenumbered(login);
    }
    login.restart(restart.nextOutgoing(), restart.nextIncoming(), timeNs);
    if (renumbered) {
      doomAllOf(login);
    }
    return refusal;
  }

  private String openDay(int day) {
    if (day > feed.today()) {
      if (day > Math.min(feed.today() + 1, Sequences.MAX_DAYS) || feed.isOpen()) {
        return "day "
            + day
            + " cannot open after day "
            + feed.today()
            + (feed.isOpen() ? ", which is open" : "");
      }
      if (awaitsAuction) {
        endAuction();
      }
      feed.open(timeNs);
      reports.beginDay(day);
      effects.onNote("day " + day + " is open");
    }
    return "";
  }

  private String closeDay(Input.CloseDay close) {
    int day = close.day();
    if (day > feed.today()) {
      return "day " + day + " has not opened";
    } else if (day == feed.today() && feed.isOpen()) {
      feed.close(timeNs, close.goingOn());
      awaitsAuction = close.byCalendar();
      book.unfinished()
          .filter(order -> !feed.outlastsTheDay(order))
          .filter(order -> !awaitsAuction || order.root.auction != Order.Auction.CLOSE)
          .forEach(router::doom);
      effects.onNote("day " + day + " has closed");
    }
    return "";
  }

  private void endAuction() {
    awaitsAuction = false;
    book.unfinished()
        .filter(order -> order.root.auction == Order.Auction.CLOSE && !feed.outlastsTheDay(order))
        .forEach(router::doom);
  }

  private void evict(Site site, long generation) {
    if (tenure(site).present() && tenure(site).generation() == generation) {
      tenures[site.ordinal()] = tenure(site).ended();
      free(site, "its holder, " + site.label() + ", fell silent");
      effects.onNote(site.label() + " has fallen silent, and holds no login now");
    }
  }

  private void free(Site site, String why) {
    logins.values().stream()
        .filter(login -> login.licence != null && login.licence.site() == site)
        .forEach(counts::onLost);
    logins.values().stream()
        .filter(login -> login.holding().isAt(site))
        .forEach(login -> login.disconnect(why));
    for (int venue = 0; venue < venues.size(); venue++) {
      if (feed.holding(venue).isAt(site)) {
        feed.disconnect(venue, why);
      }
    }
  }

  private String onConnection(Site site, Input.OnConnection news) {
    for (int venue = 0; venue < venues.size(); venue++) {
      if (feed.holding(venue).connection() == news.connection()) {
        onDataConnection(venue, news);
        return "";
      }
    }
    for (Login login : logins.values()) {
      earlyWrites.apply(site, login, news);
      if (login.holding().connection() == news.connection()) {
        onOrderConnection(login, news);
        return "";
      }
    }
    return VOID;
  }

  private void onDataConnection(int venue, Input.OnConnection news) {
    if (news instanceof Input.Ticked ticked) {
      timeNs = Math.max(timeNs, feed.publish(ticked.run()));
    } else if (news instanceof Input.TicksMissed) {
      feed.onGap(venue);
    } else if (news instanceof Input.Heard heard) {
      timeNs = Math.max(timeNs, heard.sentNs());
      feed.onHeard(venue, heard.sentNs());
    } else if (news instanceof Input.Opened) {
      feed.onOpened(venue);
      noteOpen(feed.holding(venue));
    } else if (news instanceof Input.Disconnect end) {
      feed.disconnect(venue, end.problem());
    }
  }

  private void onOrderConnection(Login login, Input.OnConnection news) {
    if (news instanceof Input.Received received) {
      receive(login, received);
    } else if (news instanceof Input.Say say) {
      login.say(say.word(), say.argument());
    } else if (news instanceof Input.Cut cut) {
      login.cut(cut.firstUnconsumed());
    } else if (news instanceof Input.Opened && login.holding().stage() == Holding.Stage.CUT) {
      counts.open(login);
      router.advanceAll();
      noteOpen(login.holding());
    } else if (news instanceof Input.Resend resend) {
      login.resend(resend);
    } else if (news instanceof Input.Echoed) {
      login.onEchoed(timeNs);
    } else if (news instanceof Input.Throttled) {
      login.throttle.onExceeded(timeNs);
    } else if (news instanceof Input.Withdraw withdraw) {
      router.onWithdrawn(withdraw, login.withdraw(withdraw.strategy(), withdraw.number()));
    } else if (news instanceof Input.Disconnect end && end.stop()) {
      login.stop(end.problem());
    } else if (news instanceof Input.Disconnect end) {
      login.disconnect(end.problem());
    }
  }

  private void receive(Login login, Input.Received received) {
    if (!login.receive(received.number(), received.next())) {
      login.disconnect("its holder passed on message " + received.number() + " out of turn");
      return;
    }
    timeNs = Math.max(timeNs, received.sentNs());
    if (received.execution().isPresent()) {
      Execution news = received.execution().get();
      timeNs = Math.max(timeNs, news.timeNs());
      if (!isAtLeast4() || !news.looksBack()) {
        login.onReport(news.timeNs(), received.sentNs());
      }
      counts.apply(login, news);
    }
    login.onReadUpTo(received.sentNs());
  }

  private void noteOpen(Holding holding) {
    effects.onNote(
        "the login " + holding.login() + " is open at " + holding.holder().orElseThrow().label());
  }

  /** Returns how long the quickest open login's way to its venue and back seems to take, or 0. */
  public long leastDelayNs() {
    return logins.values().stream()
        .filter(login -> login.holding().isOpen())
        .mapToLong(login -> login.delayNs(timeNs))
        .min()
        .orElse(0);
  }

  /** Returns whether a venue has just answered a site in good time. */
  public boolean echoesAt(Site site, int venue) {
    return loginsAt(venue).stream()
        .anyMatch(
            login ->
                login.holding().isAt(site)
                    && login.hasJustEchoed(timeNs)
                    && login.delayNs(timeNs) <= LIVELY_NS);
  }

  /** Returns whether an open login is slow beside a lively one, and the venue itself is not. */
  boolean isWorthLeaving(Login login) {
    return !isLively(login)
        && login.reportDelayNs() <= LIVELY_NS
        && loginsAt(login.venue()).stream()
            .anyMatch(one -> one.holding().isOpen() && isLively(one));
  }

  private boolean isLively(Login open) {
    long holderSilentNs = timeNs - tenure(open.holding().holder().orElseThrow()).heardNs();
    return Math.max(holderSilentNs, open.delayNs(timeNs)) <= LIVELY_NS;
  }

  /** Returns whether a site is back, and the other has orders on all of a venue's logins. */
  boolean awaitsLogin(Site site, int venue) {
    return tenure(site).present()
        && loginsAt(venue).stream()
            .allMatch(login -> login.holding().isAt(site.other()) && login.hasOrders());
  }

  boolean takesOrders() {
    return IntStream.range(0, venues.size())
        .anyMatch(venue -> loginForNewOrders(venue, any -> true, true) != null);
  }

  /** Returns the login for a strategy that has nothing unanswered, or null if none may be used. */
  @Nullable Login loginForNewOrders(int venue, Predicate<Login> preferred, boolean urgent) {
    if (reports.isFull()) {
      return null;
    }
    Login other = null;
    Login full = null;
    Login silent = null;
    for (Login login : loginsAt(venue)) {
      if (login.holding().isOpen() && !login.isSilent(timeNs)) {
        if (!isLively(login)) {
          silent = silent == null ? login : silent;
        } else if (!login.throttle.hasRoom(urgent)) {
          full = login;
        } else if (preferred.test(login)) {
          return login;
        } else {
          other = other == null ? login : other;
        }
      }
    }
    return other != null ? other : full != null ? full : silent;
  }
}
