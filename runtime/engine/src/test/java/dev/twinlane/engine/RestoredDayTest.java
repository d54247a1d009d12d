package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Context;
import dev.twinlane.api.Strategy;
import dev.twinlane.engine.artifact.LoadedData;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.SymbolTable;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A restored strategy hears of each open and each close once, across both clusters. */
class RestoredDayTest {
  private static final long OPEN_NS = 1_000;
  private static final long SAVED_NS = 2_000;
  private static final long CLOSE_NS = 3_000;
  private static final long NEXT_OPEN_NS = 4_000;

  private final Rig old = new Rig();
  private final List<String> heard = new ArrayList<>();

  RestoredDayTest() {
    old.apply(old.log.entry(new Entry.Session(Sequences.first(7), OPEN_NS, true)));
    old.clock(SAVED_NS);
  }

  @Test
  void theOpenThatItHasHeardIsNotToldAgain() throws IOException {
    restore(
        new Entry.Clock(SAVED_NS, 0, 0),
        session(1, OPEN_NS, true),
        session(1, OPEN_NS, true),
        session(1, CLOSE_NS, false),
        session(2, NEXT_OPEN_NS, true));
    assertThat(heard).containsExactly("close", "open");
  }

  @Test
  void aCloseThatItMissedComesBeforeTheNextOpen() throws IOException {
    restore(session(1, NEXT_OPEN_NS, true));
    assertThat(heard).containsExactly("close", "open");
  }

  @Test
  void aStateFromAfterTheCloseHearsOnlyTheNextOpen() throws IOException {
    old.apply(old.log.entry(new Entry.Session(Sequences.first(7), CLOSE_NS, false)));
    restore(session(1, NEXT_OPEN_NS, true));
    assertThat(heard).containsExactly("open");
  }

  @Test
  void aStrategyThatWasFaultedThroughTheNightHearsOfTodayAllTheSame() throws IOException {
    old.tick(
        context -> {
          throw new IllegalStateException("oops");
        });
    old.apply(old.log.entry(new Entry.Session(Sequences.first(8), NEXT_OPEN_NS, true)));
    restore(session(1, NEXT_OPEN_NS, true));
    assertThat(heard).containsExactly("close", "open");
  }

  private static Entry session(int day, long timeNs, boolean open) {
    return new Entry.Session(Sequences.first(day), timeNs, open);
  }

  private void restore(Entry... entries) throws IOException {
    ByteArrayOutputStream saved = new ByteArrayOutputStream();
    SavedState.write(old.replica, SymbolTable.EMPTY, 0, saved);
    Strategy code =
        new Strategy() {
          @Override
          public void onOpen(Context context) {
            heard.add("open");
          }

          @Override
          public void onClose(Context context) {
            heard.add("close");
          }
        };
    Replica replica =
        Replica.start(
            old.replica.deployment(),
            0,
            code,
            Map.of(SavedState.DATA_SET, LoadedData.of(saved.toByteArray())));
    Replayer replayer = new Replayer(List.of(replica), new Replayer.Listener() {});
    TestLog log = new TestLog();
    replayer.apply(log.entry(new Entry.Rules(Entry.Rules.LATEST, 0)), 0);
    for (Entry entry : entries) {
      replayer.apply(log.entry(entry), 0);
    }
    assertThat(replica.fault()).isEmpty();
  }
}
