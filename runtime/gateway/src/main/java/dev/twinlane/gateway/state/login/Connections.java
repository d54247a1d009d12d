package dev.twinlane.gateway.state.login;

import dev.twinlane.gateway.state.Effects;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.order.Router;
import dev.twinlane.gateway.state.order.Sweep;
import dev.twinlane.gateway.state.report.Answers;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.io.Site;
import java.util.function.Predicate;

/**
 * Applies what begins, happens on and ends the connections of logins. A {@link FormerRelease}
 * overrides the protected methods.
 */
public class Connections {
  private static final String VOID = "it names a connection that has ended";

  protected final GatewayState state;

  private final Router router;
  private final Answers answers;
  private final Effects effects;

  public Connections(GatewayState state, Router router, Answers answers, Effects effects) {
    this.state = state;

    this.router = router;
    this.answers = answers;
    this.effects = effects;
  }

  /** Only a cancel can show which orders have outlived a reset. */
  public String connect(Site site, Input.Connect connect) {
    Login login = state.knownLogin(connect.login());
    if (login == null || !isFree(login)) {
      return "the login is not free";
    } else if (login.countsFromBefore(connect.resetNs())) {
      if (!login.followReset(connect.resetNs())) {
        return "the login has stopped";
      }
      onRenumbered(login);
      doomAllOf(login);
    }
    login.goBackToKeptNumbers(connect.forgetsSessionMessages());
    login.connect(site, connect.connection(), state.timeNs(), connect.resetFlag());
    return "";
  }

  protected boolean isFree(Login login) {
    return login.holding().isFree();
  }

  /** A login's outgoing numbers begin anew. */
  protected void onRenumbered(Login login) {}

  private void doomAllOf(Login login) {
    router.sweep(Sweep.Cause.renumbering(login));
  }

  /** A new incoming number may skip reports, so only a cancel can show which orders still rest. */
  public String restart(Input.Restart restart) {
    Login login = state.knownLogin(restart.login());
    if (login == null) {
      return "no order login is named " + restart.login();
    }
    boolean renumbered =
        restart.nextIncoming() != 0 && restart.nextIncoming() != login.nextIncoming();
    String refusal = login.restartRefusal(restart.nextOutgoing(), restart.nextIncoming());
    refusal = refusal.isEmpty() ? whyItLooksMistaken(login, restart, renumbered) : refusal;
    if (!refusal.isEmpty()) {
      return refusal;
    } else if (restart.nextOutgoing() > 0) {
      onRenumbered(login);
    }
    login.restart(restart.nextOutgoing(), restart.nextIncoming(), state.timeNs());
    if (renumbered) {
      doomAllOf(login);
    }
    return "";
  }

  public String silence(String name) {
    Login login = state.knownLogin(name);
    if (login == null) {
      return "no order login is named " + name;
    } else if (!login.holding().isOpen()) {
      return name + " is not open";
    }
    effects.onNumbered(login.holding().connection(), new Outgoing.Silence(login.nextOutgoing()));
    login.disconnect("an operator had its holder fall silent");
    return "";
  }

  protected String whyItLooksMistaken(Login login, Input.Restart restart, boolean renumbered) {
    if (login.holding().isOpen() && (restart.nextOutgoing() > 0 || renumbered)) {
      return login.name() + " is open, so the venue agrees with its numbers. They stay as they are";
    } else if (login.wouldGoBackBy(restart, state.timeNs())) {
      return login.name()
          + " was given these numbers before, and has gone on from them. To give them again, first restart it with none";
    }
    return "";
  }

  public void free(Site site, String why) {
    free(holding -> holding.isAt(site), why);
  }

  /** The wish may have been long on its way, so the holder must still be silent. */
  public void seize(Site holder, long connection) {
    if (state.silentNs(holder) > Login.PULSE_GRACE_NS) {
      free(
          holding -> holding.isAt(holder) && holding.connection() == connection,
          "its holder, " + holder.label() + ", fell silent");
    }
  }

  private void free(Predicate<Holding> which, String why) {
    state.logins().stream()
        .filter(login -> which.test(login.holding()))
        .forEach(login -> login.disconnect(why));
    for (int venue = 0; venue < state.venues().size(); venue++) {
      if (which.test(state.feed().holding(venue))) {
        state.feed().disconnect(venue, why);
      }
    }
  }

  public String onConnection(Input.OnConnection news) {
    for (int venue = 0; venue < state.venues().size(); venue++) {
      if (state.feed().holding(venue).connection() == news.connection()) {
        onDataConnection(venue, news);
        return "";
      }
    }
    for (Login login : state.logins()) {

      if (login.holding().connection() == news.connection()) {
        onOrderConnection(login, news);
        return "";
      }
    }
    return VOID;
  }

  private void onDataConnection(int venue, Input.OnConnection news) {
    if (news instanceof Input.Ticked ticked) {
      state.onReached(state.feed().publish(ticked.run()));
    } else if (news instanceof Input.TicksMissed) {
      state.feed().onGap(venue);
    } else if (news instanceof Input.Heard heard) {
      state.onReached(heard.sentNs());
      state.feed().onHeard(venue, heard.sentNs());
    } else if (news instanceof Input.Opened) {
      state.feed().onOpened(venue);
      noteOpen(state.feed().holding(venue));
    } else if (news instanceof Input.Disconnect end) {
      state.feed().disconnect(venue, end.problem());
    }
  }

  private void onOrderConnection(Login login, Input.OnConnection news) {
    if (news instanceof Input.Received received) {
      receive(login, received);
    } else if (news instanceof Input.Say say) {
      login.say(say.word(), say.argument());
    } else if (news instanceof Input.Cut cut) {
      login.cut(cut.firstUnconsumed());
    } else if (news instanceof Input.Opened opened
        && login.holding().stage() == Holding.Stage.CUT) {
      login.heartbeat = opened.heartbeat();
      open(login);
      router.advanceAll();
      noteOpen(login.holding());
    } else if (news instanceof Input.Resend resend) {
      login.resend(resend);
    } else if (news instanceof Input.Echoed) {
      login.hearing.onEchoed(state.timeNs());
    } else if (news instanceof Input.Throttled) {
      login.throttle.onExceeded(state.timeNs());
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
    state.onReached(received.sentNs());
    if (received.execution().isPresent()) {
      Execution news = received.execution().get();
      if (news.kind() != Execution.Kind.MESSAGE_REJECTED) {
        login.onApplicationMessage();
      }
      state.onReached(news.timeNs());
      if (showsTheDelay(news)) {
        login.hearing.onReport(news.timeNs(), received.sentNs());
      }
      read(login, news);
    }
    login.hearing.onReadUpTo(received.sentNs());
  }

  /** Ends a takeover. */
  protected void open(Login login) {
    router.deadRequests.onOpened(login, login.open(state.timeNs()));
  }

  protected boolean showsTheDelay(Execution news) {
    return !news.looksBack();
  }

  protected void read(Login login, Execution news) {
    answers.apply(login, news);
  }

  private void noteOpen(Holding holding) {
    effects.onNote(
        "the login " + holding.login() + " is open at " + holding.holder().orElseThrow().label());
  }
}
