package dev.twinlane.evidence;

import static dev.twinlane.evidence.Sample.NEVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.evidence.report.ReportFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.w3c.dom.NodeList;

class ReportPageTest {
  private static final String PAGE = "report.html";
  private static final List<String> PLOTS = List.of("latency.svg", "percentiles.svg", "stages.svg");

  @TempDir Path directory;
  private final Sample s = new Sample();

  @Test
  void thePageShowsTheVerdictsTheFaultsAndWhoEmitted() throws Exception {
    s.fault("kill", "north", 5000, 9000).grant("maker", 20, "south", 5150);
    s.trade("maker", 20, "south", 5010, 5160).save(4990, "cancelled-unsent");
    s.grant("maker", 30, "north", 12_000).judge(directory);

    assertThat(texts(PAGE, "//*[@class='held']")).hasSize(9).contains("P8 held");
    assertThat(texts(PAGE, "//*[@class='tile']"))
        .contains(
            "Failover waitnever sentthe rest: 150.00 ms", "Changes of emitter22 changed site");
    assertThat(texts(PAGE, "//td"))
        .containsSequence("kill north", "5.00 s", "never sent; else 150.00 ms", "9.00 s", "none")
        .containsSequence(
            "north to south", "none", "maker", "1", "5.15 s", "5.15 s", "south to north")
        .containsSequence("witness", "1.5 s", "1 MiB");
    assertThat(texts("latency.svg", "//text"))
        .contains("kill north", "never sent", "floor 3.15 ms", "measure window");
  }

  @Test
  void aWaitIsDrawnAtItsTimeAndHeightOnTheAxes() throws Exception {
    s.north(10_000, 10_100).judge(directory);
    double x = number("//text[.='10 s']/@x");
    double y = number("//text[.='100 ms']/@y");
    List<double[]> points =
        Pattern.compile("[ML]([\\d.]+) ([\\d.]+)")
            .matcher(texts("latency.svg", "//path[@class='line blue']/@d").get(0))
            .results()
            .map(m -> new double[] {Double.parseDouble(m.group(1)), Double.parseDouble(m.group(2))})
            .toList();
    assertThat(points).hasSize(3);
    assertThat(points.get(2)[0]).isBetween(x, x + 2);
    assertThat(points.get(2)[1]).isBetween(y - 5, y);
  }

  @Test
  void hostileNamesStayTextAndNothingIsLoadedOrRun() throws Exception {
    String hostile = "=</text></svg><script>alert(1)</script><img src='x'>&amp;";
    s.name = "\"><script>\u0000\uFFFF";
    s.unsettled = hostile;
    s.fault(hostile.substring(1), "north", 1000, 2000).grant("maker", 20, "south", 1500);
    s.rename("maker", "'" + hostile).processes.put(hostile, new Conditions.Usage(1, 1));
    Files.writeString(directory.resolve("stages.csv"), "cause_time_ns," + hostile + "_ns\n1,1\n");
    s.judge(directory);

    assertThat(texts(PAGE, "//td")).filteredOn(hostile::equals).hasSize(4);
    assertThat(texts(PAGE, "//h1")).containsExactly("Twinlane run: \"><script>\uFFFD\uFFFD");
    for (String file : Stream.concat(PLOTS.stream(), Stream.of(PAGE)).toList()) {
      assertThat(texts(file, "//script | //img | //link | //@src | //@href")).isEmpty();
      assertThat(texts(file, "//style"))
          .isNotEmpty()
          .noneMatch(css -> css.matches("(?s).*([<>&]|url\\().*"));
    }
    assertThat(directory.resolve("latency.csv")).content().contains("\n'" + hostile + ",1,");
  }

  @Test
  void evidenceThatCannotBeReadLeavesAPageThatSaysSoAndNoOldPlot() throws Exception {
    Files.writeString(directory.resolve("stages.csv"), "cause_time_ns,feed_ns\n1,1\n");
    for (MeterTable table : MeterTable.values()) {
      table.writerIn(directory).close();
    }
    s.judge(directory);
    assertThat(ReportFiles.NAMES).allMatch(name -> Files.exists(directory.resolve(name)));
    assertThat(directory.toFile().list()).containsExactlyInAnyOrderElementsOf(Evidence.files());

    Files.delete(directory.resolve("hashes.csv"));
    Evidence.judge(directory);
    assertThat(ReportFiles.NAMES)
        .filteredOn(name -> Files.exists(directory.resolve(name)))
        .containsExactly(PAGE);
    assertThat(texts(PAGE, "//*[@class='verdict']"))
        .hasSize(9)
        .allMatch(text -> text.contains("BROKEN") && text.contains("hashes.csv is missing"));
  }

  @Test
  void thePageStaysSmallWithThousandsOfStrategiesMovesAndFaults() throws Exception {
    Random random = new Random(1);
    for (int i = 0; i < 4000; i++) {
      String name = "strategy" + i;
      String site = Words.SITES.get(i % 2);
      s.add(Table.STRATEGIES, name + ",0," + (1 + i % 97) + ",4096,8000,,");
      s.grant(name, 12, Words.SITES.get(1 - i % 2), -100).grant(name, 13, site, 5L * i);
      for (int order = 0; order < 3; order++) {
        long causeMs = random.nextInt(20_000);
        s.trade(name, 13, site, causeMs, causeMs + 1 + random.nextInt(300));
      }
    }
    IntStream.range(0, 300).forEach(i -> s.fault("slow", "north", 60L * i, 60L * i + 30));
    s.judge(directory);
    assertThat(texts(PAGE, "//text")).contains("4,002 strategies");
    assertThat(texts(PAGE, "//p")).contains("These are the first 100 of 4,002 rows.");
    assertThat(Files.size(directory.resolve(PAGE))).isLessThan(400_000);
    assertThat(Files.size(directory.resolve("latency.svg"))).isLessThan(60_000);
  }

  @Test
  void absurdTimesStillGiveAPage() throws Exception {
    long[] times = {NEVER, -9_000_000_000_000L, 0, 1, 5000, 9_000_000_000_000L};
    Random random = new Random(2);
    for (int i = 0; i < 60; i++) {
      long[] t = random.ints(7, 0, times.length).mapToLong(at -> times[at]).toArray();
      Sample sample = new Sample().north(t[0], t[1]).grant("maker", 20, "south", t[2]);
      sample.failureTimeoutMs = 40;
      sample.measureFromMs = t[3];
      sample.measureToMs = t[4];
      Files.writeString(
          directory.resolve("stages.csv"),
          "cause_time_ns,a_ns,b_ns\n0," + t[0] * Sample.MS + "," + t[1] * Sample.MS);
      sample.fault("pause", "north", t[5], t[6]).judge(directory);
      assertThat(texts(PAGE, "//path/@d")).isNotEmpty().noneMatch(d -> d.matches(".*(-|\\d{4}).*"));
    }
  }

  private double number(String path) throws Exception {
    return Double.parseDouble(texts("latency.svg", path).get(0));
  }

  /** The page is well-formed XML too, so a strict parser reads it. */
  private List<String> texts(String file, String path) throws Exception {
    NodeList nodes =
        (NodeList)
            XPathFactory.newDefaultInstance()
                .newXPath()
                .evaluate(
                    path,
                    DocumentBuilderFactory.newDefaultInstance()
                        .newDocumentBuilder()
                        .parse(directory.resolve(file).toFile()),
                    XPathConstants.NODESET);
    return IntStream.range(0, nodes.getLength())
        .mapToObj(i -> nodes.item(i).getTextContent())
        .toList();
  }
}
