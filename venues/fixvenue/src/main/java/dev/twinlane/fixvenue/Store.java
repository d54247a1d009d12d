package dev.twinlane.fixvenue;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * One login's sequence numbers. It has a slot for each message that was sent, which says where in
 * the journal the message's happening lies, so that a resend needs no second copy.
 */
final class Store implements Closeable {
  private static final int SLOT_BYTES = 3 * Long.BYTES + Integer.BYTES;

  /** See {@link Outbound} for {@code key} and {@code settles}. */
  record Slot(long key, long settles, long sentNs, int nextIn) {}

  /** The number that the client's next message must have. It is saved with each that is sent. */
  int nextIn;

  private final AppendedFile file;

  Store(Path path) throws IOException {
    file = new AppendedFile(path);
    file.truncate(file.length() - file.length() % SLOT_BYTES);
    nextIn = nextOut() == 1 ? 1 : get(nextOut() - 1).nextIn;
  }

  int nextOut() {
    return (int) (file.length() / SLOT_BYTES) + 1;
  }

  /** Returns the message's number. */
  int add(Outbound message, long nowNs) {
    file.room(SLOT_BYTES)
        .putLong(message.key)
        .putLong(message.settles)
        .putLong(nowNs)
        .putInt(nextIn);
    return nextOut() - 1;
  }

  Slot get(int number) {
    ByteBuffer slot = file.read((number - 1L) * SLOT_BYTES, SLOT_BYTES);
    return new Slot(slot.getLong(), slot.getLong(), slot.getLong(), slot.getInt());
  }

  long lastSettled() {
    long settled = 0;
    for (int number = nextOut() - 1; number > 0 && settled == 0; number--) {
      settled = get(number).settles;
    }
    return settled;
  }

  void reset() {
    file.truncate(0);
    nextIn = 1;
  }

  void flush() {
    file.flush();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
