package dev.twinlane.gateway.session;

import dev.twinlane.adapter.FixFields;
import dev.twinlane.gateway.fix.MsgTypes;
import dev.twinlane.gateway.fix.Tags;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.io.MalformedException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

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
   * @param timeNs when the event took place
   */
  Optional<Execution> read(FixFields message, Supplier<byte[]> raw, long timeNs) {
    if (isOfTheSession(message.text(Tags.MSG_TYPE))) {
      return Optional.empty();
    }
    try {
      FixFields in = mapping.translate(message);
      var event = new ReportMapping.Event(message, transcript.text(raw.get()), timeNs, transcript);
      if (concernsOrders(in.text(Tags.MSG_TYPE))) {
        return readReport(in, event);
      } else if (isBust(in) && mapping.readsSecondhand(in)) {
        return Optional.of(mapping.decode(asBust(in), event, true));
      }
      onUnread(in, "the gateway does not read that type, and no dialect translates it");
      return Optional.empty();
    } catch (MalformedException e) {
      throw e;
    } catch (Throwable e) {
      throw new MalformedException("the dialect failed on it: " + e);
    }
  }

  /** Hears that a message cannot be read. Returns why that stops the login, or empty. */
  String onFlaw(FixFields message, String flaw) {
    String type = message.text(Tags.MSG_TYPE);
    if (concernsOrders(type)) {
      return flaw;
    } else if (!isOfTheSession(type)) {
      onUnread(message, flaw);
    }
    return "";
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
        return Optional.of(ReportMapping.unreadLeg(in, event.timeNs()));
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
