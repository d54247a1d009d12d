package dev.twinlane.sim;

import static dev.twinlane.sim.Script.NORTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Names;
import dev.twinlane.node.admin.AdminMessage;
import java.util.ArrayList;
import java.util.List;

/** What {@code rebuild} asks each worker, since one whose disk hangs runs but cannot load. */
class ProbeDiskTest {
  @Seeds
  void workerAnswersOnlyOnceItsDiskHasThoughThatRefusesTheWrite(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    String worker = script.firstLane(NORTH_WORKER).name();
    List<AdminMessage> answers = new ArrayList<>();
    script.node(NORTH_WORKER).stallDisk(true);
    script
        .world
        .start(
            script.extraEndpoint(Names.OPERATOR),
            env -> new AdminLine<>(env, worker, AdminMessage.SERVICE, AdminMessage.CODEC))
        .call(line -> line.ask(new AdminMessage.ProbeDisk(), answers::add));
    script.runMs(1000);
    assertThat(answers).isEmpty();

    script.node(NORTH_WORKER).data().setReadOnly(true);
    script.node(NORTH_WORKER).stallDisk(false);
    script.runUntil(() -> !answers.isEmpty());
    assertThat(answers).containsExactly(AdminMessage.Answer.DONE);
  }
}
