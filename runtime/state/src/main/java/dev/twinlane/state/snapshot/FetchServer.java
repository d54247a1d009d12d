package dev.twinlane.state.snapshot;

import dev.twinlane.io.DiskFile;
import dev.twinlane.io.Job;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.state.snapshot.FetchMessage.Ask;
import dev.twinlane.state.snapshot.FetchMessage.Offer;
import dev.twinlane.state.snapshot.FetchMessage.Read;
import dev.twinlane.state.snapshot.FetchMessage.Refusal;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Serves trusted snapshots to the twin, or to a worker that a strategy moves to, at a pace. The
 * asker checks the content. A second fetch may mean that the first failed that check, so the
 * strategy's snapshots are then doubted.
 */
final class FetchServer implements LinkHandler {
  /** A twin that starts afresh may have a window of requests outstanding from before. */
  private static final int MAX_REQUESTS = 4 * FetchMessage.WINDOW;

  /** How long a snapshot is kept from being overwritten after the twin last asked for it. */
  private static final long PIN_NS = 5_000_000_000L;

  private final SnapshotContext context;
  private final Pace pace;
  private final ArrayDeque<Request> requests = new ArrayDeque<>();
  private final ExpandableArrayBuffer frame = new ExpandableArrayBuffer();
  private boolean busy;
  private @Nullable Header pinned;
  private long pinnedUntilNs;

  private final IntConsumer doubt;

  /** The strategies of which a snapshot was served to its end since they were last doubted. */
  private final IntHashSet served = new IntHashSet();

  FetchServer(SnapshotContext context, IntConsumer doubt) {
    this.doubt = doubt;
    this.context = context;
    pace = context.config.sending();
  }

  /** Returns until when the twin is reading a snapshot, or 0. */
  long servingUntilNs(int strategy, long position) {
    return pinned != null && pinned.strategy() == strategy && pinned.position() == position
        ? pinnedUntilNs
        : 0;
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    long startNs = context.nowNs();
    FetchMessage message = FetchMessage.CODEC.decode(buffer, offset, length);
    if (message instanceof Read read) {
      MalformedException.check(
          read.offset() >= 0
              && read.offset() < read.header().bytes()
              && read.offset() % FetchMessage.PIECE_BYTES == 0,
          "the twin asked for a piece that no snapshot has");
    } else {
      MalformedException.check(message instanceof Ask, "the twin sent a reply as a request");
    }
    int outstanding = 0;
    for (Request request : requests) {
      outstanding += request.link.equals(link) ? 1 : 0;
    }
    MalformedException.check(outstanding < MAX_REQUESTS, "the twin asked for too much at once");
    requests.add(new Request(link, message));
    context.worked(startNs);
  }

  @Override
  public void onClose(Link link) {
    requests.removeIf(request -> request.link.equals(link));
  }

  long poll(long nowNs) {
    if (busy || requests.isEmpty()) {
      return Long.MAX_VALUE;
    }
    if (nowNs < pace.readyNs()) {
      return pace.readyNs();
    }
    busy = true;
    Request request = requests.remove();
    request.startedNs = nowNs;
    context.submit(request);
    return Long.MAX_VALUE;
  }

  /** One request. Its job builds the reply in {@link #frame}. */
  private final class Request implements Job {
    private final Link link;
    private final FetchMessage message;
    private long startedNs;
    private int frameBytes;
    private int scannedBytes;
    private @Nullable Header stillNeeded;

    Request(Link link, FetchMessage message) {
      this.link = link;
      this.message = message;
    }

    @Override
    public void run() throws IOException {
      if (message instanceof Ask ask) {
        offer(ask);
      } else {
        read((Read) message);
      }
    }

    private void offer(Ask ask) throws IOException {
      SlotPair slotPair = context.store.peek(ask.strategy());
      SnapshotSlot slot =
          slotPair.newest(
              ask.minPosition(),
              ask.maxPosition(),
              ask.least() == Proof.TWINS ? Proof.TWINS : Proof.ALONE);
      if (slot != null && ask.clusterId() == context.config.clusterId()) {
        stillNeeded = slot.header();
      }
      reply(stillNeeded == null ? new Refusal(ask.turn()) : new Offer(ask.turn(), stillNeeded));
    }

    private void read(Read read) throws IOException {
      Header header = read.header();
      SlotPair slotPair = context.store.peek(header.strategy());
      SnapshotSlot slot = slotPair.newest(header.position(), header.position(), Proof.ALONE);
      if (slot == null
          || !header.equals(Objects.requireNonNull(slot.header()).with(header.proof()))) {
        reply(new Refusal(read.turn()));
        return;
      }
      scannedBytes = Chunk.lengthAt(read.offset(), header.bytes(), FetchMessage.PIECE_BYTES);
      DirectBuffer content;
      try (DiskFile file = slot.open()) {
        content = slot.chunk().read(file, Header.BYTES + read.offset(), scannedBytes);
      }
      int sentBytes = isZero(content, scannedBytes) ? 0 : scannedBytes;
      frame.putByte(0, (byte) FetchMessage.PIECE_TAG);
      frame.putInt(FetchMessage.PIECE_TURN_AT, read.turn());
      frame.putLong(FetchMessage.PIECE_OFFSET_AT, read.offset());
      frame.putBytes(FetchMessage.PIECE_CONTENT_AT, content, 0, sentBytes);
      frameBytes = FetchMessage.PIECE_CONTENT_AT + sentBytes;
      stillNeeded = read.offset() + scannedBytes < header.imageBytes() ? header : null;
    }

    private void reply(FetchMessage reply) {
      frameBytes = FetchMessage.CODEC.encode(reply, frame, 0);
    }

    @Override
    public void done() {
      busy = false;
      link.send(frame, 0, frameBytes);
      pace.add(startedNs, scannedBytes, frameBytes);
      if (message instanceof Read read && scannedBytes > 0 && stillNeeded == null) {
        int strategy = read.header().strategy();
        if (!served.add(strategy)) {
          served.remove(strategy);
          doubt.accept(strategy);
        }
      }
      pinned = stillNeeded;
      pinnedUntilNs = Math.max(context.nowNs(), pace.readyNs()) + PIN_NS;
    }
  }

  private static boolean isZero(DirectBuffer content, int bytes) {
    for (int at = 0; at < bytes; at += Long.BYTES) {
      if (content.getLong(at) != 0) {
        return false;
      }
    }
    return true;
  }
}
