package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.twinlane.lab.rig.Ports;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The part of {@link FirmOverDaysTest} that needs FIX: a strategy trades one share at two venues,
 * in two accounts at each. Its splits are undone, corrected or given late, and a job that sets its
 * positions is repeated. After each step, the books must agree with a {@link BrokerModel}.
 */
@Timeout(900)
class FirmAtTwoVenuesTest {
  private static final List<String> LISTINGS = List.of("AAA", "AAA@b");
  private static final int[][] RATIOS = {{2, 1}, {3, 1}, {3, 2}, {1, 2}};
  private static final String VENUE =
      """
      [venues.%1$s]
      kind = "fix"
      host = "127.0.0.1"
      port = %2$d
      target = "VENUE"
      logins = ["%1$s1"]
      data_logins = ["%1$sD"]
      heartbeat = "1s"
      symbols = ["AAA"]
      account = "HOUSE"
      profiles = [{ number = 1, account = "PAIRS" }, { number = 2, account = "PAIRS" }]
      """;
  private static final String CLERK =
      """
      import dev.twinlane.api.*;
      public class Clerk implements Strategy {
        public void onSignal(Context c, Signal signal) {
          long shares = signal.whole("shares", 0);
          int symbol = (int) signal.whole("listing", 0);
          long price = c.lastPrice(symbol) * (shares > 0 ? 102 : 98) / 10_000 * 100;
          Ticket ticket = c.order(shares > 0 ? Side.BUY : Side.SELL, symbol, Math.abs(shares), price);
          int profile = (int) signal.whole("profile", 0);
          (profile == 0 ? ticket : ticket.profile(profile)).send();
        }
      }
      """;

  @TempDir Path directory;
  private final BrokerModel broker = new BrokerModel();
  private final Map<String, Process> venues = new TreeMap<>();
  private final List<String> job = new ArrayList<>();
  private final Story story = new Story();
  private Random random;
  private LocalCluster cluster;

