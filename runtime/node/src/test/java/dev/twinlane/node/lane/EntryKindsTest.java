package dev.twinlane.node.lane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.twinlane.api.Strategy;
import dev.twinlane.engine.Replayer;
import dev.twinlane.engine.Replica;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.lane.command.Commands;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.EntryKinds;
import dev.twinlane.wire.Handling;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each kind of entry has a row in the table, and code wherever that row says. */
class EntryKindsTest {
  private static final int FIRST_TAG = 16;

  private final SoloLog log = new SoloLog();

  /** Returns an entry of each kind, with all its components zero or empty. */
  static List<Entry> blanks() {
    return Entry.CODEC.types().stream().map(type -> blank(type, 1)).toList();
  }

  private static Entry blank(Class<?> type, int length) {
    byte[] zeros = new byte[length];
    zeros[0] = (byte) Entry.CODEC.tagOf(type);
    try {
      return Entry.CODEC.fromBytes(zeros);
    } catch (MalformedException cutShort) {
      assertThat(length).as("a blank %s", type).isLessThan(1000);
      return blank(type, length + 1);
    }
  }

  @Test
  void storedKindsKeepTheirTags() {
    String[] stored =
        """
        Clock Session FeedGap Checkpoint Grant Deploy Lease Recall Release Hashes SnapshotsHeld
        Rebuild TakeSnapshots Handover SiteGone HistoryLost Sources SiteBack Move Moved DrainWorker
        Change Halt Lift TrustAlone Rules Claim LeaseLimit ReduceOnly Acknowledge LateStart Abandon
        Commanded EndHalts Maintenance LoneStateCopied Unanswered Recheck"""
            .split("\\s", -1);
    for (int i = 0; i < stored.length; i++) {
      assertThat(Entry.CODEC.typeOf(FIRST_TAG + i).getSimpleName()).isEqualTo(stored[i]);
    }
  }

  @ParameterizedTest
  @MethodSource("blanks")
  void theLaneAndItsReplicasHandleWhatTheyAreGiven(Entry entry) {
    Replica replica = Replica.start(SoloLog.deploy(0).deployment(), 0, new Strategy() {});
    Replayer replayer = new Replayer(List.of(replica), new Replayer.Listener() {});

    assertHandled(() -> log.commit(entry));
    assertHandled(() -> replayer.apply(log.batches.get(0).buffer(), 0));
  }

  @ParameterizedTest
  @MethodSource("blanks")
  @SuppressWarnings("NullAway") // no blank gets as far as the stores of files
  void onlyAnOperatorsEntryPassesAsACommand(Entry entry) {
    var command = new AdminMessage.Command(List.of(Entry.CODEC.toBytes(entry)), 0, 0, false);
    ThrowingCallable check =
        () -> new Commands(1, 0, null, null).check(command, log.state, Site.SOUTH);

    if (EntryKinds.of(entry).from() == Handling.Origin.OPERATOR) {
      assertHandled(check);
    } else {
      assertThat(catchThrowable(check)).hasMessageContaining("is not a command");
    }
  }

  @ParameterizedTest
  @MethodSource("blanks")
  void aWorkerProposesNothingButItsOwnKinds(Entry entry) {
    var bytes = new UnsafeBuffer(Entry.CODEC.toBytes(entry));
    Throwable refusal =
        catchThrowable(() -> new Proposals().check(Site.NORTH, 1, bytes, 0, bytes.capacity()));

    assertThat(refusal == null ? Handling.Origin.WORKER : EntryKinds.of(entry).from())
        .isEqualTo(EntryKinds.of(entry).from());
  }

  /** A blank may well be refused for its values, but not for its kind. */
  private static void assertHandled(ThrowingCallable step) {
    Throwable thrown = catchThrowable(step);
    assertThat(thrown instanceof UnsupportedOperationException).as("%s", thrown).isFalse();
  }
}
