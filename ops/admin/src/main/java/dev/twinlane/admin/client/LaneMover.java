package dev.twinlane.admin.client;

import dev.twinlane.admin.health.Health;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.link.DataMessage;
import dev.twinlane.server.Venue;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.SymbolTable;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Runs a {@link LaneMove} on a real cluster. */
public final class LaneMover implements LaneMove.Cluster {
  private static final long PAUSE_NS = 20_000_000L;

  private final Operator operator;
  private final long endNs;
  private final Survey survey;
  private final List<Health.StrategyHealth> strategies;

  public LaneMover(Operator operator, Duration timeout) throws IOException {
    this.operator = operator;
    endNs = System.nanoTime() + timeout.toNanos();
    survey = operator.surveyWhenLed(timeout);
    strategies = Health.of(operator.config().topology(), survey).strategies();
  }

  /** Moves a strategy to a lane, or finishes its move there. */
  public void move(String name, int lane, String user) throws IOException {
    Topology topology = operator.config().topology();
    if (lane < 0 || lane >= topology.lanes()) {
      throw new BadInputException(
          "there is no lane " + lane + ": the last is " + (topology.lanes() - 1));
    }
    // While a move is unfinished, the lower number is the one that has yet to vacate its lane.
    Health.StrategyHealth found =
        strategies.stream()
            .filter(
                one ->
                    one.name().equals(name)
                        || (LaneChange.nameIn(one.name()).equals(name) && !isRetired(one)))
            .min(Comparator.comparingInt(Health.StrategyHealth::number))
            .orElseThrow(() -> new BadInputException("no strategy is named " + name));
    if (found.lane() != lane) {
      requireInReach(lane, found.worker());
    }
    try {
      new LaneMove(this, found.number(), found.lane(), lane, user).run();
    } catch (IOException e) {
      throw new IOException(
          "the move of " + name + " is not finished, so give the command again: " + e.getMessage(),
          e);
    }
  }

  private boolean isRetired(Health.StrategyHealth strategy) {
    return survey.lane(strategy.lane()).orElseThrow().strategies().stream()
        .anyMatch(one -> one.strategy() == strategy.number() && one.stopped().equals("retired"));
  }

  private void requireInReach(int lane, int worker) throws IOException {
    for (Site site : Site.values()) {
      for (String endpoint :
          List.of(
              operator.config().topology().logNodes().endpoint(site, lane),
              Names.endpoint(Names.worker(site, worker), lane))) {
        if (survey.unreachable().containsKey(endpoint)
            && !survey.lane(lane).orElseThrow().goneSite().equals(site.label())) {
          throw new IOException("nothing was done, since " + endpoint + " is unreachable");
        }
      }
    }
  }

  @Override
  public <T extends AdminMessage> T askLane(int lane, AdminMessage request, Class<T> answer)
      throws IOException {
    while (true) {
      List<String> leader = List.of(operator.provenLeader(lane, left()));
      try {
        return operator.insist(leader, request, answer, StrategyClient.ATTEMPT, Duration.ZERO);
      } catch (IOException deposed) {
        await("an answer from lane " + lane + ": " + deposed.getMessage());
      }
    }
  }

  @Override
  public <T extends AdminMessage> T askWorker(Deployment at, AdminMessage request, Class<T> answer)
      throws IOException {
    List<String> endpoints =
        Stream.of(at.home().other(), at.home())
            .map(site -> Names.endpoint(Names.worker(site, at.worker()), at.lane()))
            .sorted(Comparator.comparing(survey.unreachable()::containsKey))
            .toList();
    return operator.insist(endpoints, request, answer, left(), left());
  }

  @Override
  public void command(int lane, Entry entry, boolean trial) throws IOException {
    new Commander(operator, left()).send(lane, List.of(entry), 0, trial);
  }

  @Override
  public Deployment renumber(Deployment deployment, String claimedAs) throws IOException {
    int lowest =
        1 + strategies.stream().mapToInt(Health.StrategyHealth::number).max().orElseThrow();
    Entry.Claim claim =
        operator
            .claim(List.of(new Entry.Claim(claimedAs, lowest, deployment.lane())), left())
            .stream()
            .findAny()
            .orElseThrow(() -> new IOException("lane 0 has changed leaders"));
    return deployment.withNumber(claim.strategy()).withSeries(OrderIds.drawSeries());
  }

  @Override
  public void copy(Deployment.Code code, int from, int to) throws IOException {
    for (String hash : code.files().toList()) {
      new StoredFiles(operator, left()).copy(hash, hash.equals(code.jarHash()), from, uploader(to));
    }
  }

  @Override
  public void store(DataFile data, int lane) throws IOException {
    try (RandomAccessFile in = new RandomAccessFile(data.path().toFile(), "r")) {
      StoredFiles.upload(
          uploader(lane),
          offset -> {
            byte[] block =
                new byte[(int) Math.min(16 * DataMessage.PIECE_BYTES, data.bytes() - offset)];
            in.seek(offset);
            in.readFully(block);
            return new DataMessage.Piece(data.hash(), data.bytes(), offset, block);
          });
    }
  }

  @Override
  public void await(String what) throws IOException {
    if (left().isZero() || Thread.currentThread().isInterrupted()) {
      throw new IOException("it waited in vain for " + what);
    }
    LockSupport.parkNanos(PAUSE_NS);
  }

  @Override
  public SymbolTable symbols() {
    try {
      Venue venue = Venue.of(operator.config()).orElse(null);
      return venue == null
          ? SymbolTable.EMPTY
          : venue.symbolsAfter(0, operator::ask, StrategyClient.ATTEMPT).changes();
    } catch (IOException silent) {
      return SymbolTable.EMPTY;
    }
  }

  private Uploader uploader(int lane) throws IOException {
    return new Uploader(operator, survey, List.of(lane), false, left());
  }

  private Duration left() {
    return Duration.ofNanos(Math.max(0, endNs - System.nanoTime()));
  }
}
