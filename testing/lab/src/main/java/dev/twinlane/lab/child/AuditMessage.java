package dev.twinlane.lab.child;

import dev.twinlane.io.Codec;
import java.util.List;
import java.util.Map;

/** What an audit asks an {@link AuditedNode}, and the answers. No request changes the node. */
public sealed interface AuditMessage {
  String SERVICE = "audit";

  /** The most that one {@link Content} holds. */
  int PIECE_BYTES = 4 << 20;

  Codec<AuditMessage> CODEC =
      new Codec<>(
          AuditMessage.class,
          0,
          List.of(
              GetUse.class,
              Use.class,
              TimeSyncs.class,
              Syncs.class,
              ListFiles.class,
              Listing.class,
              Read.class,
              Content.class,
              Failure.class));

  /** A directory of the endpoint that is asked. */
  enum Shelf {
    DATA,
    ARCHIVE,
    HASHES
  }

  record GetUse() implements AuditMessage {}

  /**
   * What one life of a node has used.
   *
   * @param startedMs when it began, which tells it from the node's other lives
   * @param sentBytes by the node that they went to, without the overhead of TLS and TCP
   */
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
  record TimeSyncs() implements AuditMessage {}

  record Syncs(long p50Ns, long p99Ns) implements AuditMessage {}

  record ListFiles(Shelf shelf) implements AuditMessage {}

  record Listing(Map<String, Long> bytesByName) implements AuditMessage {}

  record Read(Shelf shelf, String name, long offset) implements AuditMessage {}

  /** A piece of a file, which is empty at its end or once the file is gone. */
  record Content(byte[] bytes) implements AuditMessage {}

  record Failure(String reason) implements AuditMessage {}
}
