package dev.twinlane.gateway.state;

import dev.twinlane.gateway.former.LostWriteCount;
import dev.twinlane.gateway.state.fill.KeptCopies;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.login.Pace;
import dev.twinlane.gateway.state.order.Book;
import dev.twinlane.io.Codec;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Since;
import dev.twinlane.io.Versions;
import dev.twinlane.wire.SymbolTable;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;

/**
 * A {@link GatewayState} as it is stored.
 *
 * @param paces those of its logins, in order
 * @param copies by venue
 */
record Summary(
    Version version,
    long position,
    long timeNs,
    long identity,
    List<Tenure> tenures,
    List<String> venues,
    List<Login.Saved> logins,
    Feed.Saved feed,
    ReportStream.Saved reports,
    Book.Saved book,
    List<LostWriteCount.Saved> counts,
    long ownCancels,
    boolean awaitsAuction,
    SymbolTable symbols,
    @Since(8) List<Pace.Saved> paces,
    @Since(9) List<KeptCopies.Saved> copies) {
  static final Summary EMPTY =
      new Summary(
          new Version(0, ""),
          0,
          0,
          0,
          List.of(Tenure.NONE, Tenure.NONE),
          List.of(),
          List.of(),
          Feed.Saved.EMPTY,
          ReportStream.Saved.EMPTY,
          Book.Saved.EMPTY,
          List.of(),
          0,
          false,
          SymbolTable.EMPTY,
          List.of(),
          List.of());

  private static final int BUFFER_BYTES = 32 << 10;

  private static final Codec<Summary> SUMMARY = Codec.of(Summary.class);

  private static final Codec<Packed> PACKED = Codec.of(Packed.class);

  /** A cluster version, and a release that knows it. */
  record Version(int number, String release) {}

  /**
   * Its form never changes, so that any release can tell whether it may read the rest.
   *
   * @param deflated the summary, and then as a second stream its book's records, if it has any
   */
  record Packed(Version version, byte[] deflated) {}

  /** A summary and its book. */
  record Whole(Summary summary, Book.Stored book) {}

  private Summary with(Book.Saved otherBook) {
    return new Summary(
        version,
        position,
        timeNs,
        identity,
        tenures,
        venues,
        logins,
        feed,
        reports,
        otherBook,
        counts,
        ownCancels,
        awaitsAuction,
        symbols,
        paces,
        copies);
  }

  /** It must fit into a full disk's reserve, and its orders and fills are much alike. */
  byte[] pack(Book.Stored stored) {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try {
      try (OutputStream plain = new DeflaterOutputStream(packed)) {
        SUMMARY.write(with(stored.saved()), plain);
      }
      if (!stored.records().isEmpty()) {
        write(stored.records(), packed);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return PACKED.toBytes(new Packed(version, packed.toByteArray()));
  }

  private static void write(List<byte[]> records, OutputStream packed) throws IOException {
    Deflater quick = new Deflater(Deflater.BEST_SPEED);
    try (DataOutputStream plain =
        new DataOutputStream(
            new BufferedOutputStream(
                new DeflaterOutputStream(packed, quick, BUFFER_BYTES), BUFFER_BYTES))) {
      plain.writeInt(records.size());
      for (byte[] record : records) {
        plain.writeInt(record.length);
        plain.write(record);
      }
    } finally {
      quick.end();
    }
  }

  static Whole unpack(byte[] bytes) {
    if (bytes.length == 0) {
      return new Whole(EMPTY, new Book.Stored(EMPTY.book, List.of()));
    }
    Packed packed = PACKED.fromBytes(bytes);
    Versions.OWN.requireKnown(packed.version.number, packed.version.release);
    Inflater inflater = new Inflater();
    try (InputStream plain =
        new InflaterInputStream(new ByteArrayInputStream(packed.deflated), inflater)) {
      Summary summary = SUMMARY.fromBytes(plain.readAllBytes());
      List<byte[]> records = read(packed.deflated, (int) inflater.getBytesRead());
      return new Whole(summary, new Book.Stored(summary.book, records));
    } catch (IOException e) {
      throw new MalformedException("the gateway's summary cannot be unpacked: " + e.getMessage());
    } finally {
      inflater.end();
    }
  }

  private static List<byte[]> read(byte[] deflated, int from) throws IOException {
    List<byte[]> records = new ArrayList<>();
    if (from == deflated.length) {
      return records;
    }
    InputStream rest = new ByteArrayInputStream(deflated, from, deflated.length - from);
    try (DataInputStream plain =
        new DataInputStream(new BufferedInputStream(new InflaterInputStream(rest), BUFFER_BYTES))) {
      for (int left = plain.readInt(); left > 0; left--) {
        records.add(plain.readNBytes(Math.max(0, plain.readInt())));
      }
      // Reading to the end checks the stream's checksum.
      MalformedException.check(plain.read() < 0, "the gateway's summary has bytes left over");
    }
    return records;
  }
}
