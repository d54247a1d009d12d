package dev.twinlane.gateway;

import dev.twinlane.gateway.FillFiles.Chunk;
import dev.twinlane.gateway.log.Proposer;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.fill.BookedFill;
import dev.twinlane.gateway.state.fill.FillSearch;
import dev.twinlane.gateway.state.fill.FillSearch.Place;
import dev.twinlane.io.Background;
import dev.twinlane.io.Environment;
import dev.twinlane.io.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Keeps on this site's archive disk the fills that the state has forgotten, since a venue may bust
 * or repeat one hours later, and searches them for the state. Until they are durable only the log
 * has them, so a summary waits for that. A second one keeps the IDs of forgotten orders, for late
 * fills.
 */
final class OldFills {
  private static final int CHUNK_FILLS = 512;

  /** So many wait for a disk that hangs or is full. Later ones are left to the other site. */
  private static final int MOST_UNWRITTEN = 100_000;

  private static final long RETRY_NS = 1_000_000_000L;

  private final Environment environment;
  private final Proposer proposer;
  private final FillFiles.Kind kind;
  private final FillFiles files;
  private final Background background;

  /** Oldest first. Only those behind the first {@link #sealed} may grow. */
  private final List<Chunk> unwritten = new ArrayList<>();

  private int sealed;
  private long nextNumber;

  // How many fills this life has taken, has been asked to make durable, and has made so.
  private long taken;
  private long due;
  private long durable;

  private final Set<Step> searched = new HashSet<>();

  private List<FillSearch> lastWanted = List.of();
  private boolean busy;
  private boolean failing;
  private long retryAtNs;

  private record Step(FillSearch.Sought sought, Place from, boolean begun) {}

  private record Outcome(boolean written, List<Input> answers, String failure) {}

  OldFills(Environment environment, Proposer proposer, FillFiles.Kind kind) {
    this.kind = kind;
    this.environment = environment;
    this.proposer = proposer;
    files = new FillFiles(environment.archive(), kind);
    background = environment.bulkBackground("old-fills");
  }

  void add(BookedFill fill, Optional<Place> place) {
    if (!kind.has(fill.id()) || taken - durable >= MOST_UNWRITTEN) {
      return;
    }
    long number = place.map(Place::number).orElse(-1L);
    if (unwritten.size() == sealed || last().size() == CHUNK_FILLS || number != nextNumber) {
      unwritten.add(new Chunk(new ArrayList<>(), place));
    }
    last().add(fill);
    nextNumber = place.isPresent() ? number + 1 : number;
    taken++;
  }

  private List<BookedFill> last() {
    return unwritten.get(unwritten.size() - 1).fills();
  }

  /** Has all that it has taken so far written, and returns a test of whether that is done. */
  BooleanSupplier flush() {
    long upTo = taken;
    due = upTo;
    return () -> durable >= upTo;
  }

  /** Writes what has gathered, and takes each search one step further. */
  void poll(GatewayState state, long nowNs) {
    if (busy || (failing && nowNs < retryAtNs)) {
      return;
    }
    List<FillSearch> searches = unsearched(proposer.joined() ? state.fillSearches() : List.of());

    if (searches.isEmpty() && due <= durable && taken - durable < CHUNK_FILLS) {
      return;
    }
    List<Chunk> chunks = List.copyOf(unwritten);
    long upTo = taken;
    sealed = chunks.size();
    busy = true;
    background.submit(
        () -> writeAndSearch(chunks, new FillSieve(searches)), done -> onDone(done, upTo));
  }

  @SuppressWarnings(
      "ReferenceEquality") // Each round asks, and the list is replaced when it changes.
  private List<FillSearch> unsearched(List<FillSearch> wanted) {
    if (wanted == lastWanted) {
      return List.of();
    }
    lastWanted = wanted;
    Set<Step> before = Set.copyOf(searched);
    searched.clear();
    List<FillSearch> unsearched = new ArrayList<>();
    for (FillSearch search : wanted) {
      Step step = new Step(search.sought(), search.searched(), search.begun());
      searched.add(step);
      if (kind.has(step.sought.id()) && (!search.begun() || !before.contains(step))) {
        unsearched.add(search);
      }
    }
    return unsearched;
  }

  private void onDone(Outcome outcome, long upTo) {
    busy = false;
    if (outcome.written) {
      unwritten.subList(0, sealed).clear();
      sealed = 0;
      durable = upTo;
    }
    if (!failing && !outcome.failure.isEmpty()) {
      environment.alarm(
          (kind == FillFiles.Kind.FILLS
                  ? "this site cannot keep old fills for the venue's busts: "
                  : "this site cannot keep old orders for the venue's late fills: ")
              + outcome.failure);
    }
    failing = !outcome.failure.isEmpty();
    if (failing) {
      retryAtNs = environment.nowNs() + RETRY_NS;
      unsearched(List.of());
    }
    if (proposer.joined()) {
      outcome.answers.forEach(proposer::propose);
    }
  }

  private Outcome writeAndSearch(List<Chunk> chunks, FillSieve sieve) {
    String failure = "";
    try {
      if (!chunks.isEmpty()) {
        files.write(chunks);
      }
    } catch (IOException e) {
      failure = e.toString();
    }
    boolean written = failure.isEmpty();
    chunks.forEach(sieve::sift);
    try {
      for (String name : sieve.hasEnough() ? List.<String>of() : files.newestFirst()) {
        files.read(name, sieve::sift);
        if (sieve.hasEnough()) {
          break;
        }
      }
    } catch (IOException | MalformedException e) {
      failure = e.toString();
    }
    return new Outcome(written, sieve.answers(), failure);
  }
}
