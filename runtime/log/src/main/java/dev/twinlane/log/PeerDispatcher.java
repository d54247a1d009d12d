package dev.twinlane.log;

import dev.twinlane.io.Background;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Link;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.VarintReader;
import dev.twinlane.log.frame.BatchFrame;
import dev.twinlane.log.frame.Frames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;

/** Decodes what peers send, and hands each message to the part of the member that acts on it. */
final class PeerDispatcher {
  private final Member member;
  private final Map<Peer, MessagePieces.Receiver> pieces = new HashMap<>();
  private final VarintReader in = new VarintReader();

  /** At the witness, one for each peer. */
  private final List<NamedAppends> named = new ArrayList<>();

  PeerDispatcher(Member member) {
    this.member = member;
    if (member.site == null) {
      Background thread = member.environment.computingBackground(member.store.prefix + "-packer");
      for (Peer site : member.peers) {
        named.add(new NamedAppends(member, site, thread));
      }
    }
  }

  /** Hands on the appends whose input has come. */
  long poll() {
    return named.isEmpty() ? Long.MAX_VALUE : Math.min(named.get(0).poll(), named.get(1).poll());
  }

  void forget(Peer peer) {
    if (!named.isEmpty()) {
      namedBy(peer).forget();
    }
  }

  private NamedAppends namedBy(Peer peer) {
    return named.get(peer == member.peers[0] ? 0 : 1);
  }

  void onFrame(Peer peer, DirectBuffer buffer, int offset, int length) {
    int tag = Codec.tag(buffer, offset);
    MalformedException.check(
        peer.site != null || tag != Frames.ANNOUNCE, "the witness acts as a site");
    in.wrap(buffer, offset + 1, length - 1);
    switch (tag) {
      case Frames.BEAT, Frames.ANNOUNCE, Frames.ACK, Frames.REFUSAL -> onShort(peer, tag);
      case Frames.TIMES -> {
        Frames.term(in);
        peer.onTimes(in);
      }
      case Frames.NAMING -> {
        MalformedException.check(!named.isEmpty(), "a site is taken for the witness");
        in.get();
        in.get(Link.MAX_FRAME_BYTES);
        namedBy(peer).add(buffer, offset, length);
      }
      case Frames.APPEND -> {
        if (!named.isEmpty() && namedBy(peer).holdsAny()) {
          namedBy(peer).add(buffer, offset, length);
        } else {
          onShipment(peer, tag, member.coder.read(in));
        }
      }
      case Frames.PULLED, Frames.MENDING -> onShipment(peer, tag, member.coder.read(in));
      case Frames.BURST -> member.linkProbe.onBurst(peer, in);
      case Frames.BURST_TAKEN -> member.linkProbe.onTaken(in);
      case Frames.FORWARD -> member.forwarder.onFrame(peer, buffer, offset, length);
      default -> onControl(peer, PeerMessage.CODEC.decode(buffer, offset, length));
    }
  }

  private void onShort(Peer peer, int tag) {
    long term = Frames.term(in);
    long second = Frames.number(in);
    long third = Frames.number(in);
    long fourth = Frames.number(in);
    Frames.checkEnd(in);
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

  void onShipment(Peer peer, int tag, BatchFrame batches) {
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
    } else if (message instanceof PeerMessage.Lineage lineage) {
      peer.generations = lineage;
      member.generations.onNews(lineage);
    } else if (message instanceof PeerMessage.Share share && peer.site == null) {
      member.witnessShare.onTold(share);
    } else if (message instanceof PeerMessage.Piece piece) {
      pieces
          .computeIfAbsent(peer, any -> new MessagePieces.Receiver())
          .take(piece)
          .ifPresent(whole -> onControl(peer, whole));
    } else {
      throw new MalformedException(peer.node + " sent a message out of turn");
    }
  }
}
