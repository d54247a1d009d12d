package dev.twinlane.lab.hazards;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.lab.Lab;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;

/** The evidence of a scenario, from a run in which every promise held. */
final class Played {
  static final long SECOND_NS = 1_000_000_000;

  private final String name;
  private final Path out;

  /** One row of an evidence file. */
  record Row(CSVRecord cells) {
    String text(String column) {
      return cells.get(column);
    }

    long number(String column) {
      return Long.parseLong(text(column));
    }

    boolean is(String column, String... values) {
      return List.of(values).contains(text(column));
    }

    long timeNs() {
      return number("time_ns");
    }

    /** Returns whether this row of {@code exchange.csv} is an order that the exchange took. */
    boolean taken() {
      return is("event", "order") && is("result", "accepted", "rejected");
    }

    long ageNs() {
      return timeNs() - number("cause_time_ns");
    }
  }

  /** Plays the scenario. Its evidence stays under {@code testing/lab/target/hazards}. */
  Played(String name) {
    this("scenarios/hazards", name);
  }

  Played(String directory, String name) {
    Path root = Path.of(System.getProperty("twinlane.root"));
    this.name = name;
    out = root.resolve("testing/lab/target/hazards").resolve(name);
    ByteArrayOutputStream console = new ByteArrayOutputStream();
    int exitCode =
        Lab.run(
            root.resolve(directory).resolve(name + ".toml"),
            out,
            false,
            new PrintStream(console, true, StandardCharsets.UTF_8));
    assertThat(exitCode).as(console.toString(StandardCharsets.UTF_8)).isZero();
  }

  List<Row> rows(String file) {
    CSVFormat format = CSVFormat.DEFAULT.builder().setHeader().get();
    try (Reader reader = Files.newBufferedReader(out.resolve(file))) {
      return format.parse(reader).stream().map(Row::new).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  List<Row> rows(String file, Predicate<Row> wanted) {
    return where(rows(file), wanted);
  }

  /** Returns when the first fault of a kind had its {@code start} or {@code end}. */
  long faultNs(String action, String phase) {
    return first(rows("faults.csv"), row -> row.is("do", action) && row.is("phase", phase))
        .timeNs();
  }

  /** Returns the names of the strategies that a worker hosts. */
  Set<String> strategiesOf(int worker) {
    return column(rows("strategies.csv", row -> row.number("worker") == worker), "strategy");
  }

  String log(String node) throws IOException {
    return Files.readString(out.resolve("logs").resolve(node + ".log"));
  }

  /** Prints a figure. */
  void say(String figure, Object value) {
    System.out.println(name + ": " + figure + ": " + value);
  }

  void sayMs(String figure, long durationNs) {
    say(figure, String.format(Locale.ROOT, "%.3f ms", durationNs / 1e6));
  }

  static List<Row> where(List<Row> rows, Predicate<Row> wanted) {
    return rows.stream().filter(wanted).toList();
  }

  static Row first(List<Row> rows, Predicate<Row> wanted) {
    return rows.stream().filter(wanted).findFirst().orElseThrow();
  }

  static Row last(List<Row> rows, Predicate<Row> wanted) {
    return rows.stream().filter(wanted).reduce((earlier, later) -> later).orElseThrow();
  }

  static Set<String> column(List<Row> rows, String column) {
    return rows.stream().map(row -> row.text(column)).collect(Collectors.toSet());
  }
}
