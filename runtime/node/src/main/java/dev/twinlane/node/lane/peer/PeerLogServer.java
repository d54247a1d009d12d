package dev.twinlane.node.lane.peer;

import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.log.Batch;
import dev.twinlane.log.LogReader;
import dev.twinlane.log.ReplicatedLog;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Serves this site's log and archive to the other site's {@link PeerLog}. */
public final class PeerLogServer implements LinkHandler {
  public static final String SERVICE = "old-log";

  /** An answer shares the way between the sites with the live log, and must not hold that up. */
  private static final int ANSWER_BYTES = 128 << 10;

  private final ReplicatedLog log;

  /** They stay open between requests, since each reads the archive ahead. */
  private final Int2ObjectHashMap<Cursor> cursors = new Int2ObjectHashMap<>();

  private @Nullable Link client;
  private @Nullable Cursor asked;
  private long crowdedBelow;

  private static final class Cursor {
    final LogReader reader;
    long position;

    Cursor(LogReader reader, long position) {
      this.reader = reader;
      this.position = position;
    }
  }

  public PeerLogServer(ReplicatedLog log) {
    this.log = log;
  }

  /** Returns the position below which the other site last said that it has no room, or 0. */
  public long crowdedBelow() {
    return crowdedBelow;
  }

  /** Answers the request that waits, once the log has loaded some of it. */
  public void poll() {
    Cursor cursor = asked;
    if (cursor == null) {
      return;
    }
    List<PeerLogMessage.Copy> batches = new ArrayList<>();
    int bytes = 0;
    Batch batch;
    while (bytes < ANSWER_BYTES && (batch = cursor.reader.next()) != null) {
      batches.add(PeerLogMessage.Copy.of(batch));
      bytes += Batch.HEADER_BYTES + batch.length();
      cursor.position = batch.lastPosition() + 1;
    }
    if (!batches.isEmpty() || cursor.reader.trimmed()) {
      asked = null;
      PeerLogMessage.CODEC.send(client, new PeerLogMessage.Batches(batches));
    }
  }

  @Override
  public void onOpen(Link link) {
    if (client != null) {
      client.close();
      onClose(client);
    }
    client = link;
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    PeerLogMessage message = PeerLogMessage.CODEC.decode(buffer, offset, length);
    if (message instanceof PeerLogMessage.GetExtent get) {
      crowdedBelow = get.crowdedBelow();
      if (log.serving()) {
        PeerLogMessage.CODEC.send(
            link,
            new PeerLogMessage.Extent(
                log.spansBeforeGap(), log.oldestPosition(), log.commitPosition()));
      }
    } else if (message instanceof PeerLogMessage.Read read) {
      MalformedException.check(read.from() > 0, "positions count from 1");
      asked = cursors.get(read.reader());
      if (asked == null || asked.position != read.from()) {
        close(read.reader());
        asked = new Cursor(log.replayReader(read.from()), read.from());
        cursors.put(read.reader(), asked);
      }
    } else if (message instanceof PeerLogMessage.Close close) {
      close(close.reader());
    } else {
      throw new MalformedException("expected a request for old log");
    }
  }

  private void close(int reader) {
    Cursor cursor = cursors.remove(reader);
    if (cursor != null) {
      cursor.reader.close();
    }
  }

  @Override
  public void onClose(Link link) {
    cursors.values().forEach(cursor -> cursor.reader.close());
    cursors.clear();
    asked = null;
    client = null;
    crowdedBelow = 0;
  }
}
