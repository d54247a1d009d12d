package dev.twinlane.gateway.serve;

import dev.twinlane.gateway.Failover;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.GatewayClock;
import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.gateway.TradingCalendar;
import dev.twinlane.gateway.log.GatewayReplica;
import dev.twinlane.gateway.log.Proposer;
import dev.twinlane.gateway.session.LoginHolder;
import dev.twinlane.gateway.state.Feed;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.login.Holding;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Site;
import dev.twinlane.io.Versions;
import dev.twinlane.wire.SymbolTable;
import dev.twinlane.wire.VenueSymbols;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.agrona.DirectBuffer;

/** Answers {@link GatewayControl}. */
public final class OperatorLinks implements LinkHandler {
  private static final int MOST_OVERDUE_SHOWN = 100;
  private static final int MAX_REQUEST_BYTES = 1024;

  private final GatewayReplica replica;
  private final List<LoginHolder> holders;
  private final GatewayClock clock;
  private final List<FixSettings> venues;

  public OperatorLinks(
      GatewayReplica replica,
      List<LoginHolder> holders,
      GatewayClock clock,
      List<FixSettings> venues) {
    this.clock = clock;
    this.replica = replica;
    this.holders = holders;
    this.venues = venues;
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    GatewayControl request = GatewayControl.CODEC.decode(buffer, offset, length);
    int names = request instanceof GatewayControl.Relist change ? 1 + change.others().size() : 1;
    if (length > MAX_REQUEST_BYTES * Math.min(names, VenueSymbols.MAX_VENUES)) {
      answer(link, "no order, login or symbol has so long a name");
    } else if (request instanceof GatewayControl.GetStatus) {
      answer(link, "");
    } else if (request instanceof GatewayControl.GetSymbols known) {
      GatewayState state = replica.state();
      SymbolTable.News news =
          new SymbolTable.News(state.symbols().after(known.after()), state.closedDay());
      GatewayControl.CODEC.send(
          link,
          replica.current()
              ? new GatewayControl.Symbols(news)
              : new GatewayControl.Refused("it is in touch with no leader", true));
    } else if (names > 1 && replica.state().version() < GatewayControl.Relist.OTHERS_SINCE) {
      answer(link, "several symbols can change at once only after cluster finalize");
    } else if (request instanceof GatewayControl.Relist change) {
      command(link, new Input.Relist(change.symbol(), change.instrument(), change.others()));
    } else if (request instanceof GatewayControl.Vouch vouch) {
      answer(link, replica.log().vouch(vouch.moved()));
    } else if (request instanceof GatewayControl.Open && !knowsTheTime()) {
      GatewayControl.CODEC.send(
          link,
          new GatewayControl.Refused(
              "neither the other site nor the venue has confirmed the time yet", true));
    } else if (request instanceof GatewayControl.Open open) {
      // The leader's clock may not be set yet, and the day would open in 1970.
      replica.proposer().propose(new Input.Reading(clock.readingNs(), clock.isSet()));
      command(link, new Input.OpenDay(open.day()));
    } else if (request instanceof GatewayControl.Finalize order
        && order.version() > Versions.OWN.newest()) {
      answer(link, "the gateway here still runs " + Versions.OWN.describe());
    } else if (request instanceof GatewayControl.Finalize order) {
      command(link, new Input.Finalize(order.version(), Versions.OWN.release()));
    } else if (request instanceof GatewayControl.Close close) {
      command(link, new Input.CloseDay(close.day(), false));
    } else if (request instanceof GatewayControl.Settle settle) {

      command(link, new Input.Settle(settle.clientOrderId(), settle.accepted()));
    } else if (request instanceof GatewayControl.Restart restart) {

      command(
          link, new Input.Restart(restart.login(), restart.nextOutgoing(), restart.nextIncoming()));
    } else if (request instanceof GatewayControl.Silence && replica.state().version() < 5) {
      answer(link, "a login can be silenced only after cluster finalize");
    } else if (request instanceof GatewayControl.Silence silence) {
      command(link, new Input.Silence(silence.login()));
    } else if (request instanceof GatewayControl.Recall recall) {
      command(link, new Input.Recall(recall.strategy(), recall.cancels(), recall.asOfNs()));
    } else {
      throw new MalformedException("only the gateway sends an answer");
    }
  }

  private boolean knowsTheTime() {
    return clock.isSet()
        || replica.state().logins().stream().anyMatch(login -> login.holding().isOpen());
  }

  private void command(Link link, Input input) {
    replica
        .proposer()
        .propose(
            input,
            new Proposer.Outcome() {
              @Override
              public void onApplied(String refusal) {
                answer(link, refusal);
              }

              @Override
              public void onLost() {
                GatewayControl.CODEC.send(
                    link,
                    new GatewayControl.Refused(
                        "the gateway here is not in touch with a majority", true));
              }
            });
  }

