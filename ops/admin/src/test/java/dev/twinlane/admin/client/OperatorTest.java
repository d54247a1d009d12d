package dev.twinlane.admin.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.AdminMessage.Answer;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.admin.HaltMessage;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** The operator's client against scripted log nodes. */
class OperatorTest extends ScriptedNodes {
  private static final List<Entry> REBUILD = List.of(new Entry.Rebuild(3));
  private static final Deployment DEPLOYMENT =
      new Deployment(
          0, "a", 1, Site.SOUTH, 1, "", "A", Map.of(), new int[0], 0, Deployment.Limits.DEFAULTS);

  @Test
  void aCommandFindsTheLeader() throws Exception {
    serve("south.log/0", request -> new Answer("not the leader", true));
    serve("north.log/0", request -> Answer.DONE);
    operator.command(0, REBUILD, PATIENCE);
    assertThat(heard).contains("north.log/0 Command");
  }

  @Test
  void aSilentSiteDoesNotHoldACommandUp() throws Exception {
    serve("south.log/0", request -> null);
    serve("north.log/0", request -> Answer.DONE);
    operator.command(0, REBUILD, PATIENCE);
    assertThat(heard).contains("north.log/0 Command");
  }

  @Test
  void aFinalRefusalIsBadInput() throws Exception {
    serve("south.log/0", request -> new Answer("no such strategy", false));
    assertThatThrownBy(() -> operator.command(0, REBUILD, PATIENCE))
        .isInstanceOf(BadInputException.class)
        .hasMessage("south.log/0 refused: no such strategy");
  }

  @Test
  void givingUpNamesEachSitesObstacle() {
    assertThatThrownBy(() -> operator.command(1, REBUILD, Duration.ofMillis(1)))
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll("safe to try again", "north.log/1: ", "south.log/1: ");
  }

  @Test
  void aJarIsAtBothSitesBeforeAnyEntryNamesIt() throws Exception {
    serve("north.log/1", request -> Answer.DONE);
    List<Deployment> deployments = List.of(DEPLOYMENT);
    assertThatThrownBy(() -> operator.deploy(new byte[1], deployments, Duration.ofMillis(300)))
        .isInstanceOf(IOException.class);
    assertThat(heard).doesNotContain("north.log/1 Command");
    Answer follower = new Answer("not the leader", true);
    serve(
        "south.log/1", request -> request instanceof AdminMessage.Command ? follower : Answer.DONE);
    operator.deploy(new byte[1], deployments, PATIENCE);
    assertThat(heard)
        .containsSubsequence("north.log/1 PutJar", "south.log/1 PutJar", "north.log/1 Command");
  }

  @Test
  void vouchingReachesEveryLaneThoughOneRefuses() throws Exception {
    serve("north.log/0", request -> new Answer("its disk is damaged", false));
    serve("north.log/1", request -> Answer.DONE);
    assertThatThrownBy(() -> operator.vouch("north.log", false, PATIENCE))
        .hasMessage("its other lanes took your word, but north.log/0 refused: its disk is damaged");
    assertThat(heard).contains("north.log/1 Vouch");
  }

  @Test
  void aSilentLogNodeIsNotWaitedForWhileTheOtherLeads() throws Exception {
    serve("south.log/0", request -> null);
    serve("north.log/0", request -> Answer.DONE);
    Calls calls =
        new Calls(
            operator::config,
            Names.OPERATOR,
            ClusterFiles.identity(directory, operator.config(), Names.OPERATOR));

    try (calls) {
      var forEver =
          new RepeatedCall<>(
              calls, new AdminMessage.Command(List.of()), Answer.class, Duration.ofDays(1));
      assertThat(forEver.atOnce(operator.logEndpoints(0), PATIENCE).getKey())
          .isEqualTo("north.log/0");
    }
  }

