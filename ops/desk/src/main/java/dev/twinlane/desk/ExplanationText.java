package dev.twinlane.desk;

import dev.twinlane.admin.audit.EntryView;
import dev.twinlane.admin.audit.Explanation;
import dev.twinlane.desk.http.TextTable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An {@link Explanation} for a person. */
final class ExplanationText {
  private final List<String> lines = new ArrayList<>();

  private final Set<String> shownMessages = new HashSet<>();

  private ExplanationText() {}

  static List<String> lines(Explanation story) {
    ExplanationText text = new ExplanationText();
    String day = story.tradingDay() == null ? "" : ", on trading day " + story.tradingDay();
    text.line(
        "Order", story.orderId() + " of " + story.strategy() + ", in lane " + story.lane() + day);
    text.intent(story);
    text.deployment(story);
    if (story.order() != null) {
      text.life(story.order(), story.orderId());
    }
    if (!story.notes().isEmpty()) {
      text.lines.add("");
      story.notes().forEach(note -> text.line("Note", note));
    }
    return text.lines;
  }

  private void intent(Explanation story) {
    Explanation.Terms terms = story.terms();
    if (terms != null) {
      line(
          "Terms",
          String.format(
              Locale.ROOT,
              "%s: %s %d %s at %s%s; %s",
              terms.kind(),
              terms.shortSale() ? "sell short" : terms.side(),
              terms.quantity(),
              terms.symbol(),
              terms.market() ? "the market" : terms.price().toPlainString(),
              marks(terms),
              terms.maxAgeNs() == null
                  ? "must be sent"
                  : "expires after " + millis(terms.maxAgeNs())));
      if (!terms.venue().isEmpty()) {
        line("Venue", terms.venue());
      }
    }
    Long waitNs = story.causeToOutcomeNs();
    String wait = waitNs == null ? "" : ", " + millis(waitNs) + " after its cause";
    line("Outcome", story.outcome() + at(story.outcomeTime()) + wait);
    Explanation.Cause cause = story.cause();
    String kind = Objects.requireNonNullElse(cause.kind(), "the entry");
    line("Cause", kind + at(cause.time()) + ", position " + story.position());
    Map<String, Object> entry = cause.entry();
    if (entry != null) {
      line("", entry.get("type") + " " + EntryView.details(entry));
    }
    if (cause.operator() != null) {
      line("Given by", cause.operator() + (cause.reason() == null ? "" : ": " + cause.reason()));
    }
    Explanation.Emitter emitter = story.emitter();
    if (emitter != null) {
      String granted = emitter.granted() == null ? "" : ", granted" + at(emitter.granted());
      line("Emitter", site(emitter.site()) + ", epoch " + emitter.epoch() + granted);
    }
  }

  private static String marks(Explanation.Terms terms) {
    return (terms.fillOrKill()
            ? ", fill or kill"
            : terms.immediate() ? ", immediate or cancel" : "")
        + (terms.postOnly() ? ", post only" : "")
        + (terms.auction().equals("none") ? "" : ", on the " + terms.auction())
        + (terms.profile() == 0 ? "" : ", profile " + terms.profile())
        + (terms.tag() == 0 ? "" : ", tag " + terms.tag());
  }

  private void deployment(Explanation story) {
    Explanation.Code code = story.code();
    if (code != null) {
      line("Code", code.className() + " in jar " + code.jar());
      line("", origin(code.set()));
    }
    settings("Parameters", story.parameters());
    settings("Data sets", story.dataSets());
    Explanation.Setting limits = story.limits();
    if (limits != null) {
      line("Limits", limits.value());
      line("", origin(limits.set()));
    }
  }

  private void settings(String label, List<Explanation.Setting> settings) {
    TextTable table = new TextTable("", "");
    settings.forEach(one -> table.add(one.name() + "=" + one.value(), origin(one.set())));
    List<String> rows = table.lines();
    for (int i = 1; i < rows.size(); i++) {
      line(i == 1 ? label : "", rows.get(i));
    }
  }

  private void life(Explanation.Life life, String asked) {
    String whose = life.orderId().equals(asked) ? "" : "its root order " + life.orderId() + " is ";
    String price =
        life.averagePrice() == null
            ? ""
            : " at an average of " + life.averagePrice().toPlainString();
    line(
        "State",
        whose
            + life.state()
            + ": "
            + life.filledQuantity()
            + " filled"
            + price
            + ", "
            + life.leavesQuantity()
            + " resting");
    TextTable table =
        new TextTable(
            "TIME POSITION EVENT INTENT KIND QUANTITY PRICE LEAVES EPOCH SITE".split(" "));
    for (Explanation.Event event : life.events()) {
      table.add(
          event.time(),
          event.position(),
          event.event(),
          event.orderId(),
          event.kind(),
          event.quantity(),
          event.price(),
          event.leavesQuantity(),
          event.epoch(),
          event.site());
    }
    lines.add("");
    lines.addAll(table.lines());
    for (Explanation.Event event : life.events()) {
      if (!event.reason().isEmpty()) {
        lines.add("At position " + event.position() + " the reason given was: " + event.reason());
      }
    }
    for (Explanation.Event event : life.events()) {
      message("Sent", event.sent());
      message("Received", event.received());
    }
  }

  /** A correction is one message and two reports. */
  private void message(String label, String text) {
    if (!text.isEmpty() && shownMessages.add(text)) {
      line(label, text);
    }
  }

  private static String origin(Explanation.Origin origin) {
    return (origin.change() == 0 ? "deployed" : "set in change " + origin.change())
        + (origin.by().isEmpty() ? "" : " by " + origin.by())
        + at(origin.time())
        + ", position "
        + origin.position();
  }

  private static String site(@Nullable String site) {
    return site == null ? "an unknown site" : site;
  }

  private static String at(@Nullable String time) {
    return time == null ? "" : " at " + time;
  }

  private static String millis(long nanos) {
    return String.format(Locale.ROOT, "%,.3f ms", nanos / 1e6);
  }

  private void line(String label, String text) {
    lines.add(String.format(Locale.ROOT, "%-11s%s", label, text));
  }
}
