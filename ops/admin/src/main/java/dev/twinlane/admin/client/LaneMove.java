package dev.twinlane.admin.client;

import dev.twinlane.engine.SavedState;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.admin.HaltMessage;
import dev.twinlane.node.admin.LaneChangeMessage;
import dev.twinlane.node.admin.LaneChangeMessage.CarriedStatePiece;
import dev.twinlane.node.admin.LaneChangeMessage.GetCarriedState;
import dev.twinlane.node.admin.LaneChangeMessage.Passage;
import dev.twinlane.node.admin.SignalMessage;
import dev.twinlane.wire.Crossing;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.SignalEntry;
import dev.twinlane.wire.SymbolTable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Takes one strategy through the steps of a {@link LaneChange}. It keeps nothing of its own: the
 * two logs say how far the move has come, so any run finishes what another has begun.
 */
public final class LaneMove {
  /**
   * What it needs of a cluster. Each call insists until it is done. It throws {@link IOException}
   * when time is up, and {@link BadInputException} for a refusal.
   */
  public interface Cluster {
    /** Asks a log node that has all that was committed before. */
    <T extends AdminMessage> T askLane(int lane, AdminMessage request, Class<T> answer)
        throws IOException;

    /** Asks the worker of either site that a deployment names. */
    <T extends AdminMessage> T askWorker(Deployment at, AdminMessage request, Class<T> answer)
        throws IOException;

    /** Has an entry logged, or with {@code trial} only checked. */
    void command(int lane, Entry entry, boolean trial) throws IOException;

    /** Returns it with a number and a series of order IDs that no other has. */
    Deployment renumber(Deployment deployment, String claimedAs) throws IOException;

    /** Stores a jar and its data sets in another lane. */
    void copy(Deployment.Code code, int from, int to) throws IOException;

    void store(DataFile data, int lane) throws IOException;

    /** Returns the symbols that commands have changed, as far as the venue says in time. */
    SymbolTable symbols();

    /** Lets a moment pass. */
    void await(String what) throws IOException;
  }

  private final Cluster cluster;
  private final int strategy;
  private final int from;
  private final int to;
  private final String user;

  /** With {@code to} equal to {@code from}, it calls off a move that has not come too far. */
  public LaneMove(Cluster cluster, int strategy, int from, int to, String user) {
    this.cluster = cluster;
    this.strategy = strategy;
    this.from = from;
    this.to = to;
    this.user = user;
  }

  public void run() throws IOException {
    if (from == to) {
      leaveFor(from);
      return;
    }
    Passage old = passage(from, strategy);
    Deployment present = deploymentOf(old);
    Deployment successor = cluster.renumber(present.withLane(to), LaneChange.alias(present));
    leaveFor(to);
    old = passage(from, strategy);
    if (old.crossing().lane() != to) {
      throw new BadInputException("the move of " + present.name() + " was called off or overtaken");
    } else if (!old.crossing().hasLeft()) {
      Deployment packed = depart(old, successor);
      old = passage(from, strategy);
      // A report may have been logged just ahead of the departure.
      arrive(old.crossing().reportedSince() ? ship(old, successor) : packed);
    } else if (!hasArrived(old.crossing())) {
      arrive(ship(old, successor.withNumber(old.crossing().successor())));
    }
    settle(passage(from, strategy));
    cluster.command(from, new LaneChange.Vacate(strategy, user), false);
  }

  /** Does all that can be refused while the strategy can still stay, and then gives that up. */
  private Deployment depart(Passage old, Deployment bare) throws IOException {
    try {
      Deployment successor = ship(old, bare);
      cluster.command(to, new LaneChange.Arrive(successor, strategy, old.baggage(), user), true);
      var start =
          new DeployMessage.Prepare(
              successor, Optional.empty(), DeployMessage.Prepare.Scrutiny.RESTORE);
      cluster.askWorker(successor, start, AdminMessage.Answer.class);
      cluster.command(
          from,
          new LaneChange.Left(strategy, old.crossing().leaveAt(), successor.strategy(), user),
          false);
      return successor;
    } catch (BadInputException refused) {
      leaveFor(from);
      throw new BadInputException(
          bare.name() + " stays in lane " + from + ": " + refused.getMessage());
    }
  }

  /**
   * Stores all its files in the new lane, and returns the deployment that starts from its luggage.
   */
  private Deployment ship(Passage old, Deployment bare) throws IOException {
    Path file = Files.createTempFile("twinlane-move", ".state");
    try {
      fetchLuggage(old, file);
      DataFile carriedState = DataFile.of(file);
      cluster.store(carriedState, to);
      for (Deployment.Code code :
          Stream.concat(Stream.of(bare.code()), old.baggage().formerCode().stream()).toList()) {
        cluster.copy(code, from, to);
      }
      return bare.with(draft -> draft.data.put(SavedState.DATA_SET, carriedState.hash()));
    } finally {
      Files.delete(file);
    }
  }

