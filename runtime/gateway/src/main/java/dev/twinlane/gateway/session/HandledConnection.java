package dev.twinlane.gateway.session;

import dev.twinlane.gateway.fix.Fields;
import dev.twinlane.gateway.fix.FixReader;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.login.Outgoing;
import org.agrona.concurrent.UnsafeBuffer;

/** The gateway's side of a data login's connection whose socket a {@link FixDataHandler} has. */
final class HandledConnection extends Connection {
  private final DataLine.Tunnel tunnel;

  HandledConnection(SiteContext context, Route route, DataLine.Tunnel tunnel) {
    super(context, route, (address, handler) -> tunnel);
    this.tunnel = tunnel;
  }

  void take(DataTalk news) {
    if (news instanceof DataTalk.Dialled) {
      onOpen(tunnel);
    } else if (news instanceof DataTalk.Answered answer) {
      onBytes(tunnel, new UnsafeBuffer(answer.message()), 0, answer.message().length);
    } else if (news instanceof DataTalk.Heard heard) {
      onAlive();
      context.proposer().propose(new Input.Heard(id, context.clock().believe(heard.sentNs())));
    } else if (news instanceof DataTalk.Alarm alarm) {
      context.environment().alarm(new Transcript(context.secrets()).text(alarm.text()));
    } else if (news instanceof DataTalk.Ended ended && ended.refused()) {
      end(Cause.REFUSED, ended.problem());
    } else if (news instanceof DataTalk.Ended ended) {
      onClose(tunnel, ended.problem());
    }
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
    writeLogon(true, DataSession.LOGON_NUMBER);
  }

  /** The Logon is the only message that the handler passes on. */
  @Override
  void onMessage(Fields message) {
    context.proposer().propose(new Input.Opened(id));
  }

  @Override
  void say(Outgoing.Word word, String argument) {
    tunnel.say(word, argument);
  }

  @Override
  void work(long nowNs) {}
}
