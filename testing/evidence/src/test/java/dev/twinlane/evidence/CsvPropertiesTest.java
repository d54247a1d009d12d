package dev.twinlane.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.output.TableWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;
import net.jqwik.api.lifecycle.AfterProperty;
import net.jqwik.api.lifecycle.BeforeProperty;
import org.agrona.IoUtil;

class CsvPropertiesTest {
  private Path directory;

  @BeforeProperty
  void makeDirectory() throws IOException {
    directory = Files.createTempDirectory("evidence");
  }

  @AfterProperty
  void removeDirectory() {
    IoUtil.delete(directory.toFile(), false);
  }

  @Property(seed = "1", tries = 300)
  void anyNameAndNumberComeBack(
      @ForAll @Size(max = 8)
          List<
                  @StringLength(max = 6)
                  @Chars({',', '"', '\n', '\r', '=', '\'', ' ', '#', 'a', 'é'}) String>
              names,
      @ForAll long number)
      throws IOException {
    try (TableWriter table = Table.GRANTS.writerIn(directory)) {
      names.forEach(name -> table.row(name, number, "north", 1));
    }
    List<String> read = new ArrayList<>();
    Row.read(
        directory,
        Table.GRANTS,
        row -> {
          assertThat(row.number("epoch")).isEqualTo(number);
          assertThat(row.text("strategy")).doesNotStartWith("=");
          read.add(row.text("strategy").replaceFirst("^'", ""));
        });
    assertThat(read).isEqualTo(names);
  }

  @Example
  void formulasStayTextAndNegativeNumbersStayNumbers() throws IOException {
    try (TableWriter table = Table.POSITIONS.writerIn(directory)) {
      table.row("=SUM(1,2)", "a \"b\"", "north", -5L);
    }
    assertThat(directory.resolve("positions.csv"))
        .content()
        .endsWith("\"'=SUM(1,2)\",\"a \"\"b\"\"\",north,-5\n");
  }

  @Property(seed = "2", tries = 300)
  void aDamagedByteGivesOneLineVerdictsAndNoCrash(
      @ForAll Table table, @ForAll @IntRange(max = 999) int thousandth, @ForAll byte damage)
      throws IOException {
    Sample sample = new Sample().fault("pause", "south", 5000, 6000);
    sample.failureTimeoutMs = 40;
    sample.write(directory);
    Path file = directory.resolve(table.file);
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length * thousandth / 1000] = damage;
    Files.write(file, bytes);
    assertThat(Evidence.judge(directory).verdicts())
        .hasSize(9)
        .allMatch(v -> v.reason().lines().count() == 1);
  }

  @Property(seed = "3", tries = 200)
  void anExchangeFileThatLostAnyOrderOrPartOfOneFails(
      @ForAll @IntRange(min = 2, max = 380) int lost) throws IOException {
    new Sample().north(300, 302).south(400, 402).write(directory);
    Path file = directory.resolve("exchange.csv");
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, bytes.length - lost));
    assertThat(Evidence.judge(directory).verdicts().get(0).held()).isFalse();
  }
}
