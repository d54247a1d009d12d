package dev.twinlane.admin.client;

import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.node.admin.StatusMessage.LaneStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** One question to both log nodes of a lane: how far does the log go? It waits for no majority. */
final class LogEndQuery {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** Once one has answered, a later answer may tell of what came after the question. */
  private static final long SECOND_ANSWER_MS = 300;

  private final List<LaneStatus> answers = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Object> enough = new CompletableFuture<>();
  private final CompletableFuture<List<LaneStatus>> heard =
      enough.thenApply(any -> List.copyOf(answers));

  LogEndQuery(Operator operator, int lane) {
    AdminMessage noStrategies = new StatusMessage.GetStatus(false, Integer.MAX_VALUE, 1);
    CompletableFuture<?>[] calls =
        operator.logEndpoints(lane).stream()
            .map(endpoint -> operator.start(endpoint, noStrategies, PATIENCE))
            .map(call -> call.ended().thenRun(() -> take(call)))
            .toArray(CompletableFuture<?>[]::new);
    var unused = CompletableFuture.allOf(calls).thenRun(() -> enough.complete(true));
  }

  /** Returns whether the lane's leader answered, so that the position is not an old one. */
  boolean led() {
    return heard.join().stream().anyMatch(LogEndQuery::leads);
  }

  /** Returns a position up to which the log was written before the answers, or 0. */
  long position() {
    List<LaneStatus> views = heard.join();
    long applied = views.stream().mapToLong(LaneStatus::position).max().orElse(0);
    if (views.size() < 2 || led()) {
      return applied;
    }
    // After a restart neither has read its log back, but the next leader goes on from one of them.
    return Math.max(
        applied, views.stream().mapToLong(view -> view.member().lastPosition()).min().orElse(0));
  }

  /** Returns the last position that those who answered have stored, committed or not. */
  long end() {
    return heard.join().stream()
        .mapToLong(view -> Math.max(view.position(), view.member().lastPosition()))
        .max()
        .orElse(0);
  }

  private void take(Calls.Call call) {
    try {
      if (call.await(AdminMessage.CODEC) instanceof LaneStatus view) {
        answers.add(view);
        var unused =
            enough.completeOnTimeout(
                true, leads(view) ? 0 : SECOND_ANSWER_MS, TimeUnit.MILLISECONDS);
      }
    } catch (IOException silent) {
      // The other may know.
    }
  }

  private static boolean leads(LaneStatus view) {
    return view.member().role().equals("leader");
  }
}
