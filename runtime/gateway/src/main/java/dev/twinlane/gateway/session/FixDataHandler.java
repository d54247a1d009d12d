package dev.twinlane.gateway.session;

import com.paritytrading.philadelphia.FIXMessage;
import dev.twinlane.api.TickKind;
import dev.twinlane.feed.FeedControl;
import dev.twinlane.feed.TickRecorder;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.LoginSettings;
import dev.twinlane.gateway.fix.Fields;
import dev.twinlane.gateway.fix.FixReader;
import dev.twinlane.gateway.fix.FixWriter;
import dev.twinlane.gateway.fix.MsgTypes;
import dev.twinlane.gateway.fix.Tags;
import dev.twinlane.gateway.state.Feed;
import dev.twinlane.io.Agent;
import dev.twinlane.io.ByteStream;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.NamedFeed;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.SymbolRanges;
import dev.twinlane.wire.SymbolTable;
import dev.twinlane.wire.Topology;
import dev.twinlane.wire.VenueSymbols;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One site's handler of a venue's FIX market data, on a thread of its own. It connects when the
 * gateway says so, by {@link DataLine}. While it is logged on, it numbers the ticks and serves the
 * lanes of both sites, as the handler of a firm's own feed does.
 */
public final class FixDataHandler implements Agent, LinkHandler {
  private static final TickRecorder.Pace PACE =
      new TickRecorder.Pace(Feed.TICK_LAG_NS, Feed.GRACE_NS, false);

  /** The gateway's clock follows the venue's for so far, so lateness is judged by such times. */
  private static final long MOST_AHEAD_NS = 1_000_000_000L;

  private final Environment environment;
  private final Site site;
  private final String name;
  private final FixSettings venue;
  private final Borrowers borrowers;
  private final TickRecorder recorder;
  private final Lateness lateness = new Lateness();

  /** For each venue, what makes the cluster's numbers for its symbols the feed's own. */
  private final int[] shifts = new int[VenueSymbols.MAX_VENUES];

  private SymbolTable listed = SymbolTable.EMPTY;
  private @Nullable Link gateway;
  private @Nullable Socket socket;

  /** The open of the last day whose close found this handler logged on. */
  private long servedOpenNs;

  private int closedDay;
  private long messages;

  public FixDataHandler(
      Environment environment, Topology topology, Site site, int feed, List<FixSettings> venues) {
    this.environment = environment;
    this.site = site;
    NamedFeed named = topology.feed(feed);
    name = named.name();
    venue = venues.stream().filter(one -> isFor(named, one)).findAny().orElseThrow();
    borrowers = Borrowers.of(new Tickers(venue, () -> listed), venue, venues, () -> listed);
    recorder = new TickRecorder(environment, topology, site, feed, PACE);
    int first = 0;
    for (FixSettings one : venues) {
      shifts[one.number()] = first - one.firstSymbol();
      first += named.symbols().has(one.firstSymbol()) ? VenueSymbols.PER_VENUE : 0;
    }
    String node = Names.nodeOf(topology.gatewayEndpoint(site));
    environment.network().listen(DataTalk.SERVICE, node::equals, this);
    environment
        .network()
        .listen(
            FeedControl.SERVICE,
            Names::mayOperate,
            (link, buffer, offset, length) -> FeedControl.CODEC.send(link, status()));
  }

  /**
   * Returns a feed for each venue that has data logins. It covers every number that the venue, or
   * one that takes its prices, may give a symbol. It runs beside the gateway, since only that node
   * has a way to the venue.
   */
  public static List<NamedFeed> feedsOf(Topology topology, List<FixSettings> venues) {
    return venues.stream()
        .filter(venue -> !venue.dataLogins().isEmpty())
        .map(
            venue ->
                new NamedFeed(
                    FixSettings.qualified(venue.name(), "data"),
                    NamedFeed.Kind.FIX,
                    topology.logNodes().number(topology.gatewayLog()),
                    SymbolRanges.of(
                        venues.stream()
                            .filter(
                                one -> one.number() == venue.number() || one.borrowsPricesOf(venue))
                            .flatMapToInt(
                                one ->
                                    IntStream.range(
                                        one.firstSymbol(), VenueSymbols.first(one.number() + 1))))))
        .toList();
  }

  static boolean isFor(NamedFeed feed, FixSettings venue) {
    return feed.kind() == NamedFeed.Kind.FIX
        && !venue.dataLogins().isEmpty()
        && feed.symbols().has(venue.firstSymbol());
  }

  @Override
  public long poll(long nowNs) {
    Socket present = socket;
    if (present != null && present.loggedOn) {
      present.work(nowNs);
    }
    StreamMessage.Hours today = recorder.today();
    if (today != null
        && !recorder.isMarketOpen()
        && today.day() > closedDay
        && recorder.hasBegun()) {
      closedDay = today.day();
      endDay(today);
    }
    boolean live = socket != null && socket.loggedOn;
    return recorder.poll(live ? TickRecorder.Role.LIVE : TickRecorder.Role.DEAF, nowNs);
  }

  /** The gateway may have closed the day before it has hung up. */
  private void endDay(StreamMessage.Hours day) {
    if (socket != null && socket.loggedOn && socket.openNs == day.openNs()) {
      servedOpenNs = day.openNs();
    }
    if (servedOpenNs != day.openNs()) {
      recorder.onLoss();
    }
    recorder.advanceTo(day.closeNs());
  }

  @Override
  public void onOpen(Link link) {
    if (gateway != null) {
      gateway.close();
      onClose(gateway);
    }
    gateway = link;
  }

