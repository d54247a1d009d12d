package dev.twinlane.admin.audit;

import dev.twinlane.admin.audit.IntentFacts.Logged;
import dev.twinlane.admin.client.SymbolLookup;
import dev.twinlane.api.Reason;
import dev.twinlane.node.lane.state.HaltState;
import dev.twinlane.output.Spelling;
import dev.twinlane.trail.DayIndex;
import dev.twinlane.trail.SettingOrigins;
import dev.twinlane.trail.StrategyHistory;
import dev.twinlane.trail.Trail;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.ManualEntry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.SignalEntry;
import dev.twinlane.wire.Ticks;
import dev.twinlane.wire.VenueSymbols;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Makes an {@link Explanation} of a {@link IntentFacts}. */
final class Explainer {
  private final OrderIds.Parts id;
  private final long position;
  private final IntentFacts known;
  private final StrategyHistory history;
  private final SymbolLookup symbols;
  private final EntryView view;
  private final List<Logged> reports;
  private final @Nullable Deployment version;

  Explainer(OrderIds.Parts id, IntentFacts known, SymbolLookup configured) {
    this.id = id;
    this.known = known;

    position = OrderIds.position(id.id());
    history = known.history;
    version = known.settings.deployment();
    LoggedSymbols logged = new LoggedSymbols(configured);
    if (version != null) {
      logged.addAll(version);
    }
    symbols = logged;
    view = new EntryView(strategy -> id.series(), id.lane(), symbols);
    reports = known.reports();
  }

  Explanation explain() throws UnknownOrderException {
    Report own =
        reports.stream()
            .map(Logged::report)
            .filter(report -> report.order.id == id.id())
            .findFirst()
            .orElse(null);
    if (own == null) {
      refuseUnlessPossible();
    }
    // An outcome may lie in a gap. A later fill or cancellation still shows that it was accepted.
    Report outcome = own != null && own.type.isOutcome() ? own : null;
    Trail.Kept cause = known.cause;
    ManualEntry.Request request = own == null ? null : history.requestOf(own.order);
    return new Explanation(
        id.text(),
        name(),
        id.lane(),
        position,
        OrderIds.ordinal(id.id()),
        own == null ? null : known.dayIndex.dayOf(own.order),
        own == null
            ? Explanation.UNKNOWN
            : Spelling.of(outcome == null ? Report.Type.ACCEPTED : outcome.type),
        outcome == null ? null : Spelling.time(outcome.timeNs),
        outcome == null ? null : outcome.timeNs - outcome.order.causeTimeNs,
        own == null ? null : terms(own.order),
        new Explanation.Cause(
            own == null ? null : Spelling.of(own.order.cause),
            own == null ? null : Spelling.time(own.order.causeTimeNs),
            cause == null ? null : view.of(position, cause.body()),
            request == null ? null : request.operator(),
            request == null || request.reason().isEmpty() ? null : request.reason()),
        outcome == null ? null : emitter(outcome.epoch),
        version == null ? null : code(version),
        settings(SettingOrigins.PARAMETER, Deployment::parameters),
        settings(SettingOrigins.DATA, Deployment::data),
        settings("", deployment -> Map.of(SettingOrigins.LIMITS, limits(deployment))).stream()
            .findAny()
            .orElse(null),
        reports.isEmpty() ? null : life(),
        notes(own));
  }

  private static String limits(Deployment deployment) {
    long value = deployment.maxPositionValue();
    return EntryView.components(deployment.limits())
        + (value == 0 ? "" : " maxPositionValue=" + value);
  }

  /** The log holds no intent until its outcome, so without one this is all that can be told. */
  private void refuseUnlessPossible() throws UnknownOrderException {
    String why = "";
    List<Trail.Span> gaps = known.gaps();
    if (position > known.end()) {
      why = "it names position " + position + ", but " + ending();
    } else if (version == null && gaps.stream().noneMatch(gap -> gap.first() < position)) {
      why = "lane " + id.lane() + " had no strategy " + id.strategy() + " at position " + position;
    } else if (known.cause != null && !couldCause(known.cause.body())) {
      why = "the entry at position " + position + " is not one that " + name() + " reacts to";
    } else if (known.overtaken
        && !hasSeveralVenues()
        && gaps.stream().noneMatch(gap -> gap.last() >= position)) {
      why = "it has no outcome, though the exchange has taken later intents of " + name();
    }
    if (!why.isEmpty()) {
      List<String> parts = Stream.concat(Stream.of(why), known.silentSites.stream()).toList();
      throw new UnknownOrderException(id.text(), String.join("; ", parts), position > known.end());
    }
  }

  /** Intents keep their order only at each venue, so a later outcome elsewhere proves nothing. */
  private boolean hasSeveralVenues() {
    return version != null && Integer.bitCount(VenueSymbols.venuesOf(version.symbols())) > 1;
  }

