package dev.twinlane.feed;

import dev.twinlane.feed.mold.MoldReceiver;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Tells the other site's handler where this one stands, and gives it messages and books. */
final class TwinService implements LinkHandler, Agent {
  private static final long STANDING_GAP_NS = 5_000_000;
  private static final int PART_BYTES = 1 << 20;

  private record Copy(TwinMessage.Standing standing, ByteBuffer books) {}

  private final int fingerprint;
  private final MoldReceiver receiver;
  private final TickNumberer numberer;
  private @Nullable Link twin;
  private @Nullable Copy copy;
  private long tellAtNs;

  TwinService(int fingerprint, MoldReceiver receiver, TickNumberer numberer) {
    this.fingerprint = fingerprint;
    this.receiver = receiver;
    this.numberer = numberer;
  }

  @Override
  public long poll(long nowNs) {
    if (nowNs >= tellAtNs) {
      tellAtNs = nowNs + STANDING_GAP_NS;
      if (twin != null && twin.backlogBytes() < PART_BYTES) {
        TwinMessage.CODEC.send(twin, standing());
      }
    }
    return tellAtNs;
  }

  @Override
  public void onOpen(Link link) {
    if (twin != null) {
      twin.close();
    }
    twin = link;
    numberer.onTwinsVersion(link.dialersVersion());
    copy = null;
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    TwinMessage message = TwinMessage.CODEC.decode(buffer, offset, length);
    if (message instanceof TwinMessage.AskMessages ask) {
      boolean kept = ask.from() >= receiver.oldestKept() && ask.from() < receiver.next();
      TwinMessage.CODEC.send(
          link,
          new TwinMessage.Messages(kept ? receiver.repeat(ask.from(), ask.count()) : new byte[0]));
    } else if (message instanceof TwinMessage.AskBooks) {
      Copy sent = copy != null ? copy : new Copy(standing(), ByteBuffer.wrap(numberer.saveBooks()));
      byte[] part = new byte[Math.min(PART_BYTES, sent.books.remaining())];
      sent.books.get(part);
      TwinMessage.CODEC.send(
          link, new TwinMessage.BooksPart(sent.standing, sent.books.limit(), part));
      copy = sent.books.hasRemaining() ? sent : null;
    }
  }

  @Override
  public void onClose(Link link) {
    twin = null;
    copy = null;
  }

  private TwinMessage.Standing standing() {
    return new TwinMessage.Standing(
        fingerprint, receiver.session(), receiver.oldestKept(), receiver.next(), numberer.state());
  }
}
