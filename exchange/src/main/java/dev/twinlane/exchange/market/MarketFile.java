package dev.twinlane.exchange.market;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.MalformedException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** Opens a market data file, tells its format from its first bytes, and reads it. */
final class MarketFile {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int GZIP_FIRST_BYTE = 0x1f;

  private MarketFile() {}

  /** Checks the whole file, and keeps what is due within {@code durationNs}. */
  static Market read(Path file, double speed, long durationNs) {
    try {
      Recording recording = new Recording(speed, durationNs);
      replay(file, new Books(recording));
      return recording.toMarket();
    } catch (MalformedException e) {
      throw new BadInputException(file + ": " + e.getMessage());
    } catch (NoSuchFileException e) {
      throw new BadInputException(file + ": there is no such file");
    } catch (IOException e) {
      throw new BadInputException(file + ": cannot be read: " + e.getMessage());
    }
  }

  static void replay(Path file, Books books) throws IOException {
    try (InputStream raw = new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES);
        InputStream in =
            peek(raw) == GZIP_FIRST_BYTE
                ? new BufferedInputStream(new GZIPInputStream(raw, BUFFER_BYTES), BUFFER_BYTES)
                : raw) {
      // Every ITCH message is shorter than 256 bytes, so its length starts with a zero.
      if (peek(in) == 0) {
        new ItchReader(books).read(in);
      } else {
        new LobsterReader(books, symbolOf(file)).read(text(in));
      }
    }
  }

  private static Reader text(InputStream in) throws IOException {
    BOMInputStream text =
        BOMInputStream.builder()
            .setInputStream(in)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    return new InputStreamReader(text, text.hasBOM() ? text.getBOMCharsetName() : "UTF-8");
  }

  /** LOBSTER names the symbol only in the file's name, before the first underscore. */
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
