package dev.twinlane.fixvenue;

import java.io.Closeable;
import java.io.IOException;
import java.util.Optional;

/**
 * A FIX engine: it takes connections, and numbers, stores and resends messages. The engine and the
 * venue call each other only under the venue's lock, except to start and to close.
 */
interface Sessions extends Closeable {
  /** The venue, as an engine sees it. */
  interface Listener {
    /** {@code address} is the client's, unless its socket has closed already. */
    void onLogon(String login, Optional<String> address, boolean resets);

    void onLogout(String login);

    /**
     * Takes a message that is not the session's own, and returns whether the login may send its
     * type. Throws {@link Inbound.BadField} before it acts.
     */
    boolean onMessage(String login, Inbound message, long arrivedNs);

    /** Writes the journal, and then calls {@link Sessions#flush}. */
    void commit();

    /** Words a message again, given its {@link Outbound#key}. */
    Outbound recall(long key);
  }

  /** Returns the last happening whose reply a login's store holds. Call it before the start. */
  long lastSettled(String login) throws IOException;

  /** Counts a login's messages up to a number as consumed. Call it before the start. */
  void consumeThrough(String login, int number) throws IOException;

  void start() throws IOException;

  /** Takes a message for the next flush. If the login is away, it gets it by a resend. */
  void send(String login, Outbound message);

  /** Stores and sends what was taken. */
  void flush();

  /** Returns whether all that was taken has been stored. */
  boolean isIdle();
}