  private boolean couldCause(byte[] body) {
    UnsafeBuffer buffer = new UnsafeBuffer(body);
    if (body[0] == Report.TAG) {
      return Report.strategy(buffer, 0) == id.strategy();
    } else if (body[0] == Ticks.TAG) {
      int symbol = Ticks.symbol(buffer.getLong(Ticks.at(0, 0)));
      return version == null || Arrays.stream(version.symbols()).anyMatch(s -> s == symbol);
    }
    Entry entry = Entry.CODEC.fromBytes(body);
    if (entry instanceof SignalEntry) {
      return entry instanceof SignalEntry.Signal signal && signal.strategy() == id.strategy();
    }
    return !(entry instanceof Entry.Lease
        || entry instanceof Entry.LeaseLimit
        || entry instanceof Entry.Checkpoint
        || entry instanceof Entry.Hashes);
  }

  private String name() {
    return history.name(id.strategy());
  }

  private String ending() {
    String time = known.endTimeNs == 0 ? "" : " (" + Spelling.time(known.endTimeNs) + ")";
    return "the record ends at position " + known.end() + time;
  }

  private Explanation.Terms terms(Order order) {
    return new Explanation.Terms(
        Spelling.of(order.kind),
        Spelling.of(order.side),
        order.quantity,
        symbols.apply(order.symbol),
        symbols.venue(order.symbol),
        price(order, order.price),
        order.price == 0,
        order.immediate,
        order.fillOrKill,
        order.shortSale,
        order.postOnly,
        Spelling.of(order.auction),
        order.profile,
        order.selfTradeGroup,
        order.tag,
        order.maxAgeNs == Order.NEVER_EXPIRES ? null : order.maxAgeNs);
  }

  private Explanation.Emitter emitter(long epoch) {
    StrategyHistory.Grant grant = history.grant(epoch);
    return grant == null
        ? new Explanation.Emitter(epoch, null, null)
        : new Explanation.Emitter(epoch, grant.site().label(), Spelling.time(grant.timeNs()));
  }

  private Explanation.Code code(Deployment deployment) {
    return new Explanation.Code(
        deployment.className(), deployment.jarHash(), origin(SettingOrigins.CODE));
  }

  private List<Explanation.Setting> settings(
      String prefix, Function<Deployment, Map<String, String>> part) {
    List<Explanation.Setting> settings = new ArrayList<>();
    if (version != null) {
      part.apply(version)
          .forEach(
              (name, value) ->
                  settings.add(new Explanation.Setting(name, value, origin(prefix + name))));
    }
    return settings;
  }

  private Explanation.Origin origin(String setting) {
    Trail.Since since = known.settings.since(setting);
    return new Explanation.Origin(
        since.number(), since.operator(), since.position(), Spelling.time(since.timeNs()));
  }

  private Explanation.Life life() {
    long root = reports.get(0).report().order.rootId;
    String state = Explanation.UNKNOWN;
    long filled = 0;
    long leaves = 0;
    BigDecimal worth = BigDecimal.ZERO;
    for (Logged logged : reports) {
      Report report = logged.report();
      if (report.type.isTrade()) {
        long shares = report.order.side.sign() * report.bought();
        filled += shares;
        worth = worth.add(price(report.order, report.fillPrice).multiply(new BigDecimal(shares)));
      }
      if (report.type == Report.Type.BUSTED
          || report.reason == Reason.CORRECTION
          || (report.reason == Reason.AFTER_END && filled < report.order.quantity)) {
        continue;
      }
      boolean failed = report.type.isOutcome() && report.type != Report.Type.ACCEPTED;
      if (!failed) {
        leaves = report.leavesQuantity;
        state = leaves > 0 ? "open" : end(report.type);
      } else if (report.order.id == root) {
        state = Spelling.of(report.type);
      }
    }
    return new Explanation.Life(
        text(root),
        state,
        filled,
        filled == 0 ? null : worth.divide(new BigDecimal(filled), RoundingMode.HALF_EVEN),
        leaves,
        reports.stream().map(this::event).toList());
  }

  private static String end(Report.Type last) {
    return switch (last) {
      case FILL -> "filled";
      case CANCELLED -> "cancelled-by-exchange";
      default -> "cancelled";
    };
  }

  private Explanation.Event event(Logged logged) {
    Report report = logged.report();
    boolean fill = report.type.isTrade();
    boolean restated = report.type == Report.Type.RESTATED;
    String words = report.details.reason();
    return new Explanation.Event(
        logged.position(),
        Spelling.time(report.type.isOutcome() ? report.timeNs : VenueTime.ofEventNs(report)),
        report.type == Report.Type.CANCELLED ? end(report.type) : Spelling.of(report.type),
        text(report.order.id),
        Spelling.of(report.order.kind),
        fill ? report.fillQuantity : restated ? report.leavesQuantity : report.order.quantity,
        price(
            report.order,
            fill || (restated && report.fillPrice != 0) ? report.fillPrice : report.order.price),
        report.type == Report.Type.CANCELLED_UNSENT ? null : report.leavesQuantity,
        report.epoch,
        emitter(report.epoch).site(),
        report.details.executionId(),
        words.isEmpty() && report.reason != Reason.NONE ? Spelling.of(report.reason) : words,
        report.details.account(),
        report.details.sent(),
        report.details.received());
  }

