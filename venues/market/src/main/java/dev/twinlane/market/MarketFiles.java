package dev.twinlane.market;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.BookNews;
import dev.twinlane.wire.Pricing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the market data files that some paths stand for, and reads them as one market. */
public final class MarketFiles {
  /** What vendors and file managers leave in a folder of data. */
  private static final Pattern CLUTTER =
      Pattern.compile("(?i)\\..*|~\\$.*|.*read_?me.*|thumbs\\.db|desktop\\.ini");

  private MarketFiles() {}

  /** Puts each folder's files in its place, and leaves LOBSTER's order books to their messages. */
  public static List<Path> list(List<Path> paths) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path path : paths) {
      files.addAll(Files.isDirectory(path) ? filesIn(path) : List.of(path));
    }
    Set<Path> orderBooks =
        files.stream()
            .map(MarketFile::orderBookBeside)
            .filter(Objects::nonNull)
            .collect(Collectors.toSet());
    files.removeAll(orderBooks);
    return files;
  }

  private static List<Path> filesIn(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      List<Path> files =
          entries
              .filter(entry -> !Files.isDirectory(entry))
              .filter(entry -> !CLUTTER.matcher(String.valueOf(entry.getFileName())).matches())
              .sorted()
              .toList();
      if (files.isEmpty()) {
        throw new BadInputException(
            folder + " holds no market data file; folders inside it are not searched");
      }
      return files;
    }
  }

  /** Reads files as {@link MarketFile#read} does one, and merges their ticks in order of time. */
  public static RecordedMarket read(
      List<Path> files,
      FileOptions options,
      Set<BookNews> news,
      Function<String, Pricing> pricings) {
    if (files.size() == 1) {
      return MarketFile.read(files.get(0), options, news, pricings);
    }
    Recording whole = new Recording(options, 1, MarketFile.ONCE_NS, news, pricings);
    FileSymbols symbols = new FileSymbols();
    try (Merger merger = new Merger(whole)) {
      for (Path file : files) {
        Recording part = new Recording(options, 1, MarketFile.ONCE_NS, news, pricings);
        MarketFile.record(file, options, part);
        merger.take(file, part);
        symbols.check(file, part);
      }
      merger.merge();
      return whole.toMarket();
    } catch (MalformedException e) {
      throw new BadInputException("the " + files.size() + " files together: " + e.getMessage());
    }
  }
}
