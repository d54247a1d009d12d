package dev.twinlane.wire;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Since;
import dev.twinlane.io.Site;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * All that fixes a strategy's behaviour and placement.
 *
 * @param strategy its number, unique in the cluster, from 0
 * @param worker the worker that hosts it at each site until it is moved, from 1
 * @param jarHash the SHA-256 of its jar, in hex
 * @param symbols all that it has ever subscribed to. A change only adds to the end, so each symbol
 *     keeps its index
 * @param stateBytes the most memory that it may declare
 * @param dropped those of its symbols whose ticks it no longer gets
 * @param data the SHA-256 of each of its data sets, by name
 * @param carried its start-of-day positions
 * @param retired whether it has ended for good, leaving only its books, which can still be
 *     corrected
 * @param instruments what each of its symbols is, or none if only their numbers are known
 * @param series what its {@link OrderIds} start with, or 0 for the cluster's ID
 * @param maxPositionValue the most that its position in one symbol may be worth, in whole units of
 *     currency, or 0 for no limit
 */
public record Deployment(
    int strategy,
    String name,
    int lane,
    Site home,
    int worker,
    String jarHash,
    String className,
    Map<String, String> parameters,
    int[] symbols,
    long stateBytes,
    Limits limits,
    int[] dropped,
    Map<String, String> data,
    List<Carried> carried,
    boolean retired,
    @Since(2) Instruments instruments,
    @Since(3) int series,
    @Since(4) long maxPositionValue) {

  private static final Codec<Deployment> CODEC = Codec.of(Deployment.class);
  private static final long LIGHT_STATE_BYTES = 8 << 20;
  private static final int LIGHT_SYMBOLS = 16;

  public Deployment {
    if (!instruments.isEmpty() && instruments.size() != symbols.length) {
      throw new BadInputException(name + " must describe all its symbols or none");
    }
    int[] named =
        IntStream.concat(Arrays.stream(dropped), carried.stream().mapToInt(Carried::symbol))
            .toArray();
    if (named.length > 0
        && !Arrays.stream(symbols)
            .boxed()
            .collect(Collectors.toSet())
            .containsAll(Arrays.stream(named).boxed().toList())) {
      throw new BadInputException(name + " drops or holds a symbol that it never subscribed to");
    }
    if (carried.stream().map(Carried::symbol).distinct().count() < carried.size()) {
      throw new BadInputException(name + " has two start-of-day positions in one symbol");
    }
  }

  /** Makes one with no data sets and no start-of-day positions. */
  public Deployment(
      int strategy,
      String name,
      int lane,
      Site home,
      int worker,
      String jarHash,
      String className,
      Map<String, String> parameters,
      int[] symbols,
      long stateBytes,
      Limits limits) {
    this(
        strategy,
        name,
        lane,
        home,
        worker,
        jarHash,
        className,
        parameters,
        symbols,
        stateBytes,
        limits,
        new int[0],
        Map.of(),
        List.of(),
        false,
        Instruments.NONE,
        0,
        0);
  }

  /** Throws {@link BadInputException} unless a new strategy may have this name. */
  public static void checkName(String name) {
    if (!name.matches("[\\w.-]{1,64}")) {
      throw new BadInputException("a strategy's name has 1 to 64 letters, digits, '.', '_' or '-'");
    }
  }

  public static Deployment fromBytes(byte[] bytes) {
    return CODEC.fromBytes(bytes);
  }

  /** These bytes are hashed. A new component leaves them as they are while it is zero. */
  public byte[] toBytes() {
    return CODEC.toBytes(this);
  }

  /** Compares by content, which {@code equals} does not do for arrays. */
  public boolean isSameAs(Deployment other) {
    return Arrays.equals(symbols, other.symbols) && Arrays.equals(toBytes(), other.toBytes());
  }

  /** Returns whether its jar, or one of its data sets, has this hash. */
  public boolean names(String hash) {
    return jarHash.equals(hash) || data.containsValue(hash);
  }

  /** Returns the hashes of the jar and data sets that it needs in order to run. */
  public Stream<String> files() {
    return retired ? Stream.empty() : code().files();
  }

  /** Returns it with the symbols that a later deployment has added, as dropped ones. */
  public Deployment withIndexesOf(Deployment later) {
    int[] added = Arrays.stream(later.symbols).skip(symbols.length).toArray();
    return with(
        draft -> {
          Arrays.stream(added).forEach(draft::subscribe);
          Arrays.stream(added).forEach(draft::unsubscribe);
        });
  }

  public boolean hasSameCode(Deployment other) {
    return code().runsIn(other);
  }

  /** Throws {@link BadInputException} unless a running strategy can go from there to this. */
  public void checkFollows(Deployment before) {
    String problem = "";
    if (before.retired && !isSameAs(before.with(this::copyBooksTo))) {
      problem = "it is retired";
    } else if (strategy != before.strategy
        || !name.equals(before.name)
        || lane != before.lane
        || home != before.home
        || series != before.series) {
      problem = "its number, name, lane, home and order IDs are fixed";
    } else if (limits.openOrders < before.limits.openOrders
        || limits.outboxIntents < before.limits.outboxIntents) {
      problem = "its room for " + before.limits.openOrders + " open orders can only grow";
    } else if (symbols.length < before.symbols.length
        || !Arrays.equals(Arrays.copyOf(symbols, before.symbols.length), before.symbols)) {
      problem = "its symbols must keep their order";
    }
    if (!problem.isEmpty()) {
      throw new BadInputException(before.name + " cannot change so: " + problem);
    }
    if (!instruments.plain() || !before.instruments.plain()) {
      List<Instrument> was = before.described();
      List<Instrument> is = described();
      IntStream.range(0, was.size()).forEach(i -> is.get(i).checkFollows(was.get(i)));
    }
  }

  private void copyBooksTo(Draft draft) {
    Map<Integer, Instrument> known = instrumentsBySymbol();
    draft.carry(carried);
    draft.describeSymbols(symbol -> Optional.ofNullable(known.get(symbol)));
  }

  /**
   * Returns an instrument for each of its symbols, in order, even if only the numbers are known.
   */
  public List<Instrument> described() {
    return instruments.isEmpty()
        ? Arrays.stream(symbols).distinct().mapToObj(Instrument::numbered).toList()
        : instruments.unpack();
  }

  /** Returns what it knows of its symbols, by their numbers. */
  public Map<Integer, Instrument> instrumentsBySymbol() {
    List<Instrument> known = instruments.unpack();
    Map<Integer, Instrument> bySymbol = new HashMap<>();
    IntStream.range(0, known.size()).forEach(i -> bySymbol.put(symbols[i], known.get(i)));
    return bySymbol;
  }

  /** Returns the symbols whose ticks it gets. */
  public int[] subscribed() {
    if (!retired && dropped.length == 0) {
      return symbols.clone();
    }
    Set<Integer> gone = Arrays.stream(dropped).boxed().collect(Collectors.toSet());
    return Arrays.stream(symbols).filter(symbol -> !retired && !gone.contains(symbol)).toArray();
  }

  /** Returns a copy with some parts changed. */
  public Deployment with(Consumer<Draft> edit) {
    Draft draft = new Draft(this);
    edit.accept(draft);
    return draft.finish();
  }

  /** Gives a new deployment that sets no limit on a position's value the usual one. */
  public Deployment withUsualPositionLimit() {
    return maxPositionValue != 0
        ? this
        : with(draft -> draft.maxPositionValue = limits.guards.usualPositionValue());
  }

  /**
   * Gives a new deployment the usual room for orders. That takes about 4 MB, which thousands of
   * light strategies could not afford, so one with little state and few symbols keeps what it has.
   */
  public Deployment withUsualRoom() {
    return stateBytes < LIGHT_STATE_BYTES && symbols.length < LIGHT_SYMBOLS
        ? this
        : with(draft -> draft.limits = limits.withRoomFor(Limits.USUAL_OPEN_ORDERS));
  }

  public Deployment withWorker(int other) {
    return with(draft -> draft.worker = other);
  }

  public Deployment withLane(int other) {
    return with(draft -> draft.lane = other);
  }

  public Deployment withNumber(int other) {
    return with(draft -> draft.strategy = other);
  }

  public Deployment withSeries(int other) {
    return with(draft -> draft.series = other);
  }

  /** Returns enough of its jar's hash for a person to tell versions apart. */
  public String version() {
    return jarHash.substring(0, Math.min(8, jarHash.length()));
  }

  public Code code() {
    return new Code(jarHash, className, parameters, data);
  }

  /** A strategy's code, with the parameters and data sets that it was given. */
  public record Code(
      String jarHash, String className, Map<String, String> parameters, Map<String, String> data) {
    public Stream<String> files() {
      return Stream.concat(Stream.of(jarHash), data.values().stream());
    }

    public boolean runsIn(Deployment deployment) {
      return jarHash.equals(deployment.jarHash) && className.equals(deployment.className);
    }
  }

  /** A position that was held when the day began, and the price that its profit counts from. */
  public record Carried(int symbol, long quantity, long price) {
    public Carried {
      if (quantity < -Ticks.MAX_SIZE
          || quantity > Ticks.MAX_SIZE
          || price < 0
          || price > Ticks.MAX_PRICE
          || Math.multiplyHigh(Math.abs(quantity), 4 * price) != 0) {
        throw new BadInputException("a start-of-day position's quantity or price is out of range");
      }
    }
  }

  /**
   * Risk limits. An intent that would pass one is denied and never saved.
   *
   * @param maxAgeNs how old an ordinary intent may be when it is sent
   * @param outboxIntents how many intents may await their outcome
   * @param steps the budget of one callback. Other strategies may have to wait while it is spent
   */
  public record Limits(
      long maxAgeNs,
      long maxOrderQuantity,
      long maxPosition,
      int openOrders,
      int outboxIntents,
      long steps,
      Guards guards) {
    public static final long USUAL_STEPS = 250_000;
    public static final int USUAL_OPEN_ORDERS = 16_384;
    public static final int MOST_OPEN_ORDERS = 65_536;

    public static final Limits DEFAULTS =
        new Limits(500_000_000, 1_000_000, 100_000_000, 1024, 1024);

    public Limits(
        long maxAgeNs, long maxOrderQuantity, long maxPosition, int openOrders, int outboxIntents) {
      this(
          maxAgeNs,
          maxOrderQuantity,
          maxPosition,
          openOrders,
          outboxIntents,
          USUAL_STEPS,
          Guards.DEFAULTS);
    }

    /** The outbox grows with the open orders, so that half of them can be changed at once. */
    public Limits withRoomFor(int orders) {
      int intents = orders == openOrders ? outboxIntents : Math.max(outboxIntents, orders / 2);
      return new Limits(maxAgeNs, maxOrderQuantity, maxPosition, orders, intents, steps, guards);
    }

    public Limits with(Guards other) {
      return new Limits(
          maxAgeNs, maxOrderQuantity, maxPosition, openOrders, outboxIntents, steps, other);
    }
  }
}