  static LongStream seeds() {
    long first = Long.getLong("twinlane.firstSeed", 1);
    return LongStream.range(first, first + Long.getLong("twinlane.seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theBooksAgreeWithTheBrokersAndAFlattenClosesEachAccount(long seed) throws Exception {
    random = new Random(seed * 7919);
    try (Ports ports = new Ports();
        LocalCluster started = new LocalCluster(directory)) {
      cluster = started;
      start(ports);
      open();
      story.shuffled(random, this::compare, this::trade, this::trade, this::trade, this::trade);
      night();
      open();
      story.shuffled(random, this::compare, this::trade, this::trade, this::runJob);
      lateSplit();
      flatten();
      loseAVenue();
    } finally {
      for (Process venue : venues.values()) {
        venue.destroyForcibly().waitFor();
      }
    }
  }

  private void start(Ports ports) throws Exception {
    String nodes = LocalCluster.toml(directory);
    cluster
        .configure(
            nodes.substring(0, nodes.indexOf("[exchange]"))
                + VENUE.formatted("a", ports.take())
                + VENUE.formatted("b", ports.take()))
        .succeeded();
    cluster.startAll("node --print-command");
    for (String name : List.of("a", "b")) {
      venues.put(name, FixClusterTest.startVenue(directory, 0, name, name));
    }
    cluster.awaitStatus("no strategy is deployed");
    give(
        "deploy --class Clerk --name arb --home north --symbols AAA,AAA@b --max-age-ms 20000"
            + cluster.jar("clerk", "Clerk", CLERK));
    give("set-group firm --strategies * --max-day-loss 100000000");
  }

  /** The day's first trades also show that both venues' prices have come. */
  private void open() throws Exception {
    give("open-market");
    for (String listing : LISTINGS) {
      long before = broker.sharesOf(listing);
      cluster.await("order arb buy 2 " + listing + " --market", "is filled");
      awaitShares(listing, before + 2);
    }
    job.clear();
    for (String listing : LISTINGS) {
      job.add("set-positions arb %s=%d@10 --only".formatted(listing, broker.sharesOf(listing) - 2));
    }
  }

  /** Even quantities leave no fraction, which the books and the brokers would round differently. */
  private void trade() throws Exception {
    int listing = random.nextInt(LISTINGS.size());
    trade(
        listing, (random.nextInt(3) == 0 ? -4L : 12L) * (1 + random.nextInt(3)), random.nextInt(3));
  }

  private void trade(int listing, long shares, int profile) throws Exception {
    long after = broker.sharesOf(LISTINGS.get(listing)) + shares;
    String line = "signal arb listing=%d shares=%d profile=%d".formatted(listing, shares, profile);
    story.add(line);
    cluster.run(line).succeeded();
    awaitShares(LISTINGS.get(listing), after);
  }

  private void awaitShares(String listing, long shares) throws Exception {
    story.eventually(
        () -> {
          broker.book(fills());
          return assertThat(broker.sharesOf(listing)).as(listing).isEqualTo(shares);
        });
  }

  private void runJob() throws Exception {
    for (String line : job) {
      give(line);
    }
  }

  /** Each symbol has traded since, so each line must be refused. */
  private void repeatJob() {
    for (String line : job) {
      story.add(line);
      cluster.run(line);
    }
  }

  private void night() throws Exception {
    runJob();
    give("close-market");
    broker.close();
    story.shuffled(
        random,
        this::compare,
        () -> split(1, 1),
        this::split,
        this::repeatJob,
        () -> give("move arb --lane 1"));
    split();
    story.eventually(this::compare);
    assertThat(give("symbol split AAA@a 7:1")).contains("AAA@b is NOT split");
    split();
  }

  private void split() throws Exception {
    int[] ratio = RATIOS[random.nextInt(RATIOS.length)];
    split(ratio[0], ratio[1]);
  }

  private void split(int newShares, int oldShares) throws Exception {
    give("symbol split AAA " + newShares + ":" + oldShares);
    broker.split(newShares, oldShares);
  }

  /** Nobody gives the night's split until the strategy has traded in both accounts. */
  private void lateSplit() throws Exception {
    give("close-market");
    broker.close();
    broker.split(2, 1);
    open();
    trade(0, -4, 1);
    trade(0, 4, 0);
    for (String line : job) {
      if (!line.contains("=0@")) {
        give(line.replace("--only", "--split"));
      }
    }
    story.eventually(this::compare);
  }

  private void flatten() throws Exception {
    assertThat(cluster.run("flatten arb --yes").succeeded()).contains("arb is flat");
    story.eventually(
        () -> {
          assertThat(broker.book(fills())).as("accounts that it overshot").isEmpty();
          return assertThat(broker.holdings().values()).containsOnly(0L);
        });
  }

  /** The venue comes back with no memory of the session, which stops the login. */
  private void loseAVenue() throws Exception {
    assertThat(give("groups")).contains("in force");
    give("order arb buy 1 AAA@b --limit 0.01");
    venues.get("b").destroyForcibly().waitFor();

    story.eventually(
        () -> {
          Outcome groups = cluster.run("groups");
          assertThat(groups.out()).containsPattern("day loss .* stale");
          return assertThat(groups.exitCode()).isOne();
        });
    cluster.awaitStatus("LoginDown");
    cluster.run("set-positions arb AAA@b=1@10 --only").refused("would count twice");
    String byPhone = "adjust arb AAA@b=+1 --price 10 --reason phone --key ";
    cluster.run(byPhone + "first").succeeded();

    IoUtil.delete(directory.resolve("b").toFile(), true);
    venues.put("b", FixClusterTest.startVenue(directory, 0, "b", "b"));
    cluster.awaitStatus("LoginStopped");
    cluster.run(byPhone + "second").refused("give twinlane login restart b1 first");
    assertThat(cluster.run(byPhone + "first").succeeded()).contains("The key was known");
    cluster.run("adjust arb AAA=+1 --reason elsewhere").succeeded();

    signalWorkers("STOP");
    Outcome repeat = cluster.run(byPhone + "first");
    signalWorkers("CONT");
    assertThat(repeat.err()).contains("it may have been done");
    assertThat(repeat.exitCode()).isOne();

    // Its sockets stay open, and say nothing.
    String freeze = "kill -STOP " + venues.get("a").pid();
    assertThat(new ProcessBuilder("sh", "-c", freeze).start().waitFor()).isZero();
    cluster.run("adjust arb AAA=+1 --reason statement").refused("would count twice");
  }

  private void signalWorkers(String signal) throws Exception {
    cluster.signal("north.worker1", signal);
    cluster.signal("south.worker1", signal);
  }

  private Void compare() throws Exception {
    Map<String, Long> books = new TreeMap<>();
    for (JsonNode row :
        new ObjectMapper()
            .readTree(cluster.run("positions --json").out())
            .findParents("realizedPnl")) {
      books.put(row.get("symbol").asText(), row.get("quantity").asLong());
    }
    for (String listing : LISTINGS) {
      assertThat(books.getOrDefault(listing, 0L)).as(listing).isEqualTo(broker.sharesOf(listing));
    }
    return null;
  }

  private List<String> fills() {
    return cluster.run("export fills").succeeded().lines().toList();
  }

  private String give(String line) throws Exception {
    story.add(line);
    return story.eventually(() -> cluster.run(line).succeeded());
  }
}
