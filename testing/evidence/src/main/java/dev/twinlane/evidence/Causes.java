package dev.twinlane.evidence;

import dev.twinlane.output.TableWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** A FIX message does not say what caused it, so the venue's record gets that from the log. */
final class Causes {
  private Causes() {}

  static void addToExchangeRecord(Path directory) throws IOException {
    Replayed log = new Replayed(directory);
    List<String> columns = Table.EXCHANGE.columns();
    Path draft = directory.resolve(Table.EXCHANGE.file + ".draft");
    try (TableWriter out = new TableWriter(draft, columns)) {
      Row.read(
          directory,
          Table.EXCHANGE,
          row -> {
            // The cells are guarded already, and the writer guards only strings.
            Object[] cells = columns.stream().map(c -> new StringBuilder(row.text(c))).toArray();
            Replayed.Intent intent = log.intent(Replayed.key(row));
            if (intent != null) {
              cells[columns.indexOf("cause")] = intent.cause();
              cells[columns.indexOf("cause_time_ns")] = intent.causeTimeNs();
            }
            out.row(cells);
          });
    }
    Files.move(draft, directory.resolve(Table.EXCHANGE.file), StandardCopyOption.REPLACE_EXISTING);
  }
}