  private List<String> notes(@Nullable Report own) {
    List<String> notes = new ArrayList<>();
    if (own == null) {
      notes.add(
          "No outcome is logged, and "
              + ending()
              + ". If the strategy made this intent, it is in its outbox or on its way.");
    } else if (own.type == Report.Type.CANCELLED_UNSENT) {
      notes.add(whyUnsent(own));
    }
    long settled = reports.isEmpty() ? known.end() : reports.get(reports.size() - 1).position();
    DayIndex.Restraint halt = haltBetween(position, settled);
    if (halt != null) {
      notes.add(
          "A halt stood during its life. It was logged at "
              + Spelling.time(halt.timeNs())
              + ", position "
              + halt.position()
              + ", "
              + ((Entry.Halt) halt.entry()).describe());
    }
    if (reports.size() > 0 && life().state().equals("open")) {
      notes.add("The order is open where " + ending() + ".");
    }
    if (known.cause == null) {
      notes.add(
          "The entry that caused it is not here. A data directory or the other site may have it.");
    }
    if (own != null
        && own.order.cause == Order.Cause.TICK
        && known.cause != null
        && known.cause.body()[0] != Ticks.TAG) {
      notes.add("Its strategy was late, and got the latest prices at that entry.");
    }
    if (own != null
        && own.order.cause == Order.Cause.REPORT
        && known.cause != null
        && known.cause.body()[0] != Report.TAG) {
      notes.add("It answers an earlier report, which its strategy heard only at that entry.");
    }

    if (known.cut) {
      notes.add("The order has too many reports to give, so its state and totals are partial.");
    }
    for (Trail.Span gap : known.gaps()) {
      notes.add(
          "Positions "
              + gap.first()
              + " to "
              + gap.last()
              + " are missing, so a change or a report among them is not shown.");
    }
    known.silentSites.forEach(silence -> notes.add("One site was not heard: " + silence));
    return notes;
  }

  private String whyUnsent(Report cancellation) {
    if (cancellation.order.linked) {
      return "The exchange never took it: it shared the fate of " + text(id.id() - 1) + ".";
    }
    return switch (cancellation.unsent()) {
      case EXPIRED ->
          "It was not sent: it would have been older on arrival than its strategy allows, or its day had ended.";
      case REFUSED_AS_LATE ->
          "It was sent by its worker, but came too late. The exchange did not take it, or at a FIX venue the gateway did not pass it on.";
      case HALTED -> "It was not sent: a halt held it back.";
      case PASSED_OVER -> "The exchange never took it, and took a later intent before a failover.";
      case UNKNOWN ->
          cancellation.timeNs - cancellation.order.causeTimeNs > cancellation.order.maxAgeNs
              ? "The exchange never took it: it was older than its strategy allows."
              : "The exchange never took it, and the record does not say whether it was held back or came too late.";
    };
  }

  /** Returns the last halt that stood between two positions, by the lane's own rules, or null. */
  private DayIndex.@Nullable Restraint haltBetween(long first, long last) {
    HaltState halts = HaltState.NONE;
    Map<Long, DayIndex.Restraint> given = new HashMap<>();
    DayIndex.Restraint later = null;
    for (DayIndex.Restraint one : known.dayIndex.restraintsThrough(last)) {
      // One from before its deployment concerned an earlier stay in this lane.
      if (one.entry() instanceof Entry.Halt own
          && own.strategy().equals(name())
          && history.versionAt(one.position()) == null) {
        continue;
      }
      if (one.position() <= first) {
        // A strategy that is deployed later gets no lifting of its own.
        boolean endsAll =
            one.entry() instanceof Entry.EndHalts end
                && end.covers(name())
                && halts.standsOnlyBy(end.ids());
        halts = endsAll ? HaltState.NONE : halts.with(one.entry(), name(), one.position());
        given.put(one.position(), one);
      } else if (one.entry() instanceof Entry.Halt halt && halt.covers(name())) {
        later = one;
      }
    }
    List<Long> standing = halts.positions();
    return later != null || !halts.stands() ? later : given.get(standing.get(standing.size() - 1));
  }

  private BigDecimal price(Order order, long stored) {
    return symbols.pricing(order.symbol).decimal(stored);
  }

  private String text(long intent) {
    return OrderIds.text(id.series(), id.lane(), id.strategy(), intent);
  }
}
