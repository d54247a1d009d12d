package dev.twinlane.gateway;

import dev.twinlane.gateway.log.Proposer;
import dev.twinlane.gateway.state.BookedFill;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.io.Background;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.io.Environment;
import dev.twinlane.io.MalformedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;

/**
 * Keeps on this site's archive disk the fills that the state has forgotten, since a venue may bust
 * one hours later. Both sites keep them and nothing else depends on them, so they are never synced.
 */
final class OldFills {
  private static final String PREFIX = "old-fills-";
  private static final long FILE_BYTES = 64 << 20;
  private static final int FILES = 32;
  private static final int CHUNK_FILLS = 512;

  /** So many wait for a disk that hangs. Later ones are lost. */
  private static final int MOST_UNWRITTEN = 100_000;

  /** A chunk starts with its length and its checksum. */
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private static final Codec<Chunk> CODEC = Codec.of(Chunk.class);

  private final Environment environment;
  private final Proposer proposer;
  private final Disk disk;
  private final Background background;
  private final List<BookedFill> unwritten = new ArrayList<>();
  private final Set<BookedFill.Key> searched = new HashSet<>();
  private boolean busy;
  private boolean failing;

  /** Only jobs use it. Each life starts a file of its own, so none writes behind a torn chunk. */
  private String current = "";

  private long writtenBytes;

  record Chunk(List<BookedFill> fills) {}

  private record Outcome(List<BookedFill> found, String failure) {}

  OldFills(Environment environment, Proposer proposer) {
    this.environment = environment;
    this.proposer = proposer;
    disk = environment.archive();
    background = environment.bulkBackground("old-fills");
  }

  void add(BookedFill fill) {
    if (unwritten.size() < MOST_UNWRITTEN) {
      unwritten.add(fill);
    }
  }

  /** Writes what has gathered, and searches once in a tenure for each fill that is sought. */
  void poll(List<BookedFill.Key> sought) {
    if (sought.isEmpty() || !proposer.joined()) {
      searched.clear();
    }
    boolean searches = !sought.isEmpty() && proposer.joined() && !searched.containsAll(sought);
    if (busy || (!searches && unwritten.size() < CHUNK_FILLS)) {
      return;
    }
    Chunk chunk = new Chunk(List.copyOf(unwritten));
    Set<BookedFill.Key> wanted =
        sought.stream().filter(searched::add).collect(Collectors.toCollection(HashSet::new));
    unwritten.clear();
    busy = true;
    background.submit(() -> writeAndSearch(chunk, wanted), this::onDone);
  }

  private void onDone(Outcome outcome) {
    busy = false;
    if (!failing && !outcome.failure.isEmpty()) {
      environment.alarm(
          "this site cannot keep old fills for the venue's busts: " + outcome.failure);
    }
    failing = !outcome.failure.isEmpty();
    if (proposer.joined()) {
      outcome.found.forEach(fill -> proposer.propose(new Input.Found(fill)));
    }
  }

  private Outcome writeAndSearch(Chunk chunk, Set<BookedFill.Key> wanted) {
    Map<BookedFill.Key, BookedFill> found = new LinkedHashMap<>();
    Consumer<Chunk> sieve =
        read ->
            read.fills.stream()
                .filter(fill -> wanted.contains(fill.key()))
                .forEach(fill -> found.put(fill.key(), fill));
    String failure = "";
    try {
      sieve.accept(chunk);
      wanted.removeAll(found.keySet());
      List<String> names = wanted.isEmpty() ? List.of() : names();
      for (int i = names.size() - 1; i >= 0 && !wanted.isEmpty(); i--) {
        read(names.get(i), sieve);
        wanted.removeAll(found.keySet());
      }
      write(CODEC.toBytes(chunk));
    } catch (IOException | MalformedException e) {
      failure = e.toString();
    }
    return new Outcome(List.copyOf(found.values()), failure);
  }

  private List<String> names() throws IOException {
    return disk.list().stream().filter(name -> name.matches(PREFIX + "\\d{9}")).toList();
  }

  private void write(byte[] chunk) throws IOException {
    if (current.isEmpty() || writtenBytes >= FILE_BYTES) {
      List<String> names = names();
      for (String old : names.subList(0, Math.max(0, names.size() + 1 - FILES))) {
        disk.delete(old);
      }
      int last =
          names.isEmpty()
              ? 0
              : Integer.parseInt(names.get(names.size() - 1).substring(PREFIX.length()));
      current = String.format(Locale.ROOT, "%s%09d", PREFIX, last + 1);
      writtenBytes = 0;
    }
    ByteBuffer framed =
        ByteBuffer.allocate(HEADER_BYTES + chunk.length)
            .putInt(chunk.length)
            .putInt(checksum(chunk))
            .put(chunk);
    try (DiskFile file = disk.open(current)) {
      file.writeGently(writtenBytes, framed.flip());
    }
    writtenBytes += framed.capacity();
  }

  /** Reads a file as far as it is sound. */
  private void read(String name, Consumer<Chunk> reader) throws IOException {
    try (DiskFile file = disk.open(name)) {
      ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
      for (long at = 0; file.read(at, header.clear()) == HEADER_BYTES; ) {
        int length = header.getInt(0);
        if (length <= 0 || length > file.size() - at) {
          return;
        }
        byte[] chunk = new byte[length];
        file.read(at + HEADER_BYTES, ByteBuffer.wrap(chunk));
        if (checksum(chunk) != header.getInt(Integer.BYTES)) {
          return;
        }
        reader.accept(CODEC.fromBytes(chunk));
        at += HEADER_BYTES + length;
      }
    }
  }

  private static int checksum(byte[] bytes) {
    CRC32C sum = new CRC32C();
    sum.update(bytes);
    return (int) sum.getValue();
  }
}
