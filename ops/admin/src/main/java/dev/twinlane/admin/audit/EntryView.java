package dev.twinlane.admin.audit;

import dev.twinlane.admin.client.SymbolLookup;
import dev.twinlane.api.Reason;
import dev.twinlane.io.Codec;
import dev.twinlane.io.MalformedException;
import dev.twinlane.output.Spelling;
import dev.twinlane.wire.BookNews;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Ticks;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Log entries as named values, fit for JSON, and those as a line of text. */
public final class EntryView {
  public static final String TICK = "tick";
  public static final String REPORT = "report";

  private final IntUnaryOperator seriesOf;
  private final int lane;
  private final SymbolLookup symbols;

  /** Where a strategy's series is unknown, an order's ID is given as its position and ordinal. */
  public EntryView(IntUnaryOperator seriesOf, int lane, SymbolLookup symbols) {
    this.seriesOf = seriesOf;
    this.lane = lane;
    this.symbols = symbols;
  }

  /** Returns the name of the type that has a tag, or empty if none has. */
  public static String type(int tag) {
    if (tag == Ticks.TAG || tag == Report.TAG) {
      return tag == Ticks.TAG ? TICK : REPORT;
    }
    return Entry.CODEC.knows(tag)
        ? Entry.CODEC
            .typeOf(tag)
            .getSimpleName()
            .replaceAll("\\B([A-Z])", "-$1")
            .toLowerCase(Locale.ROOT)
        : "";
  }

  /** Describes a record's body. Of a run of ticks it takes the one at {@code index}. */
  public Map<String, Object> of(
      long position, DirectBuffer buffer, int body, int length, int index) {
    int tag = Codec.tag(buffer, body);
    Map<String, Object> values = new LinkedHashMap<>();
    values.put("position", position);
    values.put("type", type(tag));
    if (tag == Ticks.TAG) {
      putTick(values, symbols.at(position), buffer, body, index);
    } else if (tag == Report.TAG) {
      putReport(values, symbols.at(position), buffer, body, length);
    } else {
      putComponents(values, Entry.CODEC.decode(buffer, body, length));
      nameSymbol(values, symbols.at(position));
    }
    return values;
  }

  Map<String, Object> of(long position, byte[] body) {
    return of(position, new UnsafeBuffer(body), 0, body.length, 0);
  }

  /** Writes an entry's values, less its place and type, as {@code name=value} pairs. */
  public static String details(Map<String, Object> entry) {
    Map<String, Object> rest = new LinkedHashMap<>(entry);
    rest.keySet().removeAll(List.of("lane", "position", "term", "type"));
    return pairs(rest);
  }

  static String components(Record record) {
    return pairs((Map<?, ?>) plain(record));
  }

  private static void putTick(
      Map<String, Object> values, SymbolLookup symbols, DirectBuffer buffer, int run, int index) {
    long first = buffer.getLong(Ticks.at(run, index));
    long second = buffer.getLong(Ticks.at(run, index) + Long.BYTES);
    MalformedException.check(Ticks.hasKnownKind(first), "a tick has an unknown kind");
    values.put("time", time(Ticks.baseTimeNs(buffer, run) + Ticks.timeOffsetNs(second)));
    values.put("kind", Spelling.of(BookNews.is(first) ? BookNews.of(first) : Ticks.kind(first)));
    values.put("symbol", symbols.apply(Ticks.symbol(first)));
    if (BookNews.is(first) && BookNews.of(first) == BookNews.STATUS) {
      values.put("status", Spelling.of(BookNews.status(first)));
    } else {
      values.put("size", Ticks.size(second));
      values.put("price", symbols.pricing(Ticks.symbol(first)).decimal(Ticks.price(first)));
    }
  }

