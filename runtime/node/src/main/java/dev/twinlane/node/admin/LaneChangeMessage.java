package dev.twinlane.node.admin;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Tag;
import dev.twinlane.wire.Crossing;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LaneChange;
import java.util.List;

/** What an operator reads from one lane to carry a strategy or its orders to another. */
public sealed interface LaneChangeMessage extends AdminMessage {
  /** Asks a log node for a strategy's {@link Passage}. */
  @Tag(99)
  record GetPassage(int strategy) implements LaneChangeMessage {}

  /** What a change of lanes goes by. {@code saved} says that each site has a trusted snapshot. */
  @Tag(100)
  record Passage(
      DeployMessage.Description description,
      int worker,
      Crossing crossing,
      LaneChange.Baggage baggage,
      boolean saved)
      implements LaneChangeMessage {}

  /** Asks a log node for the {@link SignalMessage.Signals} of all a strategy's sources. */
  @Tag(94)
  record GetSources(int strategy) implements LaneChangeMessage {}

  /** Asks a worker for a {@link CarriedStatePiece} of the replica that was frozen at a position. */
  @Tag(101)
  record GetCarriedState(int strategy, long frozenAt, int piece) implements LaneChangeMessage {
    /** Small enough to copy and encrypt without holding up the worker's other strategies. */
    public static final int PIECE_BYTES = 128 << 10;

    public GetCarriedState {
      if (piece < 0) {
        throw new BadInputException("pieces count from 0");
      }
    }

    public long offset() {
      return (long) piece * PIECE_BYTES;
    }
  }

  /** See {@link dev.twinlane.engine.CarriedState}. {@code bytes} counts all pieces. */
  @Tag(102)
  record CarriedStatePiece(byte[] content, long bytes, long day, String obstacle)
      implements LaneChangeMessage {}

  /** Asks a log node for its lane's {@link StandingOrders}. */
  @Tag(97)
  record GetStandingOrders() implements LaneChangeMessage {}

  /**
   * What a strategy would come under if it were deployed in a lane now.
   *
   * @param lanes how many lanes the cluster has by the node's files
   * @param used whether the lane has ever had a strategy
   * @param timeNs log time
   * @param policy the number of the groups' policy
   * @param commands encoded entries that would bring about the rest in another lane
   */
  @Tag(98)
  record StandingOrders(
      int lanes,
      boolean used,
      long timeNs,
      long policy,
      List<Entry.Halt> halts,
      List<byte[]> commands)
      implements LaneChangeMessage {}
}
