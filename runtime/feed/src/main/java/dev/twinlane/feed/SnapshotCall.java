package dev.twinlane.feed;

import dev.twinlane.feed.book.Books;
import dev.twinlane.feed.book.ItchDecoder;
import dev.twinlane.feed.mold.Soup;
import dev.twinlane.io.ByteStream;
import dev.twinlane.io.Environment;
import dev.twinlane.io.MalformedException;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** One connection to a GLIMPSE server, which fills new books with the orders that rest now. */
final class SnapshotCall implements ByteStream.Handler {
  private static final long HEARTBEAT_NS = 1_000_000_000;

  /** A server may take a while to make a snapshot, and then sends it without a pause. */
  private static final long FIRST_MESSAGE_NS = 15_000_000_000L;

  private static final long NEXT_MESSAGE_NS = Lines.SILENT_NS;

  /** Twice the longest packet. */
  private static final int BUFFER_BYTES = 2 * (Short.BYTES + Character.MAX_VALUE);

  private static final int FIELDS_AT = Short.BYTES + 1;

  private final Environment environment;
  private final byte[] login;
  private final Supplier<IncomingBooks> newBooks;
  private final ByteStream stream;
  private final ByteBuffer unread = ByteBuffer.allocate(BUFFER_BYTES);
  private @Nullable Filling filling;
  private boolean accepted;
  private long limitNs;
  private long heartbeatAtNs = Long.MAX_VALUE;
  private long nextMessage;
  private long endedNs;
  private String failure = "";

  private record Filling(IncomingBooks books, ItchDecoder decoder) {}

  SnapshotCall(
      Environment environment,
      ByteStream.Target server,
      byte[] login,
      Supplier<IncomingBooks> newBooks) {
    this.environment = environment;
    this.login = login;
    this.newBooks = newBooks;
    limitNs = environment.nowNs() + FIRST_MESSAGE_NS;
    stream = environment.openStream(server, this);
  }

  /** Returns the books from the snapshot's first message on, or null. */
  @Nullable IncomingBooks books() {
    return filling == null ? null : filling.books;
  }

  /** Returns the first message that the books lack once they are whole, and until then 0. */
  long nextMessage() {
    return nextMessage;
  }

  /** Returns when the books became whole. */
  long endedNs() {
    return endedNs;
  }

  /** Returns why the call has failed, or an empty text. */
  String failure() {
    return failure;
  }

  void poll(long nowNs) {
    if (nowNs >= limitNs) {
      fail(
          nextMessage == 0
              ? "the snapshot did not come in time"
              : "the snapshot is of message " + nextMessage + ", which the feed has not reached");
    } else if (nowNs >= heartbeatAtNs) {
      write(Soup.packet(Soup.CLIENTS_HEARTBEAT, ""));
    }
  }

  void fail(String reason) {
    failure = failure.isEmpty() ? reason : failure;
    stream.close();
  }

  @Override
  public void onOpen(ByteStream opened) {
    write(login);
  }

  @Override
  public void onBytes(ByteStream from, DirectBuffer buffer, int offset, int length) {
    for (int done = 0; done < length && nextMessage == 0; ) {
      int taken = Math.min(length - done, unread.remaining());
      buffer.getBytes(offset + done, unread, taken);
      done += taken;
      unread.flip();
      while (nextMessage == 0 && packetEnd(unread.position()) <= unread.limit()) {
        readSome();
      }
      unread.compact();
    }
  }

  @Override
  public void onClose(ByteStream closed, String reason) {
    if (nextMessage == 0) {
      fail(reason);
    }
  }

  /** Reads as many packets as can have their orders fetched at once. */
  private void readSome() {
    byte[] bytes = unread.array();
    int end = unread.position();
    for (int i = 0; i < Books.MOST_EXPECTED && packetEnd(end) <= unread.limit(); i++) {
      if (filling != null) {
        filling.decoder.expect(bytes, end + FIELDS_AT, packetEnd(end) - end - FIELDS_AT);
      }
      end = packetEnd(end);
    }
    if (filling != null) {
      filling.decoder.fetchExpected();
    }
    boolean hadMessage = false;
    for (int at = unread.position(); at < end && nextMessage == 0; at = packetEnd(at)) {
      MalformedException.check(packetEnd(at) >= at + FIELDS_AT, "a packet has no type");
      char type = (char) bytes[at + Short.BYTES];
      hadMessage |= type == Soup.MESSAGE;
      onPacket(type, bytes, at + FIELDS_AT, packetEnd(at));
    }
    unread.position(end);
    limitNs = hadMessage ? environment.nowNs() + NEXT_MESSAGE_NS : limitNs;
  }

  private int packetEnd(int at) {
    return at + Short.BYTES + (at + Short.BYTES <= unread.limit() ? unread.getChar(at) : 0);
  }

  private void onPacket(char type, byte[] bytes, int start, int end) {
    switch (type) {
      case Soup.MESSAGE -> onMessage(bytes, start, end);
      case Soup.ACCEPTED -> {
        MalformedException.check(
            Soup.lastNumber(bytes, start, end) == 1, "the server leaves out the snapshot's start");
        accepted = true;
      }
      case Soup.REJECTED ->
          throw new MalformedException(
              start < end && bytes[start] == 'A'
                  ? "the server refused the login or its password"
                  : "the server has no session");
      case Soup.END_OF_SESSION -> throw new MalformedException("the server's session has ended");
      default -> {} // a heartbeat, or text for debugging
    }
  }

  private void onMessage(byte[] bytes, int start, int end) {
    MalformedException.check(accepted && start < end, "the server does not speak SoupBinTCP");
    if (filling == null) {
      IncomingBooks books = newBooks.get();
      filling = new Filling(books, books.snapshotDecoder());
    }
    if (bytes[start] != Soup.END_OF_SNAPSHOT) {
      filling.decoder.decode(bytes, start, end - start);
      return;
    }
    nextMessage = Soup.lastNumber(bytes, start + 1, end);
    endedNs = environment.nowNs();
    write(Soup.packet(Soup.LOGOUT, ""));
    stream.flush();
    stream.close();
  }

  private void write(byte[] packet) {
    heartbeatAtNs = environment.nowNs() + HEARTBEAT_NS;
    stream.write(new UnsafeBuffer(packet), 0, packet.length);
  }
}
