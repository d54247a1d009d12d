package dev.twinlane.gateway.serve;

import dev.twinlane.gateway.log.GatewayLog;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.StreamService;

/** Serves one of the gateway's two streams, while its member is current. */
public abstract class StreamServer extends StreamService {
  /** The log never forgets, so the gateway has one life. */
  private static final StreamMessage.Life LIFE = new StreamMessage.Life(1, 0);

  final GatewayLog replica;

  StreamServer(GatewayLog replica, Settings settings) {
    super(settings);
    this.replica = replica;
  }

  /** Returns a time that no later item precedes. */
  abstract long timeNs(GatewayState state);

  @Override
  protected final boolean isCurrent() {
    return replica.current();
  }

  @Override
  protected final StreamMessage.Heartbeat heartbeat() {
    GatewayState state = replica.state();
    StreamMessage.Source source = new StreamMessage.Source(state.identity());
    return new StreamMessage.Heartbeat(source, LIFE, timeNs(state), published(), false);
  }
}
