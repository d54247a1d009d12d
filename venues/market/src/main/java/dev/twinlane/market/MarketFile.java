package dev.twinlane.market;

import de.siegmar.fastcsv.reader.CsvParseException;
import dev.twinlane.feed.book.Books;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.BookNews;
import dev.twinlane.wire.Pricing;
import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.ZipException;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ProxyInputStream;
import org.jspecify.annotations.Nullable;

/** Opens a market data file, tells its format from its first bytes, and reads it. */
public final class MarketFile {
  /** The duration that keeps all of a file and does not repeat it. */
  static final long ONCE_NS = Market.NEVER_NS - 1;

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
    return read(file, options, Set.of());
  }

  /** Likewise, with some kinds of news among the ticks. */
  public static RecordedMarket read(Path file, FileOptions options, Set<BookNews> news) {
    return read(file, options, news, name -> Pricing.USUAL);
  }

  /** Likewise, with each symbol's pricing by its name. */
  public static RecordedMarket read(
      Path file, FileOptions options, Set<BookNews> news, Function<String, Pricing> pricings) {
    return read(file, options, 1, ONCE_NS, news, pricings);
  }

  /** Checks the whole file, and keeps what is due within {@code durationNs}. */
  static RecordedMarket read(
      Path file,
      FileOptions options,
      double speed,
      long durationNs,
      Set<BookNews> news,
      Function<String, Pricing> pricings) {
    Recording recording = new Recording(options, speed, durationNs, news, pricings);
    record(file, options, recording);
    try {
      return recording.toMarket();
    } catch (MalformedException e) {
      throw new BadInputException(file + ": " + e.getMessage());
    }
  }

  /** Reads a file into an empty recording, and ends that. */
  static void record(Path file, FileOptions options, Recording recording) {
    try {
      Books books = new Books(recording);
      replay(file, options, books, recording.notes::add);
      if (books.isUsed()) {
        recording.requireUsualPrices();
        recording.dateBy(String.valueOf(file.getFileName()));
      }
      recording.endFile();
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
    String name = String.valueOf(file.getFileName());
    try (InputStream in = open(file)) {
      // Every ITCH message is shorter than 256 bytes, so its length starts with a zero.
      if (peek(in) == 0) {
        new ItchReader(books, options).read(in);
        return;
      }
      TextFile table = new TextFile(text(in), options);
      Path orderBook = options.firstReading() ? null : orderBookBeside(file);
      if (orderBook == null) {
        table.read(name, null, books, notes);
        return;
      }
      try (InputStream beside = open(orderBook)) {
        Iterator<Row> rows = new TextFile(text(beside), options).dataRows();
        table.read(name, new LobsterQuotes("" + orderBook.getFileName(), rows), books, notes);
      } catch (CsvParseException | UncheckedIOException e) {
        throw new IOException(orderBook + " is damaged: " + e.getMessage(), e);
      }
    }
  }

  /** Either of LOBSTER's two files may be gzipped without the other. */
  static @Nullable Path orderBookBeside(Path file) {
    String name = String.valueOf(file.getFileName());
    String plain = name.replace("_message_", "_orderbook_").replaceFirst("\\.gz$", "");
    return Stream.of(plain, plain + ".gz")
        .map(file::resolveSibling)
        .filter(path -> name.contains("_message_") && Files.exists(path))
        .findFirst()
        .orElse(null);
  }

  static InputStream open(Path file) throws IOException {
    // The stream of Files.newInputStream seeks, which a pipe refuses.
    InputStream raw = new BufferedInputStream(new FileInputStream(file.toFile()), BUFFER_BYTES);
    try {
      return peek(raw) == GZIP_FIRST_BYTE
          ? new BufferedInputStream(gunzip(raw), BUFFER_BYTES)
          : raw;
    } catch (IOException e) {
      raw.close();
      throw e;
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

  static Reader text(InputStream in) throws IOException {
    refuseOtherFormats(in);
    BOMInputStream text =
        BOMInputStream.builder()
            .setInputStream(in)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    return new InputStreamReader(text, text.hasBOM() ? text.getBOMCharsetName() : "UTF-8");
  }

  private static int peek(InputStream in) throws IOException {
    in.mark(1);
    int first = in.read();
    in.reset();
    return first;
  }
}