  @Test
  void aLaneThatWaitsForAnotherDoesNotKeepACommandFromIt() throws Exception {
    Answer full = new Answer("the witness is full of lane 1", true);
    serve("south.log/0", request -> heard.contains("south.log/1 Command") ? Answer.DONE : full);
    serve("south.log/1", request -> Answer.DONE);
    operator.commandAllLanes(new Entry.SiteGone(Site.NORTH), PATIENCE);
    assertThat(heard).contains("south.log/0 Command", "south.log/1 Command");
  }

  @Test
  void aChangeNeverStartsFromTheViewOfALogNodeThatIsCutOff() throws Exception {
    serve("south.log/1", describing(4, new Answer("lane 1 is not led from south", true)));
    Survey none = new Survey(Map.of(), Map.of(), null, Map.of());
    StrategyClient hasty = new StrategyClient(operator, none, 0, 1, 1, Duration.ofMillis(100));
    assertThatThrownBy(hasty::describeLatest).hasMessageContaining("not confirmed");

    serve("north.log/1", describing(5, Answer.DONE));
    StrategyClient client = new StrategyClient(operator, none, 0, 1, 1, PATIENCE);
    assertThat(client.describeLatest().changes()).isEqualTo(5);
  }

  @Test
  void aRebuildIsNotOrderedWhileAReplicaCannotRun() throws Exception {
    serve("north.log/1", request -> Answer.DONE);
    serve("north.worker1/1", request -> new Answer("a cannot run: no memory", true));
    Survey none = new Survey(Map.of(), Map.of(), null, Map.of());

    assertThatThrownBy(new StrategyClient(operator, none, 0, 1, 1, PATIENCE)::rebuild)
        .hasMessageContainingAll("nothing was done", "no memory");
    assertThat(heard).doesNotContain("north.log/1 Command");
  }

  @Test
  void aHaltThatIsLiftedAtOnceIsNotTakenForAnOldOne() throws Exception {
    var lifted = new HaltMessage.Latched(HaltMessage.HaltStage.LIFTED, true, true, false, "");
    serve("south.log/0", request -> lifted);
    serve("south.log/1", request -> lifted);

    HaltOutcome outcome = operator.halt(Entry.Halt.ALL, false, "ann", "", PATIENCE);
    assertThat(outcome.logged()).isTrue();
    assertThat(outcome.liftedSince()).isTrue();
  }

  @Test
  void whatOneLaneWouldRefuseIsLoggedInNone() throws Exception {
    List<AdminMessage> taken = new CopyOnWriteArrayList<>();
    serve("south.log/0", request -> taken.add(request) ? Answer.DONE : null);
    serve("south.log/1", request -> new Answer("it was begun meanwhile", false));
    Entry undo = new Entry.ReduceOnly(Entry.Halt.ALL, false, false, "ann");

    assertThatThrownBy(() -> operator.commandAllLanes(undo, new LogSeen(List.of(7L, 9L)), PATIENCE))
        .isInstanceOf(BadInputException.class);
    assertThat(taken)
        .isNotEmpty()
        .allMatch(
            one -> one instanceof AdminMessage.Command asked && asked.trial() && asked.seen() == 7);
  }

  @Test
  void everyCopyOfACommandHasItsId() throws Exception {
    List<Long> ids = new CopyOnWriteArrayList<>();
    serve(
        "south.log/0",
        request -> {
          ids.add(((AdminMessage.Command) request).id());
          return ids.size() == 1 ? new Answer("busy", true) : Answer.DONE;
        });
    operator.command(0, REBUILD, PATIENCE);
    operator.command(0, REBUILD, PATIENCE);
    assertThat(ids.get(0)).isEqualTo(ids.get(1)).isNotEqualTo(ids.get(ids.size() - 1));
  }

  private static UnaryOperator<AdminMessage> describing(long changes, Answer toCommands) {
    return request ->
        request instanceof DeployMessage.Describe
            ? new DeployMessage.Description(
                DEPLOYMENT, changes, 9, "", false, "", Optional.empty(), false, 0)
            : toCommands;
  }
}
