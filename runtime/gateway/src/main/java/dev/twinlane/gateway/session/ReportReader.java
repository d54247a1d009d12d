package dev.twinlane.gateway.session;

import dev.twinlane.adapter.FixFields;
import dev.twinlane.gateway.fix.MsgTypes;
import dev.twinlane.gateway.fix.Tags;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Report;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Decides what becomes of each message of one order connection. It goes to the books, or an alarm
 * names it. Only a report that the books need and cannot read stops the login.
 */
final class ReportReader {
  private static final String TRADE_CAPTURE_REPORT = "AE";

  /** News, Email, and the definition, list or status of securities or of a trading session. */
  private static final Set<String> NOTICES = Set.of("B", "C", "d", "y", "f", "h");

  private static final int MOST_TYPES_NAMED = 256;

  private final ReportMapping mapping;
  private final Transcript transcript;
  private final String login;
  private final Consumer<String> alarm;
  private final Set<String> namedTypes = new HashSet<>();

  ReportReader(ReportMapping mapping, Transcript transcript, String login, Consumer<String> alarm) {
    this.mapping = mapping;
    this.transcript = transcript;
    this.login = login;
    this.alarm = alarm;
  }

  /**
   * Returns what a message says of an order, if anything. Throws {@link MalformedException} if it
   * lacks what the books need, or the dialect fails on it.
   *
   * @param eventTime reads from the translated message when its event took place
   */
  Optional<Execution> read(
      FixFields message, Supplier<byte[]> raw, ToLongFunction<FixFields> eventTime) {
    if (isOfTheSession(message.text(Tags.MSG_TYPE))) {
      return Optional.empty();
    }
    try {
      FixFields in = mapping.translate(message);
      boolean isReport = concernsOrders(in.text(Tags.MSG_TYPE));
      if (isReport || (isBust(in) && mapping.readsSecondhand(in))) {
        long timeNs = eventTime.applyAsLong(in);
        var event =
            new ReportMapping.Event(message, transcript.text(raw.get()), timeNs, transcript);
        return isReport
            ? readReport(in, event)
            : Optional.of(mapping.decode(asBust(in), event, true));
      }
      onUnread(in, "the gateway does not read that type, and no dialect translates it");
      return Optional.empty();
    } catch (MalformedException e) {
      throw e;
    } catch (Throwable e) {
      throw new MalformedException("the dialect failed on it: " + e);
    }
  }

  /**
   * Hears that a message cannot be read. Returns why that stops the login, or empty. A type of the
   * venue's own may be a report, which only its dialect could have told.
   */
  String onFlaw(FixFields message, String flaw) {
    String type = message.text(Tags.MSG_TYPE);
    if (NOTICES.contains(type) || type.equals(TRADE_CAPTURE_REPORT)) {
      onUnread(message, flaw);
      return "";
    }
    return isOfTheSession(type) ? "" : flaw;
  }

  /**
   * Returns the names in a drop copy's report that cannot be read, if that may be of a trade. The
   * books do not need a copy, and a stranger's may be in any symbol, so it stops no login.
   */
  Optional<Execution> readFlawedCopy(FixFields in, String flaw, long timeNs) {
    boolean trades =
        !in.text(Tags.LAST_QTY).matches("[0.]*")
            || !in.text(Tags.EXEC_REF_ID).isEmpty()
            || !concernsOrders(in.text(Tags.MSG_TYPE));
    Report.Details details =
        new Report.Details(
            in.text(Tags.EXEC_ID),
            transcript.text(flaw),
            "",
            in.text(Tags.ORDER_ID),
            in.text(Tags.EXEC_REF_ID),
            "",
            "",
            "");
    String id = in.text(Tags.CL_ORD_ID);
    return trades
        ? Optional.of(
            Execution.unreadTrade(
                id, in.text(Tags.ORIG_CL_ORD_ID), timeNs, in.text(Tags.SYMBOL), details))
        : Optional.empty();
  }