  private void fetchLuggage(Passage old, Path file) throws IOException {
    CarriedStatePiece first = piece(old, 0);
    if (!first.obstacle().isEmpty() && !old.crossing().hasLeft()) {
      throw new BadInputException(first.obstacle());
    }
    try (RandomAccessFile out = new RandomAccessFile(file.toFile(), "rw")) {
      for (int number = 0; (long) number * GetCarriedState.PIECE_BYTES < first.bytes(); number++) {
        CarriedStatePiece piece = number == 0 ? first : piece(old, number);
        if (piece.day() != first.day() || piece.bytes() != first.bytes()) {
          throw new IOException("the market opened, or the cluster was finalized, meanwhile");
        }
        out.seek((long) number * GetCarriedState.PIECE_BYTES);
        out.write(piece.content());
      }
    }
  }

  private CarriedStatePiece piece(Passage old, int number) throws IOException {
    return cluster.askWorker(
        deploymentOf(old),
        new GetCarriedState(strategy, old.crossing().leaveAt(), number),
        CarriedStatePiece.class);
  }

  private boolean hasArrived(Crossing crossing) throws IOException {
    try {
      return passage(to, crossing.successor()).crossing().arrived();
    } catch (BadInputException unknown) {
      return false;
    }
  }

  private void arrive(Deployment successor) throws IOException {
    Passage old = passage(from, strategy);
    if (old.baggage().signals().size() == LaneChange.Baggage.MOST_SOURCES) {
      carrySources(successor.strategy());
    }
    cluster.command(to, new LaneChange.Arrive(successor, strategy, old.baggage(), user), false);
  }

  private void carrySources(int successor) throws IOException {
    List<SignalEntry.Published> all =
        cluster
            .askLane(from, new LaneChangeMessage.GetSources(strategy), SignalMessage.Signals.class)
            .latest();
    for (int first = 0; first < all.size(); first += LaneChange.Baggage.MOST_SOURCES) {
      int end = Math.min(all.size(), first + LaneChange.Baggage.MOST_SOURCES);
      cluster.command(
          to, new LaneChange.CarriedSources(successor, all.subList(first, end), user), false);
    }
  }

  /** Waits until the successor needs neither its luggage nor the old replicas. */
  private void settle(Passage old) throws IOException {
    String name = old.description().deployment().name();
    // One may have been given just before the new lane knew the name.
    for (Entry.Halt halt : old.baggage().halts()) {
      // The log takes an ID once, even if it came before the strategy.
      if (repeat(halt.repeatedFor(name)) == HaltMessage.HaltStage.LIFTED
          && cluster.askLane(to, new HaltMessage.GetFreed(name), HaltMessage.Freed.class).position()
              == 0) {
        repeat(halt.as(halt.id() + 1, halt.reason()).repeatedFor(name));
      }
    }

    // A symbol may have changed while it was frozen. If that faults it, the next try does without.
    Map<Integer, Instrument> terms = new HashMap<>(cluster.symbols().instruments());
    Passage now = passage(to, old.crossing().successor());
    while (!now.saved() || now.description().pending() || hasLuggage(now.description())) {
      if (now.saved() && !now.description().pending()) {
        detach(now.description(), terms);
      }
      cluster.await("both replicas of " + name + " to run in lane " + to);
      now = passage(to, old.crossing().successor());
    }
  }

  /** Takes off the luggage, and uses up the terms. A pause or another run may come first. */
  private void detach(DeployMessage.Description now, Map<Integer, Instrument> terms)
      throws IOException {
    Deployment detached =
        now.deployment()
            .with(
                draft -> {
                  draft.data.remove(SavedState.DATA_SET);
                  draft.describeSymbols(symbol -> Optional.ofNullable(terms.get(symbol)));
                });
    try {
      cluster.command(
          to,
          new Entry.Change(Entry.Change.Action.REVISE, detached, now.changes() + 1, user),
          false);
      terms.clear();
    } catch (BadInputException refused) {
      if (passage(to, detached.strategy()).description().changes() == now.changes()) {
        throw refused;
      }
    }
  }

  private HaltMessage.HaltStage repeat(Entry.Halt halt) throws IOException {
    while (true) {
      HaltMessage.HaltStage stage =
          cluster.askLane(to, new HaltMessage.Latch(halt, true), HaltMessage.Latched.class).stage();
      if (stage != HaltMessage.HaltStage.LATCHED) {
        return stage;
      }
      cluster.await("the halt of " + halt.strategy() + " to be logged in lane " + to);
    }
  }

  /** Returns whether a strategy still names the state that it has brought along. */
  static boolean hasLuggage(DeployMessage.Description strategy) {
    return strategy.deployment().data().containsKey(SavedState.DATA_SET);
  }

  private void leaveFor(int lane) throws IOException {
    cluster.command(from, new LaneChange.Leave(strategy, lane, user), false);
  }

  private Passage passage(int lane, int number) throws IOException {
    return cluster.askLane(lane, new LaneChangeMessage.GetPassage(number), Passage.class);
  }

  private static Deployment deploymentOf(Passage passage) {
    return passage.description().deployment().withWorker(passage.worker());
  }
}
