package dev.twinlane.desk.http;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Something that a desk has only so much of, shared so that no user can keep another out. A user's
 * requests take their turns in order, and the user who holds least goes first.
 */
final class Room {
  private record Turn(long units, Runnable start) {}

  private static final class Account {
    final ArrayDeque<Turn> queue = new ArrayDeque<>();
    long held;
  }

  private final long limit;
  private final long assured;
  private final long share;
  private final Map<String, Account> accounts = new LinkedHashMap<>();
  private long taken;

  /**
   * Makes an empty room.
   *
   * @param limit what all may hold together. A request beyond it goes alone
   * @param assured what a user may hold even if the others have reached the limit
   * @param share the most that a user may hold, unless that is for a single request
   */
  Room(long limit, long assured, long share) {
    this.limit = limit;
    this.assured = assured;
    this.share = share;
  }

  /** Runs {@code start}, which must not block, once there is room. */
  void take(String user, long units, Runnable start) {
    synchronized (this) {
      account(user).queue.add(new Turn(units, start));
    }
    admit();
  }

  /** Takes room only if there is some now. */
  synchronized boolean tryTake(String user, long units) {
    Account account = account(user);
    return account.queue.isEmpty() && hold(account, units);
  }

  void giveBack(String user, long units) {
    synchronized (this) {
      account(user).held -= units;
      taken -= units;
    }
    admit();
  }

  private void admit() {
    List<Turn> admitted = new ArrayList<>();
    synchronized (this) {
      accounts.values().removeIf(account -> account.held == 0 && account.queue.isEmpty());
      for (Account account :
          accounts.values().stream().sorted(Comparator.comparingLong(one -> one.held)).toList()) {
        while (!account.queue.isEmpty() && hold(account, account.queue.element().units)) {
          admitted.add(account.queue.remove());
        }
      }
    }
    admitted.forEach(turn -> turn.start.run());
  }

  private boolean hold(Account account, long units) {
    boolean fits =
        account.held + units <= assured
            || ((account.held == 0 || account.held + units <= share)
                && (taken == 0 || taken + units <= limit));
    if (fits) {
      account.held += units;
      taken += units;
    }
    return fits;
  }

  private Account account(String user) {
    return accounts.computeIfAbsent(user, first -> new Account());
  }
}