  private Optional<Execution> readReport(FixFields in, ReportMapping.Event event) {
    try {
      Execution news = mapping.decode(in, event, false);
      if (news.facts().clues().fractional() && !in.text(Tags.LAST_QTY).isEmpty()) {
        raise(
            "has had %s of %s filled, and the books hold only the whole units"
                .formatted(in.text(Tags.CUM_QTY), news.clientOrderId()));
      }
      return Optional.of(news);
    } catch (MalformedException e) {
      if (mapping.isLegOfAnother(in)) {
        return Optional.of(
            Execution.unreadLeg(
                in.text(Tags.CL_ORD_ID), in.text(Tags.ORIG_CL_ORD_ID), event.timeNs()));
      } else if (!mapping.isOfAStranger(in)) {
        throw e;
      }
      passOver(in, "it names no order known here, and " + e.getMessage());
      return Optional.empty();
    }
  }

  /** Each type is named once, but every message that may take back a trade is named. */
  private void onUnread(FixFields in, String why) {
    String type = in.text(Tags.MSG_TYPE);
    boolean amends =
        Set.of("G", "H").contains(in.text(Tags.EXEC_TYPE))
            || !Set.of("", "0").contains(in.text(Tags.TRADE_REPORT_TRANS_TYPE))
            || !Set.of("", "0").contains(in.text(Tags.TRADE_REPORT_TYPE));
    if (amends
        || (!NOTICES.contains(type)
            && namedTypes.size() < MOST_TYPES_NAMED
            && namedTypes.add(type))) {
      passOver(
          in, why + (amends ? ". It may take back or correct a fill; check the positions" : ""));
    }
  }

  private void passOver(FixFields in, String why) {
    String id = in.text(Tags.CL_ORD_ID);
    raise(
        "passes over the venue's message %s of type %s%s: %s"
            .formatted(
                in.text(Tags.MSG_SEQ_NUM),
                in.text(Tags.MSG_TYPE),
                id.isEmpty() ? "" : " about " + id,
                why));
  }

  private void raise(String deed) {
    alarm.accept(transcript.text("the login " + login + " " + deed));
  }

  private static boolean isBust(FixFields in) {
    return in.text(Tags.MSG_TYPE).equals(TRADE_CAPTURE_REPORT)
        && (in.text(Tags.EXEC_TYPE).equals("H")
            || (in.text(Tags.TRADE_REPORT_TRANS_TYPE).equals("1")
                && in.text(Tags.TRADE_REPORT_TYPE).equals("6")));
  }

  /** A trade report names its fill by ExecID, and says nothing of where the order stands. */
  private static FixFields asBust(FixFields trade) {
    return tag ->
        switch (tag) {
          case Tags.MSG_TYPE -> MsgTypes.EXECUTION_REPORT;
          case Tags.EXEC_TYPE -> "H";
          case Tags.EXEC_REF_ID -> trade.text(trade.text(tag).isEmpty() ? Tags.EXEC_ID : tag);
          case Tags.EXEC_TRANS_TYPE, Tags.ORD_STATUS, Tags.CUM_QTY, Tags.LEAVES_QTY -> "";
          default -> trade.text(tag);
        };
  }

  private static boolean concernsOrders(String type) {
    return switch (type) {
      case MsgTypes.EXECUTION_REPORT,
          MsgTypes.ORDER_CANCEL_REJECT,
          MsgTypes.REJECT,
          MsgTypes.BUSINESS_REJECT ->
          true;
      default -> false;
    };
  }

  private static boolean isOfTheSession(String type) {
    return switch (type) {
      case MsgTypes.HEARTBEAT,
          MsgTypes.TEST_REQUEST,
          MsgTypes.RESEND_REQUEST,
          MsgTypes.SEQUENCE_RESET,
          MsgTypes.LOGOUT,
          MsgTypes.LOGON ->
          true;
      default -> false;
    };
  }
}
