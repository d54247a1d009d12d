package dev.twinlane.state.snapshot;

import dev.twinlane.io.Job;
import dev.twinlane.io.MalformedException;
import dev.twinlane.state.Memory;
import java.io.IOException;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** One snapshot on its way from the twin into a memory and a slot. Pieces come in order. */
final class Download {
  private final SnapshotContext context;
  private final Header header;
  private final ArrayDeque<Piece> spare = new ArrayDeque<>();

  // The agent's.
  private long receivedBytes;
  private int storing;
  private long storedNs;
  private boolean finished;

  // The background thread's, until the download is finished.
  private @Nullable SlotWriter writer;
  private @Nullable Memory memory;
  private Held held = Held.UNKNOWN;
  private String failure = "";

  Download(SnapshotContext context, Header header) {
    this.context = context;
    this.header = header;
  }

  Header header() {
    return header;
  }

  long receivedBytes() {
    return receivedBytes;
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

  /** Once finished, returns the memory if it matched its hash; it is then durable here too. */
  @Nullable Memory memory() {
    return memory;
  }

  /** Once finished, returns why this worker could not take it in, or empty. */
  String failure() {
    return failure;
  }

  Held held() {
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
      SlotPair shelf = context.store.shelf(header.strategy());
      try {
        store(shelf);
      } catch (IOException e) {
        drop();
        (writer == null ? shelf.toOverwrite() : writer.slot()).delete();
        failure = String.valueOf(e.getMessage());
        held = shelf.held();
      }
    }

    private void store(SlotPair shelf) throws IOException {
      if (offset == 0) {
        try {
          memory = Memory.toLoad(header.bytes());
          writer = new SlotWriter(shelf.toOverwrite(), header.bytes());
        } catch (OutOfMemoryError e) {
          failure = "there is no memory for it";
          held = shelf.held();
        }
      }
      writtenBytes = 0;
      if (writer == null || memory == null) {
        return;
      }
      context.store.chunk().content(length).putBytes(0, content, 0, length);
      long before = writer.writtenBytes();
      memory.load(offset, content, length, writer.write(offset, length));
      writtenBytes = writer.writtenBytes() - before;
      if (isLast()) {
        if (memory.hash() == header.hash()) {
          writer.seal(header);
        } else {
          drop();
        }
        held = shelf.held();
      }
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
