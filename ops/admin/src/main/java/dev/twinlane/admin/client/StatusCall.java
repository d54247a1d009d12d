package dev.twinlane.admin.client;

import dev.twinlane.feed.FeedControl;
import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.io.Codec;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.node.admin.StatusMessage.LaneStatus;
import dev.twinlane.node.admin.StatusMessage.WorkerStatus;
import dev.twinlane.server.ClusterConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Fetches one endpoint's status a few strategies at a time, since its lane does nothing else while
 * it answers. What the status says of the whole lane is from the first part.
 */
final class StatusCall {
  private static final int STRATEGIES_A_PART = 64;

  /** A status, of whichever kind the endpoint has, or else why there is none. */
  record Result(@Nullable Object status, String failure) {

    boolean answered() {
      return status != null;
    }
  }

  private final Operator operator;
  private final String endpoint;
  private final boolean withPositions;
  private final Duration timeout;
  private final List<AdminMessage> parts = new ArrayList<>();
  private final CompletableFuture<Result> result = new CompletableFuture<>();

  private StatusCall(Operator operator, String endpoint, boolean withPositions, Duration timeout) {
    this.operator = operator;
    this.endpoint = endpoint;
    this.withPositions = withPositions;
    this.timeout = timeout;
  }

  /** Each part may take the whole timeout. */
  static CompletableFuture<Result> start(
      Operator operator, String endpoint, boolean withPositions, Duration timeout) {
    StatusCall call = new StatusCall(operator, endpoint, withPositions, timeout);
    if (ClusterConfig.isGateway(operator.config().topology(), endpoint)) {
      call.awaitWhole(
          operator.start(endpoint, new GatewayControl.GetStatus(), timeout), GatewayControl.CODEC);
    } else if (ClusterConfig.isFeedHandler(operator.config().topology(), endpoint)) {
      call.awaitWhole(
          operator.start(endpoint, new FeedControl.GetStatus(), timeout), FeedControl.CODEC);
    } else {
      call.ask(0);
    }
    return call.result;
  }

  private void awaitWhole(Calls.Call call, Codec<?> codec) {
    var unused = call.ended().thenRun(() -> takeWhole(call, codec));
  }

  private void takeWhole(Calls.Call call, Codec<?> codec) {
    try {
      result.complete(new Result(call.await(codec), ""));
    } catch (IOException | RuntimeException e) {
      result.complete(new Result(null, String.valueOf(e.getMessage())));
    }
  }

  private void ask(int from) {
    Calls.Call call =
        operator.start(
            endpoint, new StatusMessage.GetStatus(withPositions, from, STRATEGIES_A_PART), timeout);
    var unused = call.ended().thenRun(() -> take(call, from));
  }

  private void take(Calls.Call call, int from) {
    try {
      AdminMessage answer = call.await(AdminMessage.CODEC);
      if (answer instanceof StatusMessage.Part part && part.next() > from) {
        parts.add(AdminMessage.CODEC.fromBytes(part.status()));
        ask(part.next());
      } else {
        parts.add(answer);
        result.complete(new Result(join(), ""));
      }
    } catch (IOException | RuntimeException e) {
      result.complete(new Result(null, String.valueOf(e.getMessage())));
    }
  }

  private AdminMessage join() {
    if (parts.get(0) instanceof LaneStatus first) {
      return first.with(
          parts.stream().flatMap(part -> ((LaneStatus) part).strategies().stream()).toList());
    } else if (parts.get(0) instanceof WorkerStatus first) {
      List<WorkerStatus> all = parts.stream().map(WorkerStatus.class::cast).toList();
      return first.with(
          all.stream().mapToInt(WorkerStatus::loading).sum(),
          all.stream().flatMap(part -> part.replicas().stream()).toList());
    }
    return parts.get(0);
  }
}
