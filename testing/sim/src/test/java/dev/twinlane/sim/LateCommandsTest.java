package dev.twinlane.sim;

import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.wire.Entry.Halt.ALL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage.Answer;
import dev.twinlane.node.admin.AdminMessage.Command;
import dev.twinlane.wire.Entry;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A command goes to both log nodes and is repeated, so a copy of it can arrive at any time. */
class LateCommandsTest {
  private static final Entry REDUCE = new Entry.ReduceOnly(ALL, true, false, "bob");
  private static final Entry FREE = new Entry.ReduceOnly(ALL, false, false, "ann");

  private final Script script;
  private long ids;

  LateCommandsTest() {
    Setting setting = Setting.northTrades(1);
    setting.workers = 2;
    setting.marketNs = 30 * SECOND_NS;
    script = new Script(setting);
  }

  /** Each command, and one that sets its subject otherwise. */
  static Stream<Arguments> rivals() {
    return Stream.of(
        arguments(FREE, REDUCE),
        arguments(REDUCE, FREE),
        arguments(FREE, new Entry.ReduceOnly("juggler-1", true, false, "bob")),
        arguments(new Entry.ReduceOnly("juggler-1", false, false, "ann"), REDUCE),
        arguments(
            new Entry.Handover(Site.NORTH, 0, false), new Entry.Handover(Site.NORTH, 1, true)),
        arguments(
            new Entry.Maintenance(Site.NORTH, 1, false, "ann"),
            new Entry.Maintenance(Site.NORTH, 1, true, "bob")),
        arguments(new Entry.DrainWorker(2, false), new Entry.DrainWorker(2, true)),
        arguments(new Entry.Move(0, 2), new Entry.Move(0, 1)));
  }

  @ParameterizedTest
  @MethodSource("rivals")
  void noCopyIsLoggedOverANewerCommand(Entry older, Entry newer) {
    Command confirmed = command(older);
    Command heldUp = command(older);
    assertThat(give(confirmed)).isEqualTo(Answer.DONE);
    assertThat(give(command(newer))).isEqualTo(Answer.DONE);

    assertThat(give(confirmed)).isEqualTo(Answer.DONE);
    assertThat(give(heldUp).refusal()).contains("meanwhile");
    assertThat(logged(older)).isEqualTo(2);
  }

  @Test
  void aLaneRemembersItsCommandsThroughATrimmedLogAndABlackout() {
    Command confirmed = command(FREE);
    Command heldUp = command(FREE);
    give(confirmed);
    give(command(REDUCE));
    long position = script.lane(SOUTH_LOG).position();
    while (script.lane(SOUTH_LOG).member().firstPosition() <= position) {
      script.runMs(500);
    }
    script.powerOff(300, NORTH_LOG, SOUTH_LOG);
    script.awaitHealth();

    assertThat(give(confirmed)).isEqualTo(Answer.DONE);
    assertThat(give(heldUp).refusal()).contains("reduce-only of * was begun meanwhile by bob");
    assertThat(script.lane(SOUTH_LOG).strategies()).allMatch(one -> one.reduceOnly());
  }

  @Test
  void aRebuildIsOrderedOnceAndATrialNever() {
    Command rebuild = command(new Entry.Rebuild(0));
    assertThat(give(new Command(rebuild.entries(), 99, rebuild.seen(), true)))
        .isEqualTo(Answer.DONE);
    assertThat(script.count("entry Rebuild")).isZero();
    give(rebuild);
    script.awaitHealth();
    assertThat(give(rebuild)).isEqualTo(Answer.DONE);
    assertThat(script.count("entry Rebuild")).isEqualTo(1);
  }

  @Test
  void aSiteThatCameBackIsNotDeclaredGoneAgain() {
    Command confirmed = command(new Entry.SiteGone(Site.NORTH));
    Command heldUp = command(new Entry.SiteGone(Site.NORTH));
    give(confirmed);
    script.runUntil(() -> script.count("entry SiteBack") == 1);
    script.runMs(100);

    assertThat(give(confirmed)).isEqualTo(Answer.DONE);
    assertThat(give(heldUp).refusal()).contains("north came back meanwhile");
    assertThat(script.count("entry SiteGone")).isEqualTo(1);
  }

  @Test
  void commandsThatAgreeOrConcernOthersDoNotHinderEachOther() {
    List<Command> together =
        List.of(
            command(REDUCE),
            command(new Entry.ReduceOnly("juggler-1", true, false, "ann")),
            command(new Entry.Handover(Site.NORTH, 1, true)),
            command(new Entry.Handover(Site.NORTH, 2, false)));
    assertThat(together.stream().map(this::give)).containsOnly(Answer.DONE);
  }

  @Test
  void undoingAHandoverEndsNoMaintenance() {
    script.command(new Entry.Maintenance(Site.NORTH, 1, true, "bob"));
    script.command(new Entry.Handover(Site.NORTH, 0, false));
    script.runMs(3000);
    assertThat(script.lane(SOUTH_LOG).strategies())
        .filteredOn(one -> one.worker() == 1)
        .isNotEmpty()
        .allMatch(one -> one.emitter().equals("south"));

    script.command(new Entry.Maintenance(Site.NORTH, 1, false, "bob"));
    script.awaitTradingFrom(Site.NORTH);
  }

  private Command command(Entry entry) {
    long seen = script.lane(SOUTH_LOG).position();
    return new Command(List.of(Entry.CODEC.toBytes(entry)), ++ids, seen, false);
  }

  private Answer give(Command command) {
    for (int tries = 0; ; tries++) {
      String node = tries % 2 == 0 ? SOUTH_LOG : NORTH_LOG;
      Answer answer = (Answer) script.ask(Names.endpoint(node, 0), command);
      if (!answer.retry() || tries == 100) {
        return answer;
      }
      script.runMs(20);
    }
  }

  private long logged(Entry kind) {
    return script.count("entry " + kind.getClass().getSimpleName());
  }
}