  private void putReport(
      Map<String, Object> values, SymbolLookup symbols, DirectBuffer buffer, int body, int length) {
    Report report = new Report();
    report.readWithDetails(buffer, body, length);
    values.put("time", time(report.timeNs));
    values.put("event", Spelling.of(report.type));
    values.put("strategy", report.order.strategy);
    values.put("epoch", report.epoch);
    if (report.type != Report.Type.FENCED) {
      putOrder(values, symbols, report.order);
    }
    if (report.type.isTrade()) {
      values.put("fillQuantity", report.fillQuantity);
      values.put("fillPrice", symbols.pricing(report.order.symbol).decimal(report.fillPrice));
    }
    if (report.type != Report.Type.CANCELLED_UNSENT) {
      values.put("leavesQuantity", report.leavesQuantity);
      values.put("sequence", sequence(report.sequence));
    }
    BiConsumer<String, String> putIfAny =
        (key, text) -> values.compute(key, (same, none) -> text.isEmpty() ? null : text);
    putIfAny.accept("executionId", report.details.executionId());
    putIfAny.accept("refersTo", report.details.refersTo());
    putIfAny.accept("account", report.details.account());
    putIfAny.accept("reasonCode", report.reason == Reason.NONE ? "" : Spelling.of(report.reason));
    putIfAny.accept("reason", report.details.reason());
    List<Map<String, Object>> legs = new ArrayList<>();
    for (int leg = 0; leg < report.legs(length); leg++) {
      report.order.read(buffer, body + Report.legAt(leg));
      legs.add(new LinkedHashMap<>());
      putOrder(legs.get(leg), symbols, report.order);
      values.put("linked", legs);
    }
  }

  private void putOrder(Map<String, Object> values, SymbolLookup symbols, Order order) {
    values.put("orderId", id(order.strategy, order.id));
    values.put("kind", Spelling.of(order.kind));
    if (order.rootId != order.id) {
      values.put("rootOrderId", id(order.strategy, order.rootId));
    }
    values.put("side", Spelling.of(order.side));
    values.put("quantity", order.quantity);
    values.put("symbol", symbols.apply(order.symbol));
    values.put("price", symbols.pricing(order.symbol).decimal(order.price));
  }

  private String id(int strategy, long id) {
    int series = seriesOf.applyAsInt(strategy);
    return series == OrderIds.UNKNOWN_SERIES
        ? OrderIds.position(id) + "." + OrderIds.ordinal(id)
        : OrderIds.text(series, lane, strategy, id);
  }

  /** Goes by the record's components, so that a new kind of entry needs nothing here. */
  private static void putComponents(Map<String, Object> values, Object record) {
    for (RecordComponent component : record.getClass().getRecordComponents()) {
      try {
        Object value = component.getAccessor().invoke(record);
        if (component.getName().equals("timeNs")) {
          values.put("time", time((Long) value));
        } else if (component.getName().endsWith("Sequence")) {
          values.put(component.getName(), sequence((Long) value));
        } else {
          String name = component.getName();
          values.put(values.containsKey(name) ? name + "Named" : name, plain(value));
        }
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  /** An entry holds a symbol as its number, and a price as it is stored, where 0 means none. */
  private static void nameSymbol(Map<String, Object> values, SymbolLookup symbols) {
    if (values.get("symbol") instanceof Integer symbol) {
      values.put("symbol", symbols.apply(symbol));
      values.computeIfPresent(
          "price",
          (key, price) -> price.equals(0L) ? null : symbols.pricing(symbol).decimal((Long) price));
    }
  }

  private static Object plain(Object value) {
    if (value instanceof Record) {
      Map<String, Object> values = new LinkedHashMap<>();
      putComponents(values, value);
      return values;
    } else if (value instanceof List<?> list) {
      return list.stream().map(EntryView::plain).toList();
    } else if (value instanceof Optional<?> optional) {
      return plain(optional.stream().toList());
    } else if (value instanceof int[] numbers) {
      return Arrays.stream(numbers).boxed().toList();
    }
    return value instanceof Enum<?> constant ? Spelling.of(constant) : value;
  }

  private static String sequence(long sequence) {
    return Sequences.day(sequence) + ":" + Sequences.number(sequence);
  }

  private static String time(long timeNs) {
    return Objects.requireNonNullElse(Spelling.time(timeNs), "");
  }

  private static String pairs(Map<?, ?> values) {
    return values.entrySet().stream()
        .map(pair -> pair.getKey() + "=" + text(pair.getValue()))
        .collect(Collectors.joining(" "));
  }

  private static String text(Object value) {
    if (value instanceof Map<?, ?> map) {
      return "{" + pairs(map) + "}";
    } else if (value instanceof List<?> list) {
      return list.stream().map(item -> text(item)).collect(Collectors.joining(",", "[", "]"));
    }
    String text = value instanceof BigDecimal exact ? exact.toPlainString() : String.valueOf(value);
    boolean bare = !text.isEmpty() && text.chars().noneMatch(c -> " \"=,{}[]".indexOf(c) >= 0);
    return bare ? text : '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
