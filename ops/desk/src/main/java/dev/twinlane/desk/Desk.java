package dev.twinlane.desk;

import dev.twinlane.admin.audit.Audit;
import dev.twinlane.admin.audit.Filter;
import dev.twinlane.admin.audit.LiveLanes;
import dev.twinlane.admin.audit.OrderStream;
import dev.twinlane.admin.client.MoveWait;
import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.admin.health.Health;
import dev.twinlane.desk.http.ActionLog;
import dev.twinlane.desk.http.Router;
import dev.twinlane.desk.monitor.Monitor;
import dev.twinlane.host.Console;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.server.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;

/**
 * What routes work with. A desk usually lives in a process of its own. A command that reaches none
 * makes one for a single request, named {@link Names#OPERATOR}, which does not poll by itself.
 */
public final class Desk implements AutoCloseable {
  private final String name;
  private final Path data;
  private final Console console;
  private final Operator operator;
  private final StatusPoller views;
  private final Monitor monitor;
  private final TelemetryPoller telemetry;
  private final ActionLog actions;
  private final LateRecords lateRecords;
  private final LiveLanes live;

  private final KnownSymbols symbols;
  private final RelistingWatch relistings = new RelistingWatch(this);
  private final MoveWatch moves = new MoveWatch(this);
  private boolean watching;

  public Desk(Path clusterDirectory, String name, Console console) {
    this.name = name;
    this.console = console;
    operator = new Operator(clusterDirectory, name);
    data = Names.isDesk(name) ? config().desk(name).data() : clusterDirectory;
    views = new StatusPoller(operator);
    monitor =
        new Monitor(
            config().topology(),
            name,
            operator.certificateEndMs(),
            line -> {
              if (Names.isDesk(name)) {
                console.note(name, line);
              }
            });
    views.onView(
        view -> monitor.onStatus(view.survey(), view.health(), view.timeMs(), view.askedNs()));

    live = new LiveLanes(operator, Names.siteOf(name).orElse(Site.NORTH));
    views.onView(view -> live.onSurvey(view.survey()));
    symbols = new KnownSymbols(operator);
    views.onView(view -> symbols.follow());
    telemetry = new TelemetryPoller(operator, monitor);
    actions = new ActionLog(data, name, text -> console.alarm(name, text));
    lateRecords = new LateRecords(operator, data, text -> console.alarm(name, text));
  }

  public String name() {
    return name;
  }

  /** Returns a directory for what this desk records. */
  public Path data() {
    return data;
  }

  public Console console() {
    return console;
  }

  public ClusterConfig config() {
    return operator.config();
  }

  public Operator operator() {
    return operator;
  }

  public StatusPoller views() {
    return views;
  }

  /** Returns the symbols as they were about a second ago. */
  public SymbolNames symbols() {
    return symbols.last();
  }

  LateRecords lateRecords() {
    return lateRecords;
  }

  RelistingWatch relistings() {
    return relistings;
  }

  KnownSymbols knownSymbols() {
    return symbols;
  }

  /** Returns the releases that are known so far, without waiting for any node. */
  Map<String, String> releases() {
    return monitor.releases();
  }

  /** Returns the monitor, once it has had a round of telemetry. */
  public Monitor monitor() {
    telemetry.awaitFirst();
    return monitor;
  }

  /** Finds a strategy. Only for a name that is new does it wait for a fresh look. */
  Health.StrategyHealth whereabouts(String strategy) throws IOException {
    View last = views.last();
    boolean known =
        last.health().strategies().stream().anyMatch(one -> one.name().equals(strategy));
    return (known ? last : views.fresh()).strategy(strategy, config().topology());
  }

  /** Likewise, but waits for a strategy that is between lanes. */
  Health.StrategyHealth whereabouts(String strategy, Duration timeout) throws IOException {
    try {
      return whereabouts(strategy);
    } catch (IOException notYet) {
      Survey unused = MoveWait.UNTIL_ARRIVED.await(operator, survey(), strategy::equals, timeout);
      return whereabouts(strategy);
    }
  }

  /** Returns what the nodes say now. It does not wait for those that are known to be silent. */
  Survey survey() {
    return views.fresh().survey();
  }

  /** Likewise, but waits until each lane has a leader, as those of a starting cluster soon have. */
  Survey surveyWhenLed(Duration timeout) throws IOException {
    Survey survey = survey();
    return survey.isLed(config().topology().lanes()) ? survey : operator.surveyWhenLed(timeout);
  }

  Audit audit() {
    return Audit.of(operator, survey(), symbols());
  }

  /** Opens a stream for the calling thread. Even a command's stand-in then watches the cluster. */
  OrderStream openStream(String after, Filter filter) {
    watch();
    return live.open(after, filter, symbols());
  }

  private synchronized void watch() {
    if (!watching) {
      watching = true;
      views.start();
    }
  }

  public ActionLog actions() {
    return actions;
  }

  /** Makes the routes. Call it once. */
  public Router router() {
    return new Router(Api.routes(this), actions, this::onBug);
  }

  /** Starts to watch the cluster, and the end of the certificate that its clients are shown. */
  void start(long certificateEndMs) {
    monitor.onServedCertificate(certificateEndMs);

    telemetry.start();
    relistings.start();
    moves.start();
    watch();
  }

  @Override
  public void close() {
    relistings.close();
    moves.close();
    telemetry.close();
    views.close();
    operator.close();
  }

  private void onBug(Throwable bug) {
    console.alarm(name, "a request failed: " + bug + " at " + Arrays.toString(bug.getStackTrace()));
  }
}