  private void answer(Link link, String refusal) {
    GatewayControl.CODEC.send(
        link, refusal.isEmpty() ? status() : new GatewayControl.Refused(refusal, false));
  }

  public GatewayControl.Status status() {
    GatewayState state = replica.state();
    Feed feed = state.feed();
    List<GatewayControl.LoginStatus> logins = new ArrayList<>();
    for (Login login : state.logins()) {
      if (login.venue() < venues.size() && (login.isNeeded(feed) || !login.holding().isFree())) {
        logins.add(status(login));
      }
    }
    for (FixSettings venue : venues) {
      venue.dataLogins().forEach(name -> logins.add(status(venue, name, feed)));
    }
    logins.sort(Comparator.comparingInt(GatewayControl.LoginStatus::venue));
    return new GatewayControl.Status(
        replica.log().status(),
        replica.current(),
        state.timeNs(),
        feed.today(),
        feed.isOpen(),
        feed.today() == 0 ? 0 : feed.day(feed.today()).openNs(),
        !feed.isOpen() && state.isIdle(),
        feed.ticks(),
        feed.next(),
        state.reports().next(),
        state.restingOrders(),
        state.reports().keptCount(),
        venues.stream().map(FixSettings::name).toList(),
        logins,
        state
            .waits()
            .overdue()
            .limit(MOST_OVERDUE_SHOWN)
            .map(
                one ->
                    new GatewayControl.Overdue(
                        one.clientOrderId(), one.strategy(), one.login(), one.sentNs()))
            .toList(),
        state.waits().held(),
        venues.stream()
            .map(venue -> venue.session().calendar())
            .filter(TradingCalendar::exists)
            .mapToLong(TradingCalendar::listedUntilNs)
            .min()
            .orElse(0),
        state.version(),
        state.uncancelled(),
        state.version() < 5 ? List.of() : venues.stream().map(this::cover).toList());
  }

  private GatewayControl.Cover cover(FixSettings venue) {
    LoginHolder holder = holders.get(venue.number());
    Failover failover = venue.session().failover();
    return new GatewayControl.Cover(
        failover.evicts(),
        failover.crossCancel(),
        holder.heartbeatSeconds(),
        holder.copyDifference());
  }

  private GatewayControl.LoginStatus status(Login login) {
    LoginHolder holder = holders.get(login.venue());
    Holding holding = login.holding();
    boolean silent = login.hearing.isStalled(replica.state().timeNs());
    return new GatewayControl.LoginStatus(
        login.venue(),
        login.name(),
        false,
        holding.stage() == Holding.Stage.STOPPED || holder.wants(login, replica.state())
            ? stage(holding, silent)
            : GatewayControl.LoginStage.IDLE,
        holding.holder().map(Site::label).orElse(""),
        problem(holding, silent, holder.problem(login.name())),
        login.nextOutgoing(),
        login.nextIncoming(),
        login.requests.count(),
        login.hasOrders(),
        !holder.problem(login.name()).isEmpty(),
        login.standing.isDropCopy,
        replica.state().version() < GatewayControl.LoginStatus.READ_SINCE
            ? 0
            : login.hearing.readUpToNs());
  }

  private GatewayControl.LoginStatus status(FixSettings venue, String name, Feed feed) {
    Holding holding = feed.holding(venue.number());
    boolean silent = feed.isSilent(venue.number(), replica.state().timeNs());
    String inUse =
        venue.dataLogins().contains(holding.login()) ? holding.login() : venue.dataLogins().get(0);
    if (!holders.get(venue.number()).trades(replica.state()) || !name.equals(inUse)) {
      return new GatewayControl.LoginStatus(
          venue.number(),
          name,
          true,
          GatewayControl.LoginStage.IDLE,
          "",
          "",
          0,
          0,
          0,
          false,
          false,
          false);
    }
    String local = holders.get(venue.number()).dataProblem();
    String site = holding.holder().map(Site::label).orElse("");
    return new GatewayControl.LoginStatus(
        venue.number(),
        name,
        true,
        stage(holding, silent),
        site,
        problem(holding, silent, local),
        0,
        0,
        0,
        false,
        !local.isEmpty(),
        false);
  }

  /** A failure to dial never gets into the log, so only this site knows of it. */
  private static String problem(Holding holding, boolean silent, String local) {
    if (holding.isOpen() && silent) {
      return "the venue does not answer";
    }
    return holding.isFree() && !local.isEmpty() ? local : holding.problem();
  }

  private static GatewayControl.LoginStage stage(Holding holding, boolean silent) {
    return switch (holding.stage()) {
      case FREE, LOGGING_ON, CUT, LEAVING -> GatewayControl.LoginStage.CONNECTING;
      case OPEN -> silent ? GatewayControl.LoginStage.SILENT : GatewayControl.LoginStage.OPEN;
      case STOPPED -> GatewayControl.LoginStage.STOPPED;
    };
  }
}
