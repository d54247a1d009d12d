package dev.twinlane.desk.http;

import java.util.LinkedHashSet;
import java.util.Set;
import org.eclipse.jetty.io.Connection;

/**
 * Bounds a set of connections by closing the one that has been in it longest. Refusing the newest
 * instead would let silent clients shut out a halt.
 */
final class ConnectionLimit implements Connection.Listener {
  private final Set<Connection> members = new LinkedHashSet<>();
  private final int most;

  ConnectionLimit(int most) {
    this.most = most;
  }

  void add(Connection connection) {
    Connection oldest = null;
    synchronized (this) {
      if (connection.getEndPoint().isOpen() && members.add(connection) && members.size() > most) {
        oldest = members.iterator().next();
        members.remove(oldest);
      }
    }
    if (oldest != null) {
      oldest.getEndPoint().close();
    }
  }

  synchronized void remove(Connection connection) {
    members.remove(connection);
  }

  @Override
  public void onOpened(Connection connection) {
    add(connection);
  }

  @Override
  public void onClosed(Connection connection) {
    remove(connection);
  }
}
