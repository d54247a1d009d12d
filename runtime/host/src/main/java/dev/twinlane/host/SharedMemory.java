package dev.twinlane.host;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.io.IOException;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.agrona.BufferUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The two {@link FrameRing}s of a link whose ends are on one machine. The memory is no file in any
 * directory, so it ends with the two processes. Linux lets a process open it only if that process
 * may inspect the listener's own memory.
 */
final class SharedMemory {
  private static final int CLOSE_ON_EXEC = 1;
  private static final int NO_DESCRIPTOR = -1;

  final FrameRing.Writer out;
  final FrameRing.Reader in;
  final Offer offer;
  private final MappedByteBuffer mapped;
  private final int ownDescriptor;

  /**
   * Where the dialer finds the memory.
   *
   * @param token a part of the memory's name, since the numbers may mean something else there
   * @param dialersPort as the listener sees it, which differs if a proxy is between the two
   */
  record Offer(long process, int descriptor, long token, int dialersPort) {
    private Path path() {
      return Path.of("/proc/" + process + "/fd/" + descriptor);
    }
  }

  private SharedMemory(Offer offer, boolean listener) throws IOException {
    this.offer = offer;
    if (!Files.readSymbolicLink(offer.path()).toString().contains(name(offer.token))) {
      throw new IOException("the offer names another file");
    }
    try (FileChannel file = FileChannel.open(offer.path(), READ, WRITE)) {
      mapped = file.map(FileChannel.MapMode.READ_WRITE, 0, 2L * FrameRing.BYTES);
    }
    UnsafeBuffer toDialer = new UnsafeBuffer(mapped, 0, FrameRing.BYTES);
    UnsafeBuffer toListener = new UnsafeBuffer(mapped, FrameRing.BYTES, FrameRing.BYTES);
    out = new FrameRing.Writer(listener ? toDialer : toListener);
    in = new FrameRing.Reader(listener ? toListener : toDialer);
    ownDescriptor = listener ? offer.descriptor : NO_DESCRIPTOR;
  }

  /** Makes the listener's end, if the system allows. A link works without. */
  static Optional<SharedMemory> create(int dialersPort) {
    long token = ThreadLocalRandom.current().nextLong();
    int descriptor = newDescriptor(name(token));
    if (descriptor < 0) {
      return Optional.empty();
    }
    Offer offer = new Offer(ProcessHandle.current().pid(), descriptor, token, dialersPort);
    Optional<SharedMemory> memory = map(offer, true);
    if (memory.isEmpty()) {
      Linux.close(descriptor);
    }
    return memory;
  }

  /** Makes the dialer's end, unless the listener is out of reach, as in another container. */
  static Optional<SharedMemory> accept(Offer offer, int ownPort) {
    return offer.dialersPort == ownPort ? map(offer, false) : Optional.empty();
  }

  /** Nothing may touch the rings, or a frame that was in them, after this. */
  void release() {
    BufferUtil.free(mapped);
    if (ownDescriptor != NO_DESCRIPTOR) {
      Linux.close(ownDescriptor);
    }
  }

  private static int newDescriptor(String name) {
    try {
      return Linux.memfd_create(name, CLOSE_ON_EXEC);
    } catch (LinkageError olderLibraryOrNotLinux) {
      return NO_DESCRIPTOR;
    }
  }

  private static Optional<SharedMemory> map(Offer offer, boolean listener) {
    try {
      return Optional.of(new SharedMemory(offer, listener));
    } catch (IOException outOfReach) {
      return Optional.empty();
    }
  }

  private static String name(long token) {
    return "twinlane-link-" + Long.toHexString(token);
  }

  private static final class Linux {
    static {
      Native.register(Linux.class, Platform.C_LIBRARY_NAME);
    }

    private static native int memfd_create(String name, int flags);

    private static native int close(int descriptor);
  }
}
