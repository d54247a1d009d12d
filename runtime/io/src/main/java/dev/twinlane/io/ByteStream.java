package dev.twinlane.io;

import org.agrona.DirectBuffer;

/**
 * A TCP connection to something outside the cluster. Its bytes arrive in order with none missing,
 * in pieces of any size, until it closes. It has no keep-alive, so its owner judges silence.
 */
public interface ByteStream {
  /** A stream closes rather than queue more than this. */
  long MAX_BACKLOG_BYTES = 16 << 20;

  /** An attempt to connect, with its TLS handshake, is given up after this long. */
  long CONNECT_LIMIT_NS = 10_000_000_000L;

  /** Copies bytes into the queue, which leaves when the round ends. Does nothing unless open. */
  void write(DirectBuffer buffer, int offset, int length);

  /** Hands queued bytes to the socket now, without waiting for the end of the round. */
  void flush();

  /** Returns how much is queued and not yet taken by the socket. */
  long backlogBytes();

  /** Closes the stream and may drop its queue. The handler hears no more, not even onClose. */
  void close();

  /**
   * Where a stream leads.
   *
   * @param trustedPem with TLS, the certificates that may vouch for the host, or an empty text for
   *     the JDK's own authorities. The host's name is always checked.
   * @param identityFile a PEM file with the certificates and the key to show if the host asks, or
   *     empty. Each connection reads it anew
   * @param turn picks one of the addresses that the host's name has. Counting up goes round them
   */
  record Target(
      String host, int port, boolean tls, String trustedPem, String identityFile, int turn) {
    public Target(String host, int port, boolean tls, String trustedPem, String identityFile) {
      this(host, port, tls, trustedPem, identityFile, 0);
    }

    public Target atTurn(int otherTurn) {
      return new Target(host, port, tls, trustedPem, identityFile, otherTurn);
    }

    public static Target plain(String host, int port) {
      return new Target(host, port, false, "", "");
    }

    @Override
    public String toString() {
      return host + ":" + port;
    }
  }

  /** Receives a stream's events on the agent's thread, never from inside an agent's own call. */
  interface Handler {
    void onOpen(ByteStream stream);

    /**
     * Receives bytes, valid only during the call. Throwing {@link MalformedException} closes the
     * stream, with its message as the reason; any other exception stops the node.
     */
    void onBytes(ByteStream stream, DirectBuffer buffer, int offset, int length);

    /** Tells that the stream has ended or could not be opened, and why, in an operator's words. */
    void onClose(ByteStream stream, String reason);

    /** Takes the place of {@link #onClose} if TLS ended the stream, as over a certificate. */
    default void onTlsFailure(ByteStream stream, String reason) {
      onClose(stream, reason);
    }
  }
}
