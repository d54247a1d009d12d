package dev.twinlane.feed;

import dev.twinlane.feed.book.BooksCopy;
import dev.twinlane.feed.mold.MoldReceiver;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Tells the other site's handler where this one stands, and gives it messages and books. */
final class TwinService implements LinkHandler, Agent {
  private static final long STANDING_GAP_NS = 5_000_000;

  private record Copy(TwinMessage.Standing standing, BooksCopy books) {}

  private final int fingerprint;
  private final MoldReceiver receiver;
  private final TickNumberer numberer;
  private @Nullable Link twin;
  private @Nullable Copy copy;

  /** The copy that is being written. It must be finished even if nobody waits for it any more. */
  private @Nullable BooksCopy unwritten;

  private boolean partWanted;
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
      if (twin != null && twin.backlogBytes() < BooksCopy.PART_BYTES) {
        TwinMessage.CODEC.send(twin, standing());
      }
    }
    if (partWanted && copy == null && unwritten == null && !numberer.isResuming()) {
      copy = new Copy(standing(), numberer.copyBooks());
      unwritten = copy.books;
    }
    if (unwritten != null && unwritten.advance()) {
      unwritten = null;
    }
    if (partWanted && twin != null && copy != null && copy.books.hasPart()) {
      partWanted = false;
      TwinMessage.CODEC.send(
          twin,
          new TwinMessage.BooksPart(copy.standing, copy.books.totalBytes(), copy.books.takePart()));
      copy = copy.books.isTaken() ? null : copy;
    }
    return unwritten == null ? tellAtNs : nowNs;
  }

  @Override
  public void onOpen(Link link) {
    if (twin != null) {
      twin.close();
    }
    twin = link;
    numberer.onTwinsVersion(link.dialersVersion());
    copy = null;
    partWanted = false;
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
      partWanted = true;
    }
  }

  @Override
  public void onClose(Link link) {
    twin = null;
    copy = null;
    partWanted = false;
  }

  private TwinMessage.Standing standing() {
    return new TwinMessage.Standing(
        fingerprint, receiver.session(), receiver.oldestKept(), receiver.next(), numberer.state());
  }
}
