package dev.twinlane.log;

import dev.twinlane.io.Link;
import dev.twinlane.io.MalformedException;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Optional;

/**
 * Carries a message of any size to a peer. A summary grows with its lane, so it may pass the size
 * of a frame, and sent whole it would hold up the heartbeats behind it.
 */
final class MessagePieces {
  private static final int PIECE_BYTES = 256 << 10;

  private MessagePieces() {}

  /** Sends one message at a time, a frame at each step. */
  static final class Sender {
    private byte[] message = new byte[0];
    private int sent;

    boolean busy() {
      return sent < message.length;
    }

    void start(PeerMessage whole) {
      message = PeerMessage.CODEC.toBytes(whole);
      sent = 0;
    }

    void step(Link link) {
      int from = sent;
      sent = Math.min(message.length, from + PIECE_BYTES);
      byte[] bytes = Arrays.copyOfRange(message, from, sent);
      PeerMessage.CODEC.send(link, new PeerMessage.Piece(message.length, from, bytes));
      if (!busy()) {
        stop();
      }
    }

    void stop() {
      message = new byte[0];
    }
  }

  /** Joins one peer's pieces. */
  static final class Receiver {
    private ByteArrayOutputStream joined = new ByteArrayOutputStream(0);

    /** Returns the message once this is its last piece. A first piece abandons any before it. */
    Optional<PeerMessage> take(PeerMessage.Piece piece) {
      if (piece.offset() == 0) {
        joined.reset();
      }
      MalformedException.check(piece.offset() == joined.size(), "a piece is out of turn");
      joined.writeBytes(piece.bytes());
      if (joined.size() < piece.total()) {
        return Optional.empty();
      }
      byte[] whole = joined.toByteArray();
      joined = new ByteArrayOutputStream(0);
      return Optional.of(PeerMessage.CODEC.fromBytes(whole));
    }
  }
}
