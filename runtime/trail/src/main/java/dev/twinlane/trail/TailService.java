package dev.twinlane.trail;

import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.log.Batch;
import dev.twinlane.log.LogReader;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.wire.Records;
import java.util.HashMap;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Serves the newest committed reports and audited entries, which the files show too late for a
 * stream. It reads the log where that lies in memory, so it costs nothing until a desk asks.
 */
public final class TailService implements LinkHandler {
  /** These two bound how long one answer holds up the lane. */
  private static final int ANSWER_BYTES = 48 << 10;

  private static final int SCANNED_BYTES = 1 << 20;

  private final ReplicatedLog log;
  private final MutableDirectBuffer records = new ExpandableArrayBuffer();
  private final Map<Object, Place> places = new HashMap<>();

  private record Place(LogReader reader, long position) {}

  public TailService(ReplicatedLog log) {
    this.log = log;
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    if (!(TrailMessage.CODEC.decode(buffer, offset, length) instanceof TrailMessage.Follow from)) {
      throw new MalformedException("that is no request for the log's tail");
    }
    TrailMessage.CODEC.send(
        link,
        log.serving() ? read(link, from.position()) : new TrailMessage.Failed("it is recovering"));
  }

  @Override
  public void onClose(Link link) {
    forget(link);
  }

  private void forget(Object asker) {
    Place left = places.remove(asker);
    if (left != null) {
      left.reader.close();
    }
  }

  /** Answers a {@link TrailMessage.Follow}. It keeps each asker's reader, to spare it a search. */
  public TrailMessage.Tail read(Object asker, long wanted) {
    long first = wanted < Math.max(1, log.firstPosition()) ? log.commitPosition() + 1 : wanted;
    Place place = places.get(asker);
    if (place == null || place.position != first) {
      forget(asker);
      place = new Place(log.reader(first), first);
    }
    long next = first;
    int length = 0;
    int scanned = 0;
    Batch batch;
    while (length < ANSWER_BYTES
        && scanned < SCANNED_BYTES
        && (batch = place.reader.next()) != null) {
      length = copy(batch, first, length);
      scanned += Batch.HEADER_BYTES + batch.length();
      next = batch.lastPosition() + 1;
    }
    places.put(asker, new Place(place.reader, next));
    byte[] bytes = new byte[length];
    records.getBytes(0, bytes);
    return new TrailMessage.Tail(first, next, log.commitPosition(), bytes);
  }

  private int copy(Batch batch, long first, int start) {
    DirectBuffer buffer = batch.buffer();
    int length = start;
    int end = batch.offset() + batch.length();
    for (int at = batch.offset(); at < end; at += Records.length(buffer, at)) {
      int tag = Records.tag(buffer, at);
      if (!TrailFileBuilder.isRoutine(tag)
          && tag != TrailFileBuilder.CLOCK_TAG
          && Records.position(buffer, at) >= first) {
        records.putBytes(length, buffer, at, Records.length(buffer, at));
        length += Records.length(buffer, at);
      }
    }
    return length;
  }
}
