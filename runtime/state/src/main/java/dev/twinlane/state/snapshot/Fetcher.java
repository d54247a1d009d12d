package dev.twinlane.state.snapshot;

import dev.twinlane.io.About;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.state.Memory;
import dev.twinlane.state.snapshot.FetchMessage.Ask;
import dev.twinlane.state.snapshot.FetchMessage.Offer;
import dev.twinlane.state.snapshot.FetchMessage.Read;
import dev.twinlane.state.snapshot.FetchMessage.Refusal;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Pulls snapshots from the twin or another donor, one at a time, over a link that exists only for
 * that long. A large one makes way for smaller ones, so that most strategies have a standby soon.
 */
final class Fetcher implements LinkHandler {
  /** How long a twin may take to answer. All the restores that wait share one such wait. */
  static final long ANSWER_LIMIT_NS = 2_000_000_000L;

  /** A download outlasts a link that goes silent and has to be replaced. */
  static final long PROGRESS_LIMIT_NS = Link.SILENCE_LIMIT_NS + 5_000_000_000L;

  private static final int MAX_DOWNLOADS = 5;

  private final SnapshotContext context;
  private final Consumer<Restore> ended;
  private final ArrayDeque<Restore> queue = new ArrayDeque<>();
  private String donor;
  private Dialer dialer;

  /** Changes whenever replies that may be on their way are no longer wanted. */
  private int turn;

  private long progressNs;
  private boolean asked;
  private long requestedBytes;
  private @Nullable Download download;

  /** Restores that find nothing are tried again and again, so a download goes on between them. */
  private boolean lastFoundNothing;

  /** {@code ended} gets each restore, with a result if the twin had one. */
  Fetcher(SnapshotContext context, Consumer<Restore> ended) {
    this.context = context;
    this.ended = ended;
    donor = context.config.twin();
    dialer = new Dialer(context.environment, donor, FetchMessage.SERVICE, this);
  }

  void add(Restore restore) {
    restore.missedNs = context.nowNs();
    queue.add(restore);
  }

  long poll(long nowNs) {
    if (download != null && download.isFinished()) {
      finish(download);
    }
    while (turnToNextDonor() && nowNs >= deadlineNs()) {
      context.environment.note("the twin did not answer a request for a snapshot");
      end();
    }
    if (queue.isEmpty()) {
      return Long.MAX_VALUE;
    }
    long dialNs = dialer.poll(nowNs);
    Link link = dialer.link();
    if (link != null) {
      request(link);
    }
    return Math.min(dialNs, deadlineNs());
  }

  /** Returns whether a restore is waiting. */
  private boolean turnToNextDonor() {
    if (!queue.isEmpty() && !queue.element().donor.equals(donor)) {
      dialer.redial();
      donor = queue.element().donor;
      dialer = new Dialer(context.environment, donor, FetchMessage.SERVICE, this);
      progressNs = context.nowNs();
    }
    return !queue.isEmpty();
  }

  private long deadlineNs() {
    if (download == null) {
      return Math.max(progressNs, queue.element().missedNs) + ANSWER_LIMIT_NS;
    }
    // Time spent waiting for this disk is not the twin's fault.
    return download.storing() > 0
        ? Long.MAX_VALUE
        : Math.max(progressNs, download.storedNs()) + PROGRESS_LIMIT_NS;
  }

  /** Returns the restore with the least left to fetch, which is nothing until it is offered. */
  private Restore shortest(Download current) {
    Restore shortest = queue.element();
    long leastBytes = current.leftBytes() - (long) FetchMessage.WINDOW * FetchMessage.PIECE_BYTES;
    for (Restore restore : queue) {
      if (leastBytes <= 0) {
        break;
      }
      long leftBytes = restore.parked == null ? 0 : restore.parked.leftBytes();
      if (leftBytes < leastBytes
          && restore.donor.equals(donor)
          && !restore.equals(queue.element())) {
        shortest = restore;
        leastBytes = leftBytes;
      }
    }
    return shortest;
  }

  private void resume() {
    download = queue.element().parked;
    queue.element().parked = null;
    nextTurn();
  }

