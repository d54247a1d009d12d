package dev.twinlane.admin.client;

import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.AdminMessage.LaneStatus;
import dev.twinlane.node.admin.AdminMessage.WorkerStatus;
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

  /** A status or that of a member of the gateway, or else why there is none. */
  record Result(
      @Nullable AdminMessage status, GatewayControl.@Nullable Status gateway, String failure) {
    Result(@Nullable AdminMessage status, String failure) {
      this(status, null, failure);
    }

    boolean answered() {
      return status != null || gateway != null;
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
      call.askGateway();
    } else {
      call.ask(0);
    }
    return call.result;
  }

  private void askGateway() {
    Calls.Call call = operator.start(endpoint, new GatewayControl.GetStatus(), timeout);
    var unused = call.ended().thenRun(() -> takeGateway(call));
  }

  private void takeGateway(Calls.Call call) {
    try {
      result.complete(
          new Result(null, (GatewayControl.Status) call.await(GatewayControl.CODEC), ""));
    } catch (IOException | RuntimeException e) {
      result.complete(new Result(null, String.valueOf(e.getMessage())));
    }
  }

  private void ask(int from) {
    Calls.Call call =
        operator.start(
            endpoint, new AdminMessage.GetStatus(withPositions, from, STRATEGIES_A_PART), timeout);
    var unused = call.ended().thenRun(() -> take(call, from));
  }

  private void take(Calls.Call call, int from) {
    try {
      AdminMessage answer = call.await(AdminMessage.CODEC);
      if (answer instanceof AdminMessage.Part part && part.next() > from) {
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
