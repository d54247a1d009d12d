package dev.twinlane.gateway.state;

import dev.twinlane.gateway.former.LostWriteCount;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.order.Book;
import dev.twinlane.io.Codec;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Versions;
import dev.twinlane.wire.SymbolTable;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** A {@link GatewayState} as it is stored. */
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
    SymbolTable symbols) {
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
          SymbolTable.EMPTY);

  private static final Codec<Summary> SUMMARY = Codec.of(Summary.class);

  private static final Codec<Packed> PACKED = Codec.of(Packed.class);

  /** A cluster version, and a release that knows it. */
  record Version(int number, String release) {}

  /** Its form never changes, so that any release can tell whether it may read the rest. */
  record Packed(Version version, byte[] deflated) {}

  Summary with(Book.Saved otherBook) {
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
        symbols);
  }

  /** It must fit into a full disk's reserve, and its orders and fills are much alike. */
  byte[] pack() {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream plain = new DeflaterOutputStream(packed)) {
      SUMMARY.write(this, plain);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return PACKED.toBytes(new Packed(version, packed.toByteArray()));
  }

  static Summary unpack(byte[] bytes) {
    if (bytes.length == 0) {
      return EMPTY;
    }
    Packed packed = PACKED.fromBytes(bytes);
    Versions.OWN.requireKnown(packed.version.number, packed.version.release);
    try (InputStream plain = new InflaterInputStream(new ByteArrayInputStream(packed.deflated))) {
      return SUMMARY.fromBytes(plain.readAllBytes());
    } catch (IOException e) {
      throw new MalformedException("the gateway's summary cannot be unpacked: " + e.getMessage());
    }
  }
}