  private void request(Link link) {
    if (download != null && queue.size() > 1 && !lastFoundNothing) {
      Restore shortest = shortest(download);
      if (!shortest.equals(queue.element())) {
        if (download.receivedBytes() < requestedBytes) {
          return;
        }
        queue.element().parked = download;
        queue.remove(shortest);
        queue.addFirst(shortest);
        progressNs = context.nowNs();
        resume();
      }
    }
    if (download != null) {
      lastFoundNothing = false;
      Header header = download.header();
      long room = (long) (FetchMessage.WINDOW - download.storing()) * FetchMessage.PIECE_BYTES;
      long limit = Math.min(header.imageBytes(), download.receivedBytes() + room);
      for (; requestedBytes < limit; requestedBytes += FetchMessage.PIECE_BYTES) {
        FetchMessage.CODEC.send(link, new Read(turn, header, requestedBytes));
      }
    } else if (!asked) {
      asked = true;
      Snapshots.Wanted wanted = queue.element().wanted;
      FetchMessage.CODEC.send(
          link,
          new Ask(
              turn,
              context.config.clusterId(),
              wanted.strategy(),
              wanted.minPosition(),
              queue.element().damagedPosition - 1,
              wanted.there()));
    }
  }

  @Override
  public void onOpen(Link link) {
    nextTurn();
    context.wakeNs = 0;
  }

  @Override
  public void onClose(Link link) {
    context.wakeNs = 0;
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    long startNs = context.nowNs();
    if (Codec.tag(buffer, offset) == FetchMessage.PIECE_TAG) {
      onPiece(buffer, offset, length);
    } else {
      FetchMessage message = FetchMessage.CODEC.decode(buffer, offset, length);
      if (message instanceof Offer offer) {
        onOffer(offer);
      } else if (message instanceof Refusal refusal) {
        onRefusal(refusal);
      } else {
        throw new MalformedException("the twin sent a request as a reply");
      }
    }
    context.worked(startNs);
  }

  private void onPiece(DirectBuffer buffer, int offset, int length) {
    int start = FetchMessage.PIECE_CONTENT_AT;
    MalformedException.check(length >= start, "a piece of a snapshot is cut short");
    if (buffer.getInt(offset + FetchMessage.PIECE_TURN_AT) != turn) {
      return;
    }
    if (download == null || download.receivedBytes() >= requestedBytes) {
      throw new MalformedException("the twin sent a piece of a snapshot unasked");
    }
    long pieceOffset = buffer.getLong(offset + FetchMessage.PIECE_OFFSET_AT);
    download.accept(pieceOffset, buffer, offset + start, length - start);
  }

  private void onOffer(Offer offer) {
    if (offer.turn() != turn) {
      return;
    }
    MalformedException.check(asked, "the twin offered a snapshot unasked");
    Snapshots.Wanted wanted = queue.element().wanted;
    Header header = offer.header();
    MalformedException.check(
        header.clusterId() == context.config.clusterId()
            && header.strategy() == wanted.strategy()
            && header.trusted()
            && header.proof().reaches(wanted.there())
            && header.fits(wanted.minPosition(), queue.element().damagedPosition - 1),
        "the twin offered a snapshot that does not fit");
    download = new Download(context, header, queue.element());
    queue.element().downloads++;
    progressNs = context.nowNs();
    nextTurn();
  }

  private void onRefusal(Refusal refusal) {
    if (refusal.turn() != turn) {
      return;
    }
    MalformedException.check(!queue.isEmpty(), "the twin refused a snapshot unasked");
    progressNs = context.nowNs();
    if (download == null) {
      queue.element().account.refused = true;
      end();
    } else {
      retry();
    }
  }

  private void finish(Download finished) {
    Restore restore = queue.element();
    Header header = finished.header();
    Memory memory = finished.memory();
    restore.account.held = finished.held();
    restore.account.lackedMemory = finished.lackedMemory();
    download = null;
    progressNs = context.nowNs();
    if (!finished.failure().isEmpty()) {
      context.environment.alarm(
          About.numbered(header.strategy()),
          "a snapshot of strategy " + header.strategy() + " is not fetched: " + finished.failure());
      end();
    } else if (!finished.isSound()) {
      context.environment.alarm(
          About.numbered(header.strategy()),
          "the twin's snapshot of strategy " + header.strategy() + " does not match its hash");
      queue.element().damagedPosition = header.position();
      retry();
    } else {
      restore.result =
          memory == null
              ? null
              : new Snapshots.Restored(memory, header.position(), header.proof(), true);
      context.fetched++;
      end();
    }
  }

  private void retry() {
    if (queue.element().downloads < MAX_DOWNLOADS) {
      dropDownload();
    } else {
      end();
    }
  }

  private void end() {
    dropDownload();
    lastFoundNothing = queue.element().result == null;
    ended.accept(queue.remove());
    if (queue.isEmpty()) {
      dialer.redial();
    } else {
      resume();
    }
  }

  private void dropDownload() {
    if (download != null) {
      download.discard();
      queue.element().account.held = HeldSnapshots.UNKNOWN;
      download = null;
    }
    nextTurn();
  }

  private void nextTurn() {
    turn++;
    asked = false;
    requestedBytes = download == null ? 0 : download.receivedBytes();
  }
}
