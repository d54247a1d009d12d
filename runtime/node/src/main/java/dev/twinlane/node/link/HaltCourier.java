package dev.twinlane.node.link;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.Names;
import dev.twinlane.wire.Entry;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Has the witness pass halts between the sites' log nodes, so that one reaches the side that trades
 * when only the link between them is cut. It keeps nothing: senders repeat.
 */
public final class HaltCourier implements LinkHandler {
  public static final String SERVICE = "halts";
  public static final Codec<Parcel> CODEC = Codec.of(Parcel.class);

  private static final long MAX_BACKLOG_BYTES = 64 << 10;

  /**
   * A halt for the other site's log node.
   *
   * @param logged true in the answer, which says that the log holds it
   */
  public record Parcel(int lane, Entry.Halt halt, boolean logged) {}

  private final List<Link> links = new ArrayList<>();

  private HaltCourier() {}

  public static void listen(Environment witness) {
    witness.network().listen(SERVICE, Names::isLogNode, new HaltCourier());
  }

  /** Sends a parcel, unless there is no link or it is choked. */
  public static void send(@Nullable Link link, Parcel parcel) {
    if (link != null && link.backlogBytes() < MAX_BACKLOG_BYTES) {
      CODEC.send(link, parcel);
    }
  }

  @Override
  public void onOpen(Link link) {
    links.add(link);
  }

  @Override
  public void onFrame(Link from, DirectBuffer buffer, int offset, int length) {
    Parcel parcel = CODEC.decode(buffer, offset, length);
    for (Link link : links) {
      if (Names.atOppositeSites(from.peer(), link.peer())) {
        send(link, parcel);
      }
    }
  }

  @Override
  public void onClose(Link link) {
    links.remove(link);
  }
}
