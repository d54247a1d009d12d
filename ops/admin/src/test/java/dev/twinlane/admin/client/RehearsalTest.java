package dev.twinlane.admin.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.engine.Replica;
import dev.twinlane.engine.TickRation;
import dev.twinlane.engine.orders.Denials;
import dev.twinlane.io.Site;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.BooksMessage;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.admin.Reported;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LimitEntry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which replica a change is tried on. */
class RehearsalTest extends ScriptedNodes {
  private static final String EMITTER = "north.worker1/0";
  private static final String STANDBY = "south.worker1/0";
  private static final long SECOND_NS = 1_000_000_000L;
  private static final Deployment DEPLOYMENT =
      new Deployment(
          0, "a", 0, Site.NORTH, 1, "", "A", Map.of(), new int[0], 0, Deployment.Limits.DEFAULTS);

  @ParameterizedTest
  @CsvSource({"9, 0, " + STANDBY, "8, 0, " + EMITTER, "9, 30, " + EMITTER})
  void theStandbyTriesItOnlyIfItIsUpToDateAndPastTheLastChange(
      long position, long lateSeconds, String judge) throws Exception {
    serveReplica(EMITTER, 20, 0);
    serveReplica(STANDBY, position, lateSeconds);
    var member =
        new MemberStatus(0, "", 0, 0, 0, 0, 0, "", List.of(), false, 0, 0, null, List.of());
    var lane =
        new StatusMessage.LaneStatus(
            member,
            true,
            true,
            20,
            0,
            0,
            0,
            new Reported(Long.MAX_VALUE, 0),
            0,
            0,
            "",
            List.of(),
            "",
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            null,
            0,
            List.of(),
            List.of(),
            Map.of(),
            LimitEntry.Losses.NONE);
    Survey survey =
        new Survey(
            Map.of("north.log/0", lane, "south.log/0", lane),
            Map.of(EMITTER, worker(true), STANDBY, worker(false)),
            null,
            Map.of());
    var last =
        new DeployMessage.Description(DEPLOYMENT, 1, 9, "", false, "", Optional.empty(), false, 0);

    var tried =
        new StrategyClient(operator, survey, 0, 0, 1, PATIENCE)
            .preparation()
            .rehearse(last, Entry.Change.Action.REVISE, DEPLOYMENT);

    assertThat(tried.value().outcome().fate()).isEqualTo(judge);
  }

  private void serveReplica(String endpoint, long position, long lateSeconds) throws Exception {
    var age = new AdminMessage.Age(SECOND_NS, SECOND_NS, (1 + lateSeconds) * SECOND_NS);
    serve(
        endpoint,
        request ->
            request instanceof DeployMessage.Describe
                ? new BooksMessage.Books(position, age, "", "", 0, List.of(), Denials.NONE)
                : new DeployMessage.Rehearsed(
                    new Replica.Rehearsal("", endpoint, List.of(), false, List.of()), age, 0));
  }

  private static StatusMessage.WorkerStatus worker(boolean emitting) {
    var replica =
        new StatusMessage.ReplicaStatus(
            0,
            0,
            0,
            0,
            0,
            0,
            emitting,
            false,
            0,
            "",
            Map.of(),
            Denials.NONE,
            "",
            TickRation.Summary.NONE,
            0);
    return new StatusMessage.WorkerStatus(0, 0, 0, 0, 0, 0, 0, null, List.of(replica), 0);
  }
}
