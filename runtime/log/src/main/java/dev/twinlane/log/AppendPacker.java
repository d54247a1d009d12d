package dev.twinlane.log;

import dev.twinlane.io.Background;
import dev.twinlane.io.Job;
import dev.twinlane.io.Link;
import dev.twinlane.log.frame.BatchCoder;
import dev.twinlane.log.frame.BatchFrame;
import dev.twinlane.log.frame.Frames;
import org.jspecify.annotations.Nullable;

/**
 * Packs a leader's batches for one peer on another thread, a frame at a time. Packing is needed
 * only when something is already late, so it must not take the lane's own thread.
 */
final class AppendPacker implements Job {
  private final Member member;
  private final Peer peer;
  private final Background thread;

  // The agent leaves these alone while it is busy.
  private final BatchCoder coder;
  private final BatchFrame frame = new BatchFrame();
  private long term;
  private long attempt;

  /** The link that the frame in hand was made for. */
  private @Nullable Link link;

  AppendPacker(Member member, Peer peer, Background thread) {
    this.member = member;
    this.peer = peer;
    this.thread = thread;
    this.coder = new BatchCoder(member.role.packing().forAnotherThread());
  }

  /** While this holds, no other append may be sent to the peer, since it would overtake. */
  boolean busy() {
    return link != null;
  }

  /** Sends the batches that {@link Member#outgoing} holds. The peer's link must be up. */
  void send(long leadersAttempt) {
    frame.copyFrom(member.outgoing);
    term = member.ballot.term();
    attempt = leadersAttempt;
    link = peer.session.link();
    thread.submit(this);
  }

  @Override
  public void run() {
    coder.encode(Frames.APPEND, term, attempt, frame, false);
  }

  @Override
  public void done() {
    if (link == peer.session.link() && member.leader != null && member.ballot.term() == term) {
      peer.send(coder.encoded());
      peer.flush();
    }
    link = null;
  }
}
