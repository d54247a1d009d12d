package dev.twinlane.io;

import org.agrona.DirectBuffer;

/** A UDP socket. Datagrams may be lost, repeated or reordered, and nothing vouches for a sender. */
public interface Datagrams {
  int MAX_BYTES = 65_507;

  /** The buffer that a socket asks for. Linux grants at most net.core.rmem_max. */
  int RECEIVE_BYTES = 32 << 20;

  /** Sends one datagram now, or drops it. */
  void send(Place to, DirectBuffer buffer, int offset, int length);

  /** An IPv4 address in digits, which may be a multicast group's, and a port. */
  record Place(String address, int port) {
    @Override
    public String toString() {
      return address + ":" + port;
    }
  }

  /** Receives on the agent's thread, never from inside an agent's own call. */
  interface Handler {
    /** Receives one datagram, valid only during the call. */
    void onDatagram(DirectBuffer buffer, int offset, int length);
  }
}
