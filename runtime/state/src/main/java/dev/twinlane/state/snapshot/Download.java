package dev.twinlane.state.snapshot;

import dev.twinlane.io.Job;
import dev.twinlane.io.MalformedException;
import dev.twinlane.state.Memory;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** One snapshot on its way from the twin into a memory and a slot. Pieces come in order. */
final class Download {
  private final SnapshotContext context;
  private final Header header;
  private final boolean loads;
  private final ArrayDeque<Piece> spare = new ArrayDeque<>();

  // The agent's.
  private long receivedBytes;
  private int storing;
  private long storedNs;
  private boolean finished;

  // The background thread's, until the download is finished.
  private @Nullable SlotWriter writer;
  private @Nullable Memory memory;
  private long hash;
  private boolean lackedMemory;
  private HeldSnapshots held = HeldSnapshots.UNKNOWN;
  private String failure = "";

  Download(SnapshotContext context, Header header, Restore restore) {
    loads = restore.loads;
    this.context = context;
    this.header = header;
  }

  Header header() {
    return header;
  }

  long receivedBytes() {
    return receivedBytes;
  }

  long leftBytes() {
    return header.imageBytes() - receivedBytes;
  }

  /** Returns how many pieces wait for this disk. */
  int storing() {
    return storing;
  }

  /** Returns when a piece was last stored. */
  long storedNs() {
    return storedNs;
  }

  boolean isFinished() {
    return finished;
  }

  /** Once finished, returns whether it matched its hash. It is then stored, if that is wanted. */
  boolean isSound() {
    return failure.isEmpty() && hash == header.hash();
  }

  /** Once finished, returns the memory, if that is wanted and sound. */
  @Nullable Memory memory() {
    return memory;
  }

  /** Once finished, returns why this worker could not take it in, or empty. */
  String failure() {
    return failure;
  }

  boolean lackedMemory() {
    return lackedMemory;
  }

  HeldSnapshots held() {
    return held;
  }

  /** Takes the content of the next piece. */
  void accept(long offset, DirectBuffer buffer, int index, int length) {
    int expected = Chunk.lengthAt(receivedBytes, header.bytes(), FetchMessage.PIECE_BYTES);
    MalformedException.check(
        offset == receivedBytes && expected > 0 && (length == expected || length == 0),
        "the twin sent a piece of a snapshot out of place");
    Piece piece = spare.isEmpty() ? new Piece() : spare.remove();
    piece.offset = offset;
    piece.length = expected;
    if (length == 0) {
      piece.content.setMemory(0, expected, (byte) 0);
    } else {
      piece.content.putBytes(0, buffer, index, length);
    }
    receivedBytes += expected;
    storing++;
    context.submit(piece);
  }

  /** Frees the memory of a download that will not finish. */
  void discard() {
    context.submit(this::drop, unused -> {});
  }

  private boolean drop() {
    if (memory != null) {
      memory.free();
      memory = null;
    }
    return true;
  }

  private final class Piece implements Job {
    private final UnsafeBuffer content =
        new UnsafeBuffer(new byte[Chunk.lengthAt(0, header.bytes(), FetchMessage.PIECE_BYTES)]);
    private long offset;
    private int length;
    private long writtenBytes;

    private boolean isLast() {
      return offset + length == header.imageBytes();
    }

    @Override
    public void run() throws IOException {
      SlotPair slotPair = context.store.slotPair(header.strategy());
      try {
        store(slotPair);
      } catch (IOException e) {
        drop();
        (writer == null ? slotPair.toOverwrite() : writer.slot()).delete();
        failure = String.valueOf(e.getMessage());
        held = slotPair.held();
      }
    }

    private void store(SlotPair slotPair) throws IOException {
      if (offset == 0) {
        try {
          memory = loads ? Memory.toLoad(header.bytes()) : null;
          writer = new SlotWriter(slotPair.toOverwrite(), header.bytes());
        } catch (OutOfMemoryError e) {
          failure = "there is no memory for it";
          lackedMemory = true;
          held = slotPair.held();
        }
      }
      writtenBytes = 0;
      if (!failure.isEmpty()) {
        return;
      }

      SlotWriter to = Objects.requireNonNull(writer);
      long share = write(to);
      hash += share;
      if (memory != null) {
        memory.load(offset, content, length, share);
      }

      if (isLast()) {
        if (!isSound()) {
          drop();
        } else {
          to.seal(header);
        }
        held = slotPair.held();
      }
    }

    private long write(SlotWriter to) throws IOException {
      context.store.chunk().content(length).putBytes(0, content, 0, length);
      long before = to.writtenBytes();
      long share = to.write(offset, length);
      writtenBytes = to.writtenBytes() - before;
      return share;
    }

    @Override
    public void done() {
      storing--;
      storedNs = context.nowNs();
      context.bytesWritten += writtenBytes;
      finished = isLast();
      spare.add(this);
    }
  }
}
