package dev.twinlane.lab.feed;

import dev.twinlane.feed.book.ItchWriter;
import dev.twinlane.feed.mold.Soup;
import dev.twinlane.io.Datagrams;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.agrona.CloseHelper;

/** One site's GLIMPSE server. It takes any login, and serves one caller at a time. */
final class GlimpseServer implements AutoCloseable {
  private static final int PATIENCE_MS = 5000;
  private static final int WRITE_BYTES = 64 << 10;
  private static final int LONGEST_PACKET_BYTES = 64;

  private final ServerSocket door = new ServerSocket();
  private final Supplier<Snapshot> snapshots;

  /** The orders that rested before a message. */
  record Snapshot(ItchBooks.Resting orders, long nextMessage) {}

  GlimpseServer(Datagrams.Place place, Supplier<Snapshot> snapshots) throws IOException {
    this.snapshots = snapshots;
    door.setReuseAddress(true);
    door.bind(new InetSocketAddress(place.address(), place.port()));
  }

  void serveOneCaller() throws IOException {
    Socket caller = door.accept();
    try (caller) {
      caller.setSoTimeout(PATIENCE_MS);
      caller.getInputStream().readNBytes(Soup.login("", "").length);
      caller.getOutputStream().write(Soup.accepted(PacketRing.SESSION));
      send(snapshots.get(), caller.getOutputStream());
      // Closing with a heartbeat unread would reset the connection, and lose the snapshot's end.
      caller.getInputStream().transferTo(OutputStream.nullOutputStream());
    } catch (IOException gone) {
      // A handler may die or lose interest at any time.
    }
  }

  @Override
  public void close() {
    CloseHelper.quietClose(door);
  }

  private static void send(Snapshot snapshot, OutputStream out) throws IOException {
    ItchWriter writer = new ItchWriter();
    ByteBuffer packets = ByteBuffer.allocate(WRITE_BYTES);
    ItchWriter.Store store =
        (from, offset, length) -> Soup.putMessage(packets, from, offset, length);
    while (snapshot.orders.writeNext(writer)) {
      writer.drainTo(store);
      if (packets.remaining() < LONGEST_PACKET_BYTES) {
        out.write(packets.array(), 0, packets.position());
        packets.clear();
      }
    }
    out.write(packets.put(Soup.endOfSnapshot(snapshot.nextMessage)).array(), 0, packets.position());
  }
}