  @Override
  public void onClose(Link link) {
    gateway = null;
    hangUp(false);
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    DataTalk order = DataTalk.CODEC.decode(buffer, offset, length);
    Socket present = socket;
    if (order instanceof DataTalk.Listed news) {
      listed = news.symbols();
    } else if (order instanceof DataTalk.Dial dial) {
      hangUp(false);
      socket = new Socket(dial);
    } else if (present == null || order.connection() != present.id) {
      return;
    } else if (order instanceof DataTalk.LogOn logOn) {
      present.logOn(logOn);
    } else if (order instanceof DataTalk.Say say) {
      recorder.beginBatch();
      present.session.say(say.word(), say.argument());
    } else if (order instanceof DataTalk.HangUp hangUp) {
      hangUp(hangUp.dayIsOver());
    }
  }

  private void hangUp(boolean dayIsOver) {
    Socket ended = socket;
    if (ended == null) {
      return;
    }
    socket = null;
    ended.stream.flush();
    ended.stream.close();
    if (ended.loggedOn && dayIsOver) {
      servedOpenNs = ended.openNs;
      recorder.forgetQuotes();
    } else if (ended.loggedOn) {
      recorder.onLoss();
    }
  }

  /** The gateway's status says what is wrong with a login that is not logged on. */
  public FeedControl.Status status() {
    List<FeedControl.Line> lines =
        socket != null && socket.loggedOn
            ? List.of(new FeedControl.Line(socket.login.name(), true, messages, ""))
            : List.of();
    return recorder.status(name, messages, lines);
  }

  private final class Socket implements ByteStream.Handler, DataSession.Owner, FixReader.Listener {
    final long id;
    final ByteStream stream;
    final DataSession session;
    boolean loggedOn;
    long openNs;
    private final LoginSettings login;
    private final FixWriter header = MsgTypes.begin(MsgTypes.HEARTBEAT);
    private final FixReader reader = DataSession.newReader(venue);
    private boolean late;
    private boolean answered;
    private long nowNs;

    Socket(DataTalk.Dial dial) {
      id = dial.connection();
      login = venue.settingsOf(dial.login());
      login.at(site).headerTags().forEach(field -> header.add(field.tag(), field.value()));
      session =
          new DataSession(
              this, venue, borrowers, lateness, text -> tell(new DataTalk.Alarm(id, text)));
      stream = environment.openStream(dial.address(), this);
    }

    void logOn(DataTalk.LogOn order) {
      openNs = order.openNs();
      late = order.late();
      session.onLoggingOn(environment.nowNs());
      stream.write(new UnsafeBuffer(order.logon()), 0, order.logon().length);
    }

    /** A gateway that has stopped cannot hang up, and the other site would wait for the login. */
    void work(long atNs) {
      recorder.beginBatch();
      session.releaseTicks(atNs);
      session.work(atNs);
      if (!recorder.hearsTheVenue(atNs)) {
        onEnded(false, "its handler does not hear the gateway");
      }
    }

    private void tell(DataTalk news) {
      DataTalk.CODEC.send(gateway, news);
    }

    @Override
    public void onOpen(ByteStream opened) {
      tell(new DataTalk.Dialled(id));
    }

    @Override
    public void onBytes(ByteStream from, DirectBuffer buffer, int offset, int length) {
      nowNs = environment.nowNs();
      recorder.beginBatch();
      try {
        MalformedException.check(openNs != 0, "the venue spoke before our Logon");
        reader.read(buffer, offset, length, this);
      } catch (MalformedException e) {
        onEnded(false, "the venue's message is malformed: " + e.getMessage());
      }
    }

    @Override
    public boolean onMessage(FIXMessage message) {
      Fields fields = new Fields(message);
      if (!fields.is(Tags.SENDER_COMP_ID, login.target())
          || !fields.is(Tags.TARGET_COMP_ID, login.sender())) {
        throw new MalformedException("it is not from " + login.target() + " to " + login.sender());
      }
      messages++;
      if (!answered) {
        answered = true;
        tell(new DataTalk.Answered(id, reader.raw()));
        if (fields.type().equals(MsgTypes.LOGON)) {
          begin();
        }
      }
      if (loggedOn) {
        session.onMessage(fields, nowNs);
      }
      return equals(socket);
    }

    private void begin() {
      if (!recorder.hasBegun()) {
        onEnded(false, "its handler has yet to hear the gateway");
        return;
      }
      loggedOn = true;
      recorder.advanceTo(openNs);
      if (late) {
        recorder.onLoss();
      }
    }

    @Override
    public void onClose(ByteStream closed, String reason) {
      onEnded(false, reason);
    }

    @Override
    public long timeNs() {
      return recorder.presentNs();
    }

    @Override
    public long believe(long venueNs) {
      return Math.min(venueNs, recorder.presentNs() + MOST_AHEAD_NS);
    }

    @Override
    public void send(FixWriter message, long number) {
      byte[] bytes =
          message
              .behind(header)
              .frame(venue.session().version(), login.sender(), login.target(), number, timeNs());
      stream.write(new UnsafeBuffer(bytes), 0, bytes.length);
    }

    @Override
    public void onTick(long timeNs, TickKind kind, int symbol, long price, long size) {
      recorder.add(timeNs, kind, symbol + shifts[VenueSymbols.venueOf(symbol)], price, size);
    }

    @Override
    public void onLoggedOn() {}

    @Override
    public void onHeard(long sentNs) {
      recorder.onHeard(sentNs);
      tell(new DataTalk.Heard(id, sentNs));
    }

    @Override
    public void onTicksMissed() {
      recorder.onLoss();
    }

    @Override
    public void onCaughtUp() {
      environment.note("the login " + login.name() + " was behind, and has left out ticks");
    }

    @Override
    public void onEnded(boolean refused, String problem) {
      if (equals(socket)) {
        tell(new DataTalk.Ended(id, refused, problem));
        hangUp(false);
      }
    }
  }
}
