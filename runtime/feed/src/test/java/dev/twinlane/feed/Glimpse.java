package dev.twinlane.feed;

import dev.twinlane.feed.book.ItchWriter;
import dev.twinlane.feed.mold.Soup;
import dev.twinlane.io.ByteStream;
import dev.twinlane.io.Datagrams;
import dev.twinlane.io.Names;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A rig's GLIMPSE server. It sends the first half of a snapshot at once, and the rest later. */
final class Glimpse implements ByteStream.Handler {
  static final int PORT = 3;
  static final String PASSWORD = "secret";
  static final FeedSettings.Glimpse SETTINGS =
      new FeedSettings.Glimpse(List.of(new Datagrams.Place(Names.EXCHANGE, PORT)), "FIRM");

  /** Writes the messages that build the present books. */
  Consumer<ItchWriter> books = writer -> {};

  /** May spoil all that it sends on one connection. */
  UnaryOperator<byte[]> spoiler = bytes -> bytes;

  long takesNs = 20 * Rig.MS;
  long numberError;
  boolean accepts = true;
  int logins;
  private final Rig rig;

  Glimpse(Rig rig) {
    this.rig = rig;
  }

  @Override
  public void onOpen(ByteStream stream) {}

  /** The last byte of a login is the digit of its number, and no other packet ends so. */
  @Override
  public void onBytes(ByteStream stream, DirectBuffer buffer, int offset, int length) {
    if (buffer.getByte(offset + length - 1) != '1') {
      return;
    }
    logins++;
    byte[] all = accepts ? spoiler.apply(snapshot()) : Soup.packet(Soup.REJECTED, "A");
    write(stream, all, 0, all.length / 2);
    rig.world.after(takesNs, () -> write(stream, all, all.length / 2, all.length));
  }

  @Override
  public void onClose(ByteStream stream, String reason) {}

  private byte[] snapshot() {
    ItchWriter writer = new ItchWriter();
    books.accept(writer.other('S', 12).other('R', 39));
    ByteBuffer out = ByteBuffer.allocate(2 * writer.bytes().length + 200);
    out.put(Soup.packet('+', "hello")).put(Soup.accepted("ANY")).put(Soup.packet('H', ""));
    writer.drainTo((from, offset, length) -> Soup.putMessage(out, from, offset, length));
    out.put(Soup.endOfSnapshot(rig.messages.next() + numberError));
    return Arrays.copyOf(out.array(), out.position());
  }

  private static void write(ByteStream stream, byte[] bytes, int from, int to) {
    stream.write(new UnsafeBuffer(bytes), from, to - from);
    stream.flush();
  }
}
