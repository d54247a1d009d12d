package dev.twinlane.log;

import dev.twinlane.io.Link;
import dev.twinlane.io.MalformedException;
import dev.twinlane.log.frame.Flags;
import dev.twinlane.log.frame.Frames;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * Carries messages that are not logged, such as proposals and lease renewals, between a lane's two
 * log nodes. While their link is slow, a copy also goes by way of the witness. Messages are
 * numbered, so none arrives twice or after a later one.
 */
final class Forwarder {
  private static final int LIFE = 1;
  private static final int NUMBER = LIFE + Long.BYTES;
  private static final int HEADER_BYTES = NUMBER + Long.BYTES;

  private final Member member;
  private final ExpandableArrayBuffer frame = new ExpandableArrayBuffer();
  private long sent;
  private long detourUntilNs;
  private long otherLife;
  private long received;

  Forwarder(Member member) {
    this.member = member;
  }

  void send(DirectBuffer buffer, int offset, int length) {
    frame.putByte(0, (byte) Frames.FORWARD);
    frame.putLong(LIFE, member.life);
    frame.putLong(NUMBER, ++sent);
    frame.putBytes(HEADER_BYTES, buffer, offset, length);
    Peer other = member.peers[0];
    Peer witness = member.peers[1];
    send(other, frame, 0, HEADER_BYTES + length);
    if (detours(other, witness)) {
      send(witness, frame, 0, HEADER_BYTES + length);
    }
  }

  boolean hasRoom() {
    return hasRoom(member.peers[0])
        || (detours(member.peers[0], member.peers[1]) && hasRoom(member.peers[1]));
  }

  private boolean hasRoom(Peer peer) {
    Link link = peer.session.link();
    return link != null && link.backlogBytes() < member.limits.windowBytes;
  }

  private boolean detours(Peer other, Peer witness) {
    if (!other.inTouch() || other.roundTripNs() > witness.roundTripNs()) {
      detourUntilNs = member.nowNs + Limits.HEDGE_HOLD_NS;
    }
    return member.nowNs < detourUntilNs && witness.has(Flags.HEARS_THIRD);
  }

  void onFrame(Peer from, DirectBuffer buffer, int offset, int length) {
    MalformedException.check(length > HEADER_BYTES, "a forward is empty");
    if (member.site == null) {
      if (member.role.chosen() == null) {
        send(member.thirdOf(from), buffer, offset, length);
      }
      return;
    }
    long theirLife = buffer.getLong(offset + LIFE);
    long number = buffer.getLong(offset + NUMBER);
    // The witness may still be passing on what an earlier life of the other site sent.
    if (theirLife != otherLife && theirLife == member.peers[0].life) {
      otherLife = theirLife;
      received = 0;
    }
    if (theirLife == otherLife && number > received) {
      received = number;
      member.role.onForwarded(buffer, offset + HEADER_BYTES, length - HEADER_BYTES);
    }
  }

  private void send(Peer peer, DirectBuffer buffer, int offset, int length) {
    Link link = peer.session.link();
    if (link != null && hasRoom(peer)) {
      link.send(buffer, offset, length);
    }
  }
}
