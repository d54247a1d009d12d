package dev.twinlane.exchange.market;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.MalformedException;
import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.Consumer;
import java.util.zip.ZipException;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ProxyInputStream;

/** Opens a market data file, tells its format from its first bytes, and reads it. */
public final class MarketFile {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int GZIP_FIRST_BYTE = 0x1f;
  private static final Map<String, String> OTHER_FORMATS =
      Map.of(
          "504b0304", "a zip archive or a workbook",
          "d0cf11e0", "a workbook",
          "50415231", "a Parquet file",
          "28b52ffd", "a Zstandard file");

  private MarketFile() {}

  /** Reads a whole file, to be played once. Throws {@link BadInputException} naming the place. */
  public static RecordedMarket read(Path file, FileOptions options) {
    return read(file, options, 1, Market.NEVER_NS - 1);
  }

  /** Checks the whole file, and keeps what is due within {@code durationNs}. */
  static RecordedMarket read(Path file, FileOptions options, double speed, long durationNs) {
    try {
      Recording recording = new Recording(options, speed, durationNs);
      replay(file, options, new Books(recording), recording.notes::add);
      return recording.toMarket();
    } catch (MalformedException e) {
      throw new BadInputException(file + ": " + e.getMessage());
    } catch (ZipException e) {
      throw new BadInputException(file + ": its gzip data is damaged or cut short");
    } catch (IOException e) {
      if (Files.notExists(file)) {
        throw new BadInputException(file + ": there is no such file");
      }
      throw new BadInputException(file + ": cannot be read: " + e.getMessage());
    }
  }

  static void replay(Path file, FileOptions options, Books books, Consumer<String> notes)
      throws IOException {
    // The stream of Files.newInputStream seeks, which a pipe refuses.
    try (InputStream raw =
            new BufferedInputStream(new FileInputStream(file.toFile()), BUFFER_BYTES);
        InputStream in =
            peek(raw) == GZIP_FIRST_BYTE
                ? new BufferedInputStream(gunzip(raw), BUFFER_BYTES)
                : raw) {
      // Every ITCH message is shorter than 256 bytes, so its length starts with a zero.
      if (peek(in) == 0) {
        new ItchReader(books).read(in);
      } else {
        refuseOtherFormats(in);
        new TextFile(text(in), options).read(symbolOf(file), books, notes);
      }
    }
  }

  /** The JDK's reader would take a damaged header of a later part for the end of the file. */
  private static InputStream gunzip(InputStream packed) throws ZipException {
    try {
      return new ProxyInputStream(
          GzipCompressorInputStream.builder()
              .setInputStream(packed)
              .setDecompressConcatenated(true)
              .get()) {
        @Override
        protected void handleIOException(IOException e) throws ZipException {
          throw new ZipException(e.getMessage());
        }
      };
    } catch (IOException e) {
      throw new ZipException(e.getMessage());
    }
  }

  private static void refuseOtherFormats(InputStream in) throws IOException {
    in.mark(Integer.BYTES);
    String format = OTHER_FORMATS.get(HexFormat.of().formatHex(in.readNBytes(Integer.BYTES)));
    in.reset();
    MalformedException.check(
        format == null, "this is " + format + "; use a CSV file, plain or gzipped");
  }

  private static Reader text(InputStream in) throws IOException {
    BOMInputStream text =
        BOMInputStream.builder()
            .setInputStream(in)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    return new InputStreamReader(text, text.hasBOM() ? text.getBOMCharsetName() : "UTF-8");
  }

  /** For a file that names no symbol, it is its own name up to the first underscore. */
  private static String symbolOf(Path file) {
    return String.valueOf(file.getFileName()).replaceFirst("(?<=.)(_.*|\\.csv.*|\\.txt.*)", "");
  }

  private static int peek(InputStream in) throws IOException {
    in.mark(1);
    int first = in.read();
    in.reset();
    return first;
  }
}
