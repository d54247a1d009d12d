package dev.twinlane.admin.client;

import dev.twinlane.io.BadInputException;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * One request's way to a lane's leader, for all the threads of that request. A leader takes one
 * command at a time, so the entries that wait meanwhile go together in the next.
 */
public final class SharedLane {
  /** Asks the leader at an endpoint. */
  interface Question<T> {
    T ask(String leader) throws IOException;
  }

  private static final class Waiting {
    final Entry entry;
    @Nullable Exception failure;

    Waiting(Entry entry) {
      this.entry = entry;
    }
  }

  private final Operator operator;
  private final int lane;
  private final Duration timeout;
  private final Queue<Waiting> waiting = new ConcurrentLinkedQueue<>();
  private volatile String leader = "";

  /** Why no leader was found in time. The request does not wait that long again. */
  private @Nullable IOException leaderless;

  public SharedLane(Operator operator, int lane, Duration timeout) {
    this.operator = operator;
    this.lane = lane;
    this.timeout = timeout;
  }

  /**
   * Asks a leader that has shown by a commit, since the request began, that none had succeeded it.
   */
  <T> T atLeader(Question<T> question) throws IOException {
    String known = leader;
    if (!known.isEmpty()) {
      try {
        return question.ask(known);
      } catch (IOException gone) {
        // Its successor is asked below.
      }
    }
    return question.ask(leaderAfter(known));
  }

  private synchronized String leaderAfter(String failed) throws IOException {
    if (leaderless != null) {
      throw new IOException(leaderless.getMessage(), leaderless);
    } else if (leader.equals(failed)) {
      try {
        leader = operator.provenLeader(lane, timeout);
      } catch (IOException none) {
        leaderless = none;
        throw none;
      }
    }
    return leader;
  }

  /** Returns once an entry is committed. No other entry's refusal holds it back. */
  void commit(Entry entry) throws IOException {
    Waiting own = new Waiting(entry);
    waiting.add(own);
    sendAllThatWait();
    if (own.failure instanceof IOException unsure) {
      throw unsure;
    } else if (own.failure instanceof RuntimeException refused) {
      throw refused;
    }
  }

  private synchronized void sendAllThatWait() {
    List<Waiting> all = new ArrayList<>();
    for (Waiting next; (next = waiting.poll()) != null; ) {
      all.add(next);
    }
    Commander.inCommands(all, one -> one.entry).forEach(this::send);
  }

  private void send(List<Waiting> together) {
    try {
      operator.command(lane, together.stream().map(one -> one.entry).toList(), timeout);
    } catch (IOException | RuntimeException failure) {
      if (failure instanceof BadInputException && together.size() > 1) {
        together.forEach(one -> send(List.of(one)));
      } else {
        together.forEach(one -> one.failure = failure);
      }
    }
  }
}
