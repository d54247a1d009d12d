package dev.twinlane.node.worker.replay;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Milestone;
import dev.twinlane.node.link.Streaming;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.ReplicaEntries;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One stream from the log node, and its records that have come but have not been taken. */
final class StreamInbox implements LinkHandler {

  private static final int CREDIT_AT = Streaming.CODEC.offsetOf(new Streaming.Credit(0), "bytes");

  /** Whoever takes the records. */
  interface Reader {
    /** Returns what to ask for now. */
    Streaming.Subscribe request(int number, int windowBytes);

    /** Records up to a log time have come. */
    void onArrived(long logTimeNs);

    /** The log no longer holds what comes before {@code logStart}. */
    void onTrimmed(long logStart);
  }

  private final Environment environment;
  private final Dialer dialer;
  private final Reader reader;
  private final int windowBytes;
  private final ExpandableArrayBuffer records;
  private final UnsafeBuffer credit =
      new UnsafeBuffer(Streaming.CODEC.toBytes(new Streaming.Credit(0)));
  private int subscription;
  private int readAt;
  private int writeAt;
  private int uncreditedBytes;

  StreamInbox(
      Environment environment, Supplier<String> logEndpoint, int windowBytes, Reader reader) {
    this.environment = environment;
    this.dialer = new Dialer(environment, logEndpoint, Streaming.SERVICE, this);
    this.reader = reader;
    this.windowBytes = windowBytes;
    // The last chunk may pass the window by a batch, so only a batch larger than that grows it.
    records = new ExpandableArrayBuffer(2 * this.windowBytes);
  }

  /** Forgets what has come, and asks for what the reader needs now. */
  void subscribe() {
    subscription++;
    readAt = 0;
    writeAt = 0;
    uncreditedBytes = 0;
    Streaming.CODEC.send(dialer.link(), reader.request(subscription, windowBytes));
  }

  /** Drops the link, which may have died without a word. */
  void redial() {
    dialer.redial();
  }

  long poll(long nowNs) {
    Link link = dialer.link();
    if (link != null && uncreditedBytes >= windowBytes / 4) {
      credit.putInt(CREDIT_AT, uncreditedBytes);
      link.send(credit, 0, credit.capacity());
      uncreditedBytes = 0;
    }
    return dialer.poll(nowNs);
  }

  boolean isEmpty() {
    return readAt == writeAt;
  }

  DirectBuffer records() {
    return records;
  }

  /** Returns where the next record starts. It stays in place until another frame comes. */
  int peek() {
    return readAt;
  }

  void skip() {
    int length = Records.length(records, readAt);
    readAt += length;
    uncreditedBytes += length;
  }

  @Override
  public void onOpen(Link link) {
    subscribe();
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    if (Codec.tag(buffer, offset) == Streaming.CHUNK_TAG) {
      MalformedException.check(length > Streaming.CHUNK_HEADER_BYTES, "a chunk is empty");
      if (buffer.getInt(offset + 1) == subscription) {
        store(buffer, offset + Streaming.CHUNK_HEADER_BYTES, offset + length);
      }
    } else if (Streaming.CODEC.decode(buffer, offset, length) instanceof Streaming.Trimmed trimmed
        && trimmed.number() == subscription) {
      reader.onTrimmed(trimmed.logStart());
    }
  }

  private void store(DirectBuffer buffer, int start, int end) {
    MalformedException.check(writeAt - readAt <= windowBytes, "a chunk came without credit");
    int last = start;
    for (int record = start; record < end; record += Records.length(buffer, record)) {
      MalformedException.check(
          Records.fits(buffer, record, end), "a record does not fit its chunk");
      last = record;
      if (Records.tag(buffer, record) == ReplicaEntries.CLOCK
          && Records.bodyLength(buffer, record) > Long.BYTES) {
        reader.onArrived(ReplicaEntries.clockTimeNs(buffer, record));
      }
    }
    environment.passed(Milestone.STREAMED, Records.position(buffer, last));
    if (isEmpty() || writeAt + end - start > records.capacity()) {
      records.putBytes(0, records.byteArray(), readAt, writeAt - readAt);
      writeAt -= readAt;
      readAt = 0;
    }
    records.putBytes(writeAt, buffer, start, end - start);
    writeAt += end - start;
  }
}
