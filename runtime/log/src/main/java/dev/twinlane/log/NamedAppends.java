package dev.twinlane.log;

import dev.twinlane.io.Background;
import dev.twinlane.io.Job;
import dev.twinlane.io.Link;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.VarintReader;
import dev.twinlane.io.VarintWriter;
import dev.twinlane.log.frame.BatchCoder;
import dev.twinlane.log.frame.BatchFrame;
import dev.twinlane.log.frame.Frames;
import dev.twinlane.log.frame.SuppliedInput;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableRingBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * At the witness, turns a site's {@link Frames#NAMING} appends into those that it stands for, as
 * soon as the input that they name has come on its own link. Each batch is built, checked against
 * its checksum and packed, so the witness stores what it would have been sent. To the rest of the
 * member this is a link that delays appends and keeps their order.
 */
final class NamedAppends implements Job {
  /** Longer than a lost packet holds up the input's link. */
  private static final long PATIENCE_NS = 250_000_000;

  private static final int FIRST_BYTES = 64 << 10;

  private final Member member;
  private final Peer site;
  private final SuppliedInput input;
  private final Background thread;
  private final ExpandableRingBuffer waiting =
      new ExpandableRingBuffer(FIRST_BYTES, (int) Link.MAX_BACKLOG_BYTES, false);
  private final ExpandableRingBuffer.MessageConsumer taker = this::takeIfReady;

  // The agent leaves these alone while it is busy. Each frame in them follows its length.
  private final BatchCoder coder;
  private final VarintWriter taken = new VarintWriter();
  private final VarintWriter built = new VarintWriter();
  private final VarintReader frames = new VarintReader();
  private final VarintReader in = new VarintReader();
  private long takenBatchBytes;
  private String flaw = "";

  private boolean busy;

  /** Whether what is being built came on the present link. */
  private boolean current;

  private long mark;
  private long giveUpAtNs = Long.MAX_VALUE;

  NamedAppends(Member member, Peer site, Background thread) {
    this.member = member;
    this.site = site;
    this.thread = thread;
    input = member.role.inputFrom(site.node);
    coder = new BatchCoder(input.packing(member.lane));
  }

  /** Returns whether a further append must wait its turn here. */
  boolean holdsAny() {
    return busy || !waiting.isEmpty();
  }

  void add(DirectBuffer buffer, int offset, int length) {
    MalformedException.check(waiting.append(buffer, offset, length), "too many appends wait");
  }

  void forget() {
    waiting.reset(FIRST_BYTES);
    current = false;
  }

  /** Once it has given up, it waits for nothing until the input moves again. */
  long poll() {
    if (busy || waiting.isEmpty()) {
      return Long.MAX_VALUE;
    }
    if (input.mark() != mark) {
      mark = input.mark();
      giveUpAtNs = Long.MAX_VALUE;
    }
    taken.clear();
    takenBatchBytes = 0;
    waiting.consume(taker, Integer.MAX_VALUE);
    if (taken.length() == 0) {
      giveUpAtNs = Math.min(giveUpAtNs, member.nowNs + PATIENCE_NS);
      return giveUpAtNs;
    }
    busy = true;
    current = true;
    if (takenBatchBytes > member.limits.packedInLineBytes) {
      thread.submit(this);
      return Long.MAX_VALUE;
    }
    run();
    done();
    return waiting.isEmpty() ? Long.MAX_VALUE : member.nowNs;
  }

  private boolean takeIfReady(MutableDirectBuffer buffer, int offset, int length, int unused) {
    boolean naming = buffer.getByte(offset) == Frames.NAMING;
    in.wrap(buffer, offset + 1, length - 1);
    boolean early = naming && in.get() > mark && member.nowNs < giveUpAtNs;
    if (early || takenBatchBytes >= member.limits.chunkBytes) {
      return false;
    }
    takenBatchBytes += naming ? in.get() : length;
    int start = in.skip(0);
    taken.put(offset + length - start).putBytes(buffer, start, offset + length - start);
    return true;
  }

  @Override
  public void run() {
    built.clear();
    flaw = "";
    try {
      for (frames.wrap(taken.buffer(), 0, taken.length()); frames.hasMore(); ) {
        BatchFrame frame = coder.read(nextFrame());
        coder.encode(Frames.APPEND, frame.term(), frame.id(), frame, false);
        VarintWriter whole = coder.encoded();
        built.put(frame.incomplete() ? 1 : 0);
        built.put(whole.length() - 1).putBytes(whole.buffer(), 1, whole.length() - 1);
      }
    } catch (MalformedException e) {
      flaw = String.valueOf(e.getMessage());
    }
  }

  @Override
  public void done() {
    try {
      for (frames.wrap(built.buffer(), 0, built.length()); current && frames.hasMore(); ) {
        boolean incomplete = frames.get() == 1;
        BatchFrame frame = member.coder.read(nextFrame());
        member.inbox.onShipment(site, Frames.APPEND, incomplete ? frame.cutShort() : frame);
      }
    } catch (MalformedException e) {
      flaw = String.valueOf(e.getMessage());
    }
    busy = false;
    if (current && !flaw.isEmpty()) {
      member.alarm("closed the link from " + site.node + ": " + flaw);
      site.session.close();
    }
  }

  private VarintReader nextFrame() {
    int length = (int) frames.get();
    return in.wrap(frames.buffer(), frames.skip(length), length);
  }
}
