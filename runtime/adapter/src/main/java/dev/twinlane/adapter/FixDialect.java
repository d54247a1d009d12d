package dev.twinlane.adapter;

import dev.twinlane.api.Reason;

/**
 * How a venue's orders and reports differ from standard FIX 4.4. Extend {@link StandardDialect}.
 *
 * <p>A dialect sees one message a call, and no sequence number or socket, so it cannot send an
 * order twice. It runs on the gateway's thread at the site that holds the login. So it must not
 * block, or keep anything from one message to the next. If it throws, that login stops with an
 * alert.
 */
public interface FixDialect {
  /** Edits a standard request, which has its configured account and tags already. */
  void encode(FixRequest request);

  /**
   * Edits or signs the Logon of any login, which has its configured tags already. If this throws,
   * the login stays down with an alert, and is tried again.
   */
  default void logon(FixLogon logon) {}

  /**
   * Returns a reject, or any application message of an order login, as standard FIX 4.4 would word
   * it. The books read what then has the type of a report or a reject.
   */
  FixFields decode(FixFields message);

  /** Returns why the venue rejected or cancelled an order, by a message as it came. */
  Reason reason(FixFields message);
}
