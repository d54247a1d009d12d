package dev.twinlane.node.admin;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Tag;
import dev.twinlane.wire.Entry;
import java.util.List;

/**
 * What an operator asks of an endpoint, and the answers. Each request gets one answer, and a client
 * waits for it before it sends the next. Each larger subject has a file of its own.
 */
public sealed interface AdminMessage
    permits AdminMessage.Command,
        AdminMessage.Vouch,
        AdminMessage.ReadBack,
        AdminMessage.ProbeDisk,
        AdminMessage.Answer,
        AdminMessage.GetVersion,
        AdminMessage.Version,
        BooksMessage,
        DeployMessage,
        HaltMessage,
        LaneChangeMessage,
        SignalMessage,
        StatusMessage {
  String SERVICE = "admin";
  int MAX_JAR_BYTES = 8 << 20;

  Codec<AdminMessage> CODEC = Codec.of(AdminMessage.class);

  /**
   * Has a lane's leader log encoded {@link Entry} values, those that {@code Commands} lists. It is
   * answered once they are committed. Repeating a command is harmless.
   *
   * @param id chosen at random, and the same in every copy. The leader logs a command once
   * @param seen how far its operator had seen the log. It is refused if it would undo a later one
   * @param trial whether it is only checked
   */
  @Tag(18)
  record Command(List<byte[]> entries, long id, long seen, boolean trial) implements AdminMessage {
    /** How a refusal ends if something newer stands. */
    public static final String LOOK_AGAIN = "; look at it, and give the command again";

    /** Makes one that is sure to be the last word, because its sender is the only operator. */
    public Command(List<byte[]> entries) {
      this(entries, 0, Long.MAX_VALUE, false);
    }
  }

  /**
   * How old a replica's answer is.
   *
   * @param reachedNs its log time, or 0 if it has seen none since it was deployed
   * @param reportedNs it holds all that the exchange has reported before this time
   * @param clockNs the exchange's clock as its worker knows it
   */
  record Age(long reachedNs, long reportedNs, long clockNs) {
    /** A worker that has never heard the exchange cannot tell, so the lane's time counts too. */
    public long ns(long laneTimeNs) {
      return Math.max(0, Math.max(clockNs, laneTimeNs) - reportedNs);
    }

    public boolean hasReached(long laneTimeNs) {
      return reachedNs >= laneTimeNs;
    }
  }

  /**
   * Tells a recovering log node or witness that its disk is current.
   *
   * @param moved whether the operator adds that the machine it came from has no copy left
   */
  @Tag(19)
  record Vouch(boolean moved) implements AdminMessage {}

  /**
   * Has a log node's lane check its copies, since another member is about to be stopped.
   *
   * @param withArchivedLog whether that member has archived segments, which take long to read
   */
  @Tag(42)
  record ReadBack(boolean withArchivedLog) implements AdminMessage {}

  /** A worker answers once its data disk has, whether that took a write or refused it. */
  @Tag(39)
  record ProbeDisk() implements AdminMessage {}

  /**
   * The answer to a request.
   *
   * @param refusal why it was not done, or empty if it was
   * @param retry whether the other site, or a later try, may do it
   */
  @Tag(20)
  record Answer(String refusal, boolean retry) implements AdminMessage {
    public static final Answer DONE = new Answer("", false);
  }

  /** Asks a log node for its lane's cluster version. */
  @Tag(95)
  record GetVersion() implements AdminMessage {}

  @Tag(96)
  record Version(int version) implements AdminMessage {}
}
