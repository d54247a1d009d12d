package dev.twinlane.gateway.session;

import dev.twinlane.api.TickKind;
import dev.twinlane.gateway.fix.Fields;
import dev.twinlane.gateway.fix.FixReader;
import dev.twinlane.gateway.fix.FixWriter;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.wire.Ticks;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.agrona.ExpandableArrayBuffer;

/**
 * A data login's connection that the gateway reads itself, and whose ticks go through its log. That
 * is how a cluster works before version 5, or without handlers for its data: see {@link DataLine}.
 */
final class DataConnection extends Connection implements DataSession.Owner {
  private final DataSession session;
  private final BooleanSupplier handlerIsDue;
  private final ExpandableArrayBuffer run = new ExpandableArrayBuffer();
  private long runNs;
  private int ticks;

  DataConnection(
      SiteContext context, Route route, Lateness lateness, BooleanSupplier handlerIsDue) {
    super(context, route);
    this.handlerIsDue = handlerIsDue;
    Transcript transcript = new Transcript(context.secrets());
    session =
        new DataSession(
            this,
            context.venue(),
            context.borrowers(),
            lateness,
            text -> context.environment().alarm(transcript.text(text)));
  }

  @Override
  Input claim() {
    return new Input.ConnectData(context.venue().number(), login, id);
  }

  @Override
  FixReader newReader() {
    return DataSession.newReader(context.venue());
  }

  @Override
  void onClaimed() {
    session.onLoggingOn(context.environment().nowNs());
    writeLogon(true, DataSession.LOGON_NUMBER);
  }

  @Override
  void say(Outgoing.Word word, String argument) {
    session.say(word, argument);
  }

  @Override
  void work(long nowNs) {
    session.releaseTicks(nowNs);
    proposeRun();
    session.work(nowNs);
    if (context.proposer().busy()) {
      end(Cause.BROKEN, "market data comes faster than the gateway's log commits it");
    } else if (!ended() && handlerIsDue.getAsBoolean()) {
      leave();
    }
  }

  @Override
  void onMessage(Fields message) {
    session.onMessage(message, context.environment().nowNs());
  }

  @Override
  public long timeNs() {
    return context.clock().timeNs();
  }

  @Override
  public long believe(long venueNs) {
    return context.clock().believe(venueNs);
  }

  @Override
  public void send(FixWriter message, long number) {
    write(message, number);
  }

  @Override
  public void onLoggedOn() {
    context.proposer().propose(new Input.Opened(id));
  }

  @Override
  public void onHeard(long sentNs) {
    proposeRun();
    context.proposer().propose(new Input.Heard(id, sentNs));
  }

  @Override
  public void onTicksMissed() {
    proposeRun();
    context.proposer().propose(new Input.TicksMissed(id));
  }

  @Override
  public void onCaughtUp() {
    context.environment().note("the login " + login + " was behind, and has left out ticks");
  }

  @Override
  public void onEnded(boolean refused, String problem) {
    end(refused ? Cause.REFUSED : Cause.BROKEN, problem);
  }

  @Override
  public void onTick(long timeNs, TickKind kind, int symbol, long price, long size) {
    if (ticks == Ticks.MAX_COUNT || timeNs < runNs || timeNs - runNs > Ticks.MAX_SPAN_NS) {
      proposeRun();
    }
    runNs = ticks == 0 ? timeNs : runNs;
    int at = Ticks.at(0, ticks);
    run.putLong(at, Ticks.firstWord(kind, symbol, price));
    run.putLong(at + Long.BYTES, Ticks.secondWord(size, (int) (timeNs - runNs), ticks++));
  }

  private void proposeRun() {
    if (ticks > 0) {
      Ticks.putHeader(run, 0, runNs, 0, ticks);
      context
          .proposer()
          .propose(new Input.Ticked(id, Arrays.copyOf(run.byteArray(), Ticks.at(0, ticks))));
      ticks = 0;
    }
  }
}
