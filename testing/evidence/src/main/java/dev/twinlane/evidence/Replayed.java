package dev.twinlane.evidence;

import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** What the committed log holds, read back from the files of the fresh replay. */
public final class Replayed {
  /** One row of {@code lanes.csv}. */
  record Lane(long endPosition, long ticks, long deliveries, long logBytes) {}

  /**
   * One row of {@code strategies.csv}, with the strategy's grants.
   *
   * @param index its place among the strategies, from 0
   * @param finalPosition the last tick or report that it had to see
   */
  public record Deployed(
      int index,
      String name,
      int lane,
      int worker,
      long stateBytes,
      long finalPosition,
      String fault,
      String contradiction,
      Map<Long, Emitters.Worker> grants,
      Map<Long, String> grantReasons) {
    public String workerAt(Site site) {
      return Names.worker(site, worker);
    }

    /** Returns the worker that sends under an epoch, which a move changes. */
    Emitters.Worker sender(long epoch, Site site) {
      Emitters.Worker granted = grants.get(epoch);
      return new Emitters.Worker(site, granted == null ? worker : granted.number());
    }

    /** Returns its name without the apostrophe that guards a cell. */
    String plainName() {
      return name.startsWith("'") ? name.substring(1) : name;
    }

    /** Returns its name up to the last dash, which the lab's like strategies share. */
    String group() {
      String plain = plainName();
      int dash = plain.lastIndexOf('-');
      return dash > 0 ? plain.substring(0, dash) : plain;
    }
  }

  /** One row of {@code intents.csv}, small enough to hold millions. */
  public record Intent(
      int index,
      int line,
      Deployed strategy,
      long position,
      String kind,
      long terms,
      long quantity,
      long price,
      String cause,
      long causeTimeNs,
      long maxAgeNs,
      String outcome) {
    boolean tickCaused() {
      return cause.equals("tick");
    }

    public String place() {
      return Table.INTENTS.file + " line " + line;
    }
  }

  private static final List<String> ORDER_ID = List.of("order_id");
  private static final List<String> TERMS =
      List.of("strategy,order_id,position,ordinal,kind,symbol,side,cause,cause_time_ns".split(","));

  public final List<Lane> lanes = new ArrayList<>();
  long ticksHeld;
  long ticksSkipped;
  public final List<Deployed> strategies = new ArrayList<>();
  public final List<Intent> intents = new ArrayList<>();
  public final TradingDays days;
  public final LoggedHalts halts;
  private final Map<String, Deployed> byName = new HashMap<>();
  private final Long2ObjectHashMap<Intent> byKey = new Long2ObjectHashMap<>();

  Replayed(Path directory) throws IOException {
    Row.readSome(directory, Table.LANES, this::addLane);
    days = new TradingDays(directory);
    halts = new LoggedHalts(directory);
    Row.readSome(directory, Table.STRATEGIES, this::addStrategy);
    if (Files.exists(directory.resolve(Table.RATIONS.file))) {
      Row.read(directory, Table.RATIONS, this::addRation);
    }
    Row.readSome(directory, Table.GRANTS, this::addGrant);
    if (Files.exists(directory.resolve(Table.GRANT_REASONS.file))) {
      Row.read(
          directory,
          Table.GRANT_REASONS,
          row -> strategy(row).grantReasons.put(row.number("epoch"), row.text("reason")));
    }
    long[] lastIds = new long[strategies.size()];
    Row.readSome(directory, Table.INTENTS, row -> addIntent(row, lastIds));
  }

  /** Returns what stands for a row's order ID. */
  static long key(Row row) {
    return row.digest(ORDER_ID);
  }

  /**
   * Returns what stands for all that an intent and its order must share, but quantity and price.
   */
  public static long terms(Row row) {
    row.choice("kind", Words.KINDS);
    return row.digest(TERMS);
  }

  /** Returns a row's place in its strategy's log order. */
  static long id(Row row) {
    long position = row.number("position");
    long ordinal = row.number("ordinal");
    if (position < 1 || ordinal < 0 || ordinal >= OrderIds.MAX_ORDINALS) {
      throw row.malformed("its position or ordinal is out of range");
    }
    return OrderIds.of(position, (int) ordinal);
  }

  public Deployed strategy(Row row) {
    Deployed strategy = byName.get(row.text("strategy"));
    if (strategy == null) {
      throw row.malformed("the log deploys no strategy \"" + row.text("strategy") + "\"");
    }
    return strategy;
  }

  @Nullable Intent intent(long key) {
    return byKey.get(key);
  }

  public long endPosition(Deployed strategy) {
    return lanes.get(strategy.lane).endPosition;
  }

  private void addLane(Row row) {
    if (!row.text("problem").isEmpty()) {
      throw row.malformed("the log could not be replayed " + row.text("problem"));
    }
    if (row.number("lane") != lanes.size()) {
      throw row.malformed("expected lane " + lanes.size());
    }
    lanes.add(
        new Lane(
            row.number("end_position"),
            row.number("ticks"),
            row.number("deliveries"),
            row.number("log_bytes")));
  }

  private void addStrategy(Row row) {
    long lane = row.number("lane");
    long worker = row.number("worker");
    if (lane < 0 || lane >= lanes.size() || worker < 1 || worker > Integer.MAX_VALUE) {
      throw row.malformed("there is no such lane or worker");
    }
    Deployed strategy =
        new Deployed(
            strategies.size(),
            row.text("strategy"),
            (int) lane,
            (int) worker,
            row.number("state_bytes"),
            row.number("final_position"),
            row.text("fault"),
            row.text("contradiction"),
            new HashMap<>(),
            new HashMap<>());
    if (byName.put(strategy.name, strategy) != null) {
      throw row.malformed("two strategies are named \"" + strategy.name + "\"");
    }
    strategies.add(strategy);
  }

  private void addRation(Row row) {
    ticksHeld += row.number("ticks_held");
    ticksSkipped += row.number("ticks_skipped");
  }

  private void addGrant(Row row) {
    long worker = row.number("worker");
    if (worker < 1 || worker > Integer.MAX_VALUE) {
      throw row.malformed("there is no such worker");
    }
    strategy(row)
        .grants
        .put(row.number("epoch"), new Emitters.Worker(row.site("site"), (int) worker));
  }

  private void addIntent(Row row, long[] lastIds) {
    Intent intent =
        new Intent(
            intents.size(),
            (int) row.line(),
            strategy(row),
            row.number("position"),
            row.choice("kind", Words.KINDS),
            terms(row),
            row.number("quantity"),
            row.number("price"),
            row.choice("cause", Words.CAUSES),
            row.number("cause_time_ns"),
            row.text("max_age_ns").isEmpty() ? Order.NEVER_EXPIRES : row.number("max_age_ns"),
            row.choice("outcome", Words.OUTCOMES));
    long id = id(row);
    if (id <= lastIds[intent.strategy.index] || byKey.put(key(row), intent) != null) {
      throw row.malformed("it repeats an intent, or is out of log order");
    }
    lastIds[intent.strategy.index] = id;
    intents.add(intent);
  }
}
