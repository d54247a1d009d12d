package dev.twinlane.lab.child;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Tag;
import java.util.Map;

/** What an audit asks an {@link AuditedNode}, and the answers. No request changes the node. */
public sealed interface AuditMessage {
  String SERVICE = "audit";

  /**
   * The most that one {@link Content} holds. A much larger frame would not fit the buffers that
   * links reuse.
   */
  int PIECE_BYTES = 1 << 20;

  Codec<AuditMessage> CODEC = Codec.of(AuditMessage.class);

  /** A directory of the endpoint that is asked. */
  enum Shelf {
    DATA,
    ARCHIVE,
    HASHES
  }

  @Tag(0)
  record GetUse() implements AuditMessage {}

  /**
   * What one life of a node has used.
   *
   * @param startedMs when it began, which tells it from the node's other lives
   * @param sentBytes by the node that they went to, without the overhead of TLS and TCP
   */
  @Tag(1)
  record Use(
      long pid,
      long startedMs,
      long cpuMs,
      long residentBytes,
      long peakBytes,
      long dataBytes,
      long archiveBytes,
      Map<String, Long> sentBytes)
      implements AuditMessage {}

  /** Asks how long a small write and its sync take on the data disk. */
  @Tag(2)
  record TimeSyncs() implements AuditMessage {}

  @Tag(3)
  record Syncs(long p50Ns, long p99Ns) implements AuditMessage {}

  @Tag(4)
  record ListFiles(Shelf shelf) implements AuditMessage {}

  @Tag(5)
  record Listing(Map<String, Long> bytesByName) implements AuditMessage {}

  @Tag(6)
  record Read(Shelf shelf, String name, long offset) implements AuditMessage {}

  /** A piece of a file, which is empty at its end or once the file is gone. */
  @Tag(7)
  record Content(byte[] bytes) implements AuditMessage {}

  @Tag(8)
  record Failure(String reason) implements AuditMessage {}
}
