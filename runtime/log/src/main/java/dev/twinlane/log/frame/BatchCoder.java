package dev.twinlane.log.frame;

import static dev.twinlane.log.store.BatchView.MAX_POSITION;
import static dev.twinlane.log.store.BatchView.MAX_TERM;

import dev.twinlane.io.Link;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.VarintReader;
import dev.twinlane.io.VarintWriter;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.log.store.BatchView;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a {@link BatchFrame} to and from the wire. A batch travels as its checksum, the differences
 * of its header from the last, and its payload as the owner's {@link Packing} makes it. A site
 * builds the batch again, so the sites hold the same bytes.
 */
public final class BatchCoder {
  private static final int WHOLE = 0;
  private static final int PACKED = 1;
  private static final int REFERRING = 2;

  private final @Nullable Packing packing;
  private final VarintWriter out = new VarintWriter();
  private final VarintWriter payload = new VarintWriter();
  private final VarintReader packed = new VarintReader();
  private final BatchFrame received = new BatchFrame();

  /** Makes a site's coder, or with no packing the witness's, which keeps payloads as they come. */
  public BatchCoder(@Nullable Packing packing) {
    this.packing = packing;
  }

  /**
   * Writes a frame to {@link #encoded}.
   *
   * @param refer whether payloads may name input that the receiver gets too
   */
  public void encode(int tag, long term, long id, BatchFrame frame, boolean refer) {
    out.clear().put(tag);
    write(term, id, frame, refer);
  }

  /** Writes a {@link Frames#NAMING} frame to {@link #encoded}. */
  public void encodeNaming(long mark, long term, long id, BatchFrame frame) {
    out.clear().put(Frames.NAMING).put(mark).put(frame.batchBytes());
    write(term, id, frame, true);
  }

  private void write(long term, long id, BatchFrame frame, boolean refer) {
    long base = frame.previousPosition;
    out.put(term).put(id).put(base).put(frame.previousTerm);
    out.putSigned(frame.durable - base).putSigned(frame.commit - base);
    out.putSigned(frame.floor - base).putSigned(frame.sourceLast - base).put(frame.sourceLastTerm);
    for (BatchView batch = frame.first(); batch != null; batch = frame.next()) {
      long before = batch.firstPosition() - 1;
      out.put(batch.lastPosition() - before).put(batch.term() - batch.previousTerm());
      out.put(before - batch.commit()).put(before - batch.floor());
      writePayload(batch, refer);
    }
  }

  public VarintWriter encoded() {
    return out;
  }

  /** Returns how much of the witness's disk a site's batch would take. */
  public int packedSize(BatchView batch) {
    return shortens(batch, false)
        ? BatchView.HEADER_BYTES + Integer.BYTES + payload.length()
        : batch.size();
  }

  private boolean shortens(BatchView batch, boolean refer) {
    return packing != null
        && packing.pack(batch, refer, payload.clear())
        && Integer.BYTES + payload.length() < batch.length();
  }

  private void writePayload(BatchView batch, boolean refer) {
    if (batch.packed()) {
      // The checksum of the sites' batch is stored in front.
      out.put(PACKED).put(batch.length() - Integer.BYTES);
      out.putBytes(batch.buffer(), batch.offset(), batch.length());
    } else if (shortens(batch, refer)) {
      out.put(refer ? REFERRING : PACKED).put(payload.length()).putInt(batch.storedChecksum());
      out.putBytes(payload.buffer(), 0, payload.length());
    } else {
      out.put(WHOLE).put(batch.length()).putInt(batch.storedChecksum());
      out.putBytes(batch.buffer(), batch.offset(), batch.length());
    }
  }

  /** Reads a frame from behind its tag, and checks all of it before anything acts on any of it. */
  public BatchFrame read(VarintReader in) {
    BatchFrame frame = received;
    frame.term = Frames.term(in);
    frame.id = Frames.number(in);
    frame.begin(Frames.number(in), Frames.term(in));
    frame.durable = position(in);
    frame.commit = position(in);
    frame.floor = position(in);
    frame.sourceLast = position(in);
    frame.sourceLastTerm = Frames.term(in);
    long lastTerm = frame.previousTerm;
    while (in.hasMore() && !frame.incomplete) {
      lastTerm = readBatch(in, lastTerm);
      MalformedException.check(frame.batchBytes() <= Link.MAX_FRAME_BYTES, "a frame is too long");
    }
    MalformedException.check(lastTerm <= frame.term, "a batch is from a term to come");
    return frame;
  }

  private long position(VarintReader in) {
    long position = received.previousPosition + in.getSigned();
    MalformedException.check(position >= 0 && position < MAX_POSITION, "a number is impossible");
    return position;
  }

  /** Returns the batch's term. */
  private long readBatch(VarintReader in, long previousTerm) {
    long before = received.lastPosition();
    int count = (int) in.get(Integer.MAX_VALUE);
    long term = previousTerm + in.get(MAX_TERM - previousTerm);
    long commit = before - in.get(before);
    long floor = before - in.get(before);
    int form = (int) in.get(REFERRING);
    int length = (int) in.get(ReplicatedLog.MAX_PAYLOAD_BYTES);
    int checksum = in.getInt();
    DirectBuffer bytes = in.buffer();
    int offset = in.skip(length);
    boolean keptPacked = form == PACKED && packing == null;
    boolean sound = true;
    if (keptPacked) {
      offset -= Integer.BYTES;
      length += Integer.BYTES;
    } else if (form != WHOLE) {
      packed.wrap(bytes, offset, length);
      sound = packing != null && packing.unpack(packed, before + 1, payload.clear());
      bytes = payload.buffer();
      offset = 0;
      length = payload.length();
    }
    BatchView batch = received.draft(length).place(before + 1, count, term, previousTerm);
    batch.seal(commit, floor, keptPacked, bytes, offset, length);
    if (sound && batch.plausible() && (keptPacked || batch.storedChecksum() == checksum)) {
      received.keep(batch);
    } else {
      // This site's input may be late, or may even differ from the leader's.
      MalformedException.check(form == REFERRING && packing != null, "a batch is damaged");
      received.incomplete = true;
    }
    return term;
  }
}
