package dev.twinlane.log;

import dev.twinlane.io.Codec;
import dev.twinlane.io.MalformedException;
import java.util.HashMap;
import java.util.Map;
import org.agrona.DirectBuffer;

/** Decodes what peers send, and hands each message to the part of the member that acts on it. */
final class PeerDispatcher {
  private final Member member;
  private final Map<Peer, Pieces.Receiver> pieces = new HashMap<>();
  private final BatchFrame shipment = new BatchFrame();

  PeerDispatcher(Member member) {
    this.member = member;
  }

  void onFrame(Peer peer, DirectBuffer buffer, int offset, int length) {
    int tag = Codec.tag(buffer, offset);
    MalformedException.check(
        peer.site != null || tag != Frames.ANNOUNCE, "the witness acts as a site");
    switch (tag) {
      case Frames.BEAT, Frames.ANNOUNCE, Frames.ACK, Frames.REFUSAL ->
          onShort(peer, tag, buffer, offset, length);
      case Frames.TIMES -> {
        MalformedException.check(length == Frames.TIMES_BYTES, "a frame has the wrong length");
        peer.onTimes(buffer, offset);
      }
      case Frames.APPEND, Frames.PULLED, Frames.MENDING ->
          onShipment(peer, tag, shipment.read(buffer, offset, length));
      case Frames.FORWARD -> member.forwarder.onFrame(peer, buffer, offset, length);
      default -> onControl(peer, PeerMessage.CODEC.decode(buffer, offset, length));
    }
  }

  private void onShort(Peer peer, int tag, DirectBuffer buffer, int offset, int length) {
    MalformedException.check(length == Frames.SHORT_BYTES, "a frame has the wrong length");
    long term = Frames.term(buffer, offset);
    long second = Frames.field(buffer, offset, 1);
    long third = Frames.field(buffer, offset, 2);
    long fourth = Frames.field(buffer, offset, 3);
    boolean current = member.observe(term);
    if (tag == Frames.BEAT) {
      peer.onBeat(term, second, third, fourth);
      member.recovery.onAnswer(peer);
    } else if (current && tag == Frames.ANNOUNCE) {
      member.follower.onAnnounce(peer, second, third, fourth);
    } else if (current && tag == Frames.ACK) {
      onAck(peer, second, third);
    } else if (current && member.leader != null) {
      member.leader.onRefusal(peer, second, third);
    } else if (current) {
      member.relay.onRefusal();
    }
  }

  private void onAck(Peer peer, long held, long commit) {
    if (member.leader != null) {
      member.leader.onAck(peer, held, commit);
    } else {
      member.follower.onAck(peer, held, commit);
    }
  }

  private void onShipment(Peer peer, int tag, BatchFrame batches) {
    boolean current = member.observe(batches.term());
    if (tag == Frames.PULLED) {
      member.puller.onPulled(peer, batches);
    } else if (tag == Frames.MENDING) {
      member.repair.onMending(batches);
    } else if (current) {
      member.follower.onAppend(peer, batches);
    }
  }

  private void onControl(Peer peer, PeerMessage message) {
    if (message instanceof PeerMessage.Pull pull) {
      member.supplierOf(peer).onPull(pull);
    } else if (message instanceof PeerMessage.Mend mend) {
      member.supplierOf(peer).onMend(mend);
    } else if (message instanceof PeerMessage.Summary summary && peer.site != null) {
      member.puller.onSummary(summary);
    } else if (message instanceof PeerMessage.Piece piece) {
      pieces
          .computeIfAbsent(peer, any -> new Pieces.Receiver())
          .take(piece)
          .ifPresent(whole -> onControl(peer, whole));
    } else {
      throw new MalformedException(peer.node + " sent a message out of turn");
    }
  }
}
