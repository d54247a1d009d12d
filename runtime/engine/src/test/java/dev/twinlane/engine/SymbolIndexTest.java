package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.wire.Entry.Change.Action;
import dev.twinlane.wire.Instrument;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A change leaves one index of a strategy's symbols in the heap, however often it is made. */
class SymbolIndexTest {
  private final Rig rig = new Rig();

  @Test
  void aChangeThatKeepsTheSymbolsHandsTheirIndexOn() {
    Instrument first = rig.replica.subscription().instrument(0);
    rig.change(Action.RESUME, draft -> {});
    rig.change(Action.REVISE, draft -> draft.stateBytes *= 2);

    assertThat(rig.replica.subscription().instrument(0)).isSameAs(first);
  }

  @Test
  void aBacklogLetsGoOfTheSymbolsThatAChangeHasReplaced() {
    Backlog backlog = new Backlog(rig.replica, new Backlog.Blocks(), () -> {});
    BacklogReader reader = new BacklogReader(rig.replica, backlog, rig);
    rig.replayer = new Replayer(List.of(rig.replica), rig);
    rig.change(
        Action.REVISE,
        draft -> draft.describeSymbols(id -> Optional.of(Instrument.named("S" + id))));
    reader.follow(rig.replica);

    assertThat(backlog.symbols.symbolName(0)).isEqualTo("S70");
  }
}
