package dev.twinlane.gateway.state.login;

/**
 * The numbers from which a venue that forgets session messages may count on at a new connection: in
 * each direction, the one behind the last application message that is known to have arrived.
 */
record KeptNumbers(long outgoing, long incoming) {
  KeptNumbers withOutgoing(long next) {
    return next > outgoing ? new KeptNumbers(next, incoming) : this;
  }

  KeptNumbers withIncoming(long next) {
    return new KeptNumbers(outgoing, next);
  }
}
