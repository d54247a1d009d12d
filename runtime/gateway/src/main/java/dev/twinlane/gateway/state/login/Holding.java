package dev.twinlane.gateway.state.login;

import dev.twinlane.io.Site;
import java.util.Optional;

/**
 * Who has a login's socket, and how far its connection is.
 *
 * @param holder empty unless it is connected
 * @param problem why its last connection ended, until the next is open
 */
public record Holding(
    String login, Stage stage, Optional<Site> holder, long connection, String problem) {
  public static final String RESTARTED = "an operator restarted it";

  /** The steps of a takeover. The log stores these by position. */
  public enum Stage {
    FREE,
    /** The Logon has its number, and nothing else may get one. */
    LOGGING_ON,
    /** The GapFill is due, and the session's own messages may follow it. */
    CUT,
    OPEN,
    /** It waits for an operator. */
    STOPPED,
    /** Its Logout has a number, and no order may follow that. */
    LEAVING
  }

  public static Holding free(String login) {
    return new Holding(login, Stage.FREE, Optional.empty(), 0, "");
  }

  public boolean isFree() {
    return stage == Stage.FREE;
  }

  public boolean isOpen() {
    return stage == Stage.OPEN;
  }

  public boolean isAt(Site site) {
    return holder.isPresent() && holder.get() == site;
  }

  public Holding claimed(String name, Site site, long newConnection) {
    return new Holding(name, Stage.LOGGING_ON, Optional.of(site), newConnection, problem);
  }

  public Holding at(Stage next) {
    return new Holding(login, next, holder, connection, next == Stage.OPEN ? "" : problem);
  }

  public Holding ended(String why, boolean stop) {
    return new Holding(login, stop ? Stage.STOPPED : Stage.FREE, Optional.empty(), 0, why);
  }
}
