package dev.twinlane.gateway.session;

import dev.twinlane.gateway.state.login.Outgoing;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * A site's connections at all venues, and which of them have something to do. So a round costs
 * nothing for a login that has no traffic.
 */
public final class Switchboard {
  private final Long2ObjectHashMap<Connection> byId = new Long2ObjectHashMap<>();
  private final List<Connection> stirred = new ArrayList<>();
  private boolean anyEnded;

  /** Hands a numbered message to its connection, if this site has that. */
  public void onNumbered(long id, Outgoing message) {
    Connection connection = byId.get(id);
    if (connection != null) {
      connection.onNumbered(message);
      stir(connection);
    }
  }

  /** Polls the connections that have read something, or have something to write. */
  public void poll(long nowNs) {
    int kept = 0;
    for (int i = 0; i < stirred.size(); i++) {
      Connection connection = stirred.get(i);
      if (!connection.ended()) {
        connection.poll(nowNs);
      }
      connection.stirred = !connection.ended() && connection.hasUnwritten();
      if (connection.stirred) {
        stirred.set(kept++, connection);
      }
    }
    while (stirred.size() > kept) {
      stirred.remove(stirred.size() - 1);
    }
  }

  /** Returns whether a connection has ended since the last call, which its holder must learn. */
  public boolean takeEndings() {
    boolean any = anyEnded;
    anyEnded = false;
    return any;
  }

  void add(Connection connection) {
    byId.put(connection.id, connection);
  }

  void stir(Connection connection) {
    if (!connection.stirred) {
      connection.stirred = true;
      stirred.add(connection);
    }
  }

  void onEnded(Connection connection) {
    byId.remove(connection.id);
    anyEnded = true;
  }
}
