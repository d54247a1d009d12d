package dev.twinlane.cli.author;

import dev.twinlane.api.Prices;
import dev.twinlane.api.Strategy;
import dev.twinlane.harness.Harness;
import dev.twinlane.io.BadInputException;
import dev.twinlane.market.Market;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.output.TableWriter;
import dev.twinlane.wire.Ticks;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.stream.Stream;

/** Writes a Maven project with one strategy, its test, some ticks, and the jars that they need. */
final class Starter {
  private static final Instant OPEN = Instant.parse("2024-01-02T14:30:00Z");
  private static final long SAMPLE_NS = 600_000_000_000L;

  private final Path directory;

  Starter(Path directory) {
    this.directory = directory;
  }

  /** Returns the project's name, which is also its jar's. */
  String name() {
    Path last = directory.toAbsolutePath().normalize().getFileName();
    String name = String.valueOf(last).replaceAll("[^\\w.-]+", "-").replaceFirst("^[.-]+", "");
    return name.isEmpty() ? "strategy" : name;
  }

  void write() throws IOException {
    requireEmpty();
    Path harness = jarOf(Harness.class);
    Path lib = Files.createDirectories(directory.resolve("lib"));
    for (Path jar : withDependencies(harness)) {
      Files.copy(jar, lib.resolve(String.valueOf(jar.getFileName())));
    }
    String pom =
        template("pom.xml")
            .replace("@NAME@", name())
            .replace("@API@", String.valueOf(jarOf(Strategy.class).getFileName()))
            .replace("@HARNESS@", String.valueOf(harness.getFileName()));
    write(".", "pom.xml", pom);
    write(".", ".gitignore", "/target/\n/runs/\n");
    write("src/main/java/strategies", "BuyTheDip.java", template("BuyTheDip.java"));
    write("src/test/java/strategies", "BuyTheDipTest.java", template("BuyTheDipTest.java"));
    writeTicks();
  }

  private void requireEmpty() throws IOException {
    if (Files.isDirectory(directory)) {
      try (Stream<Path> entries = Files.list(directory)) {
        if (entries.anyMatch(entry -> !entry.endsWith(".git"))) {
          throw new BadInputException(directory + " is not empty; name a new directory");
        }
      }
    } else if (Files.exists(directory)) {
      throw new BadInputException(directory + " is a file; name a new directory");
    }
  }

  private static Path jarOf(Class<?> type) {
    return Path.of(URI.create(type.getProtectionDomain().getCodeSource().getLocation().toString()));
  }

  private static List<Path> withDependencies(Path jar) throws IOException {
    List<Path> jars = new ArrayList<>(List.of(jar));
    try (JarFile file = new JarFile(jar.toFile())) {
      String others = file.getManifest().getMainAttributes().getValue(Attributes.Name.CLASS_PATH);
      Stream.of(others.split(" ")).map(jar::resolveSibling).forEach(jars::add);
    }
    return jars;
  }

  private static String template(String name) throws IOException {
    try (InputStream in = Starter.class.getResourceAsStream("starter/" + name)) {
      return new String(Objects.requireNonNull(in).readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private void write(String folder, String name, String text) throws IOException {
    Files.writeString(Files.createDirectories(directory.resolve(folder)).resolve(name), text);
  }

  /** Writes ten minutes of the generated market, so that a backtest needs no download. */
  private void writeTicks() throws IOException {
    Market market = Market.load(MarketConfig.steady(3, 20), 1, SAMPLE_NS);
    List<String> columns = List.of("time", "symbol", "kind", "price", "size");
    try (TableWriter table = new TableWriter(directory.resolve("ticks.csv"), columns)) {
      for (long tick = 0; market.timeNs(tick) < SAMPLE_NS; tick++) {
        long word = market.firstWord(tick, market.timeNs(tick));
        table.row(
            OPEN.plusNanos(market.timeNs(tick)),
            market.symbols().get(Ticks.symbol(word)),
            Ticks.kind(word).name().toLowerCase(Locale.ROOT),
            Prices.toDouble(Ticks.price(word)),
            market.size(tick));
      }
    }
  }
}
