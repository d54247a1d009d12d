package dev.twinlane.gateway.session;

import dev.twinlane.adapter.FixDialect;
import dev.twinlane.adapter.FixFields;
import dev.twinlane.api.Side;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.OrderSettings;
import dev.twinlane.gateway.fix.FixValues;
import dev.twinlane.gateway.fix.MsgTypes;
import dev.twinlane.gateway.fix.Tags;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Report;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.IntSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads what a venue's messages say of orders, once its dialect has made them standard. */
final class ReportMapping {
  /** The OrdRejReason with which some venues answer an OrderStatusRequest. */
  private static final String UNKNOWN_ORDER = "5";

  private static final Pattern PRICE = Pattern.compile("\\|44=(-?[0-9]+\\.?[0-9]*)\\|");
  private static final String TOO_LATE_TO_CHANGE = "0";
  private static final String TO_A_CANCEL = "1";

  /** The CxlRejReason for an order that the venue does not know. */
  private static final String UNKNOWN_TO_CHANGE = "1";

  /** The OrdRejReason for an ID that the venue has had before. */
  private static final String DUPLICATE_ORDER = "6";

  /** The MultiLegReportingType of one leg of a spread. */
  private static final String LEG = "2";

  private final FixDialect dialect;
  private final List<Integer> reportTags;
  private final boolean countsAnew;
  private final boolean isStandard;
  private final Tickers tickers;
  private final IntSupplier version;

  ReportMapping(FixSettings venue, Tickers tickers, FixDialect dialect, IntSupplier version) {
    this.version = version;
    this.dialect = dialect;
    reportTags = venue.orders().reportTags();
    countsAnew = venue.orders().replacesWhatRests();
    isStandard = venue.orders().dialect().equals(OrderSettings.STANDARD.dialect());
    this.tickers = tickers;
  }

  static boolean concernsOrders(String type) {
    return switch (type) {
      case MsgTypes.EXECUTION_REPORT,
          MsgTypes.ORDER_CANCEL_REJECT,
          MsgTypes.REJECT,
          MsgTypes.BUSINESS_REJECT ->
          true;
      default -> false;
    };
  }

  /**
   * Reads a message that {@link #concernsOrders}. Throws {@link MalformedException} if it lacks
   * what the books need, or the dialect fails on it.
   *
   * @param timeNs when the event took place
   */
  Execution decode(FixFields message, byte[] raw, long timeNs, Transcript transcript) {
    try {
      return decode(dialect.decode(message), message, transcript.text(raw), timeNs, transcript);
    } catch (MalformedException e) {
      throw e;
    } catch (Throwable e) {
      throw new MalformedException("the dialect failed on it: " + e);
    }
  }

  private Execution decode(
      FixFields in, FixFields asItCame, String received, long timeNs, Transcript transcript) {
    boolean checked = version.getAsInt() >= Execution.CHECKED_FROM;
    Execution.Kind kind =
        switch (in.text(Tags.MSG_TYPE)) {
          case MsgTypes.EXECUTION_REPORT ->
              isUnlistedLeg(in) ? Execution.Kind.INCONCLUSIVE : kindOf(in);
          case MsgTypes.ORDER_CANCEL_REJECT -> refusalOf(in, checked);
          default -> Execution.Kind.MESSAGE_REJECTED;
        };
    String id = kind == Execution.Kind.MESSAGE_REJECTED ? refusedId(in) : in.text(Tags.CL_ORD_ID);
    long refusedNumber = count(in, Tags.REF_SEQ_NUM, false);
    String words = transcript.text(in.text(Tags.TEXT));
    boolean fill = kind == Execution.Kind.FILL;
    boolean priced = fill || kind == Execution.Kind.CORRECTED;
    boolean restated = kind == Execution.Kind.RESTATED;
    boolean replaced = in.text(Tags.EXEC_TYPE).equals("5");
    long lastQuantity = count(in, Tags.LAST_QTY, priced);
    long filledQuantity = count(in, Tags.CUM_QTY, fill);
    MalformedException.check(
        !fill || (lastQuantity > 0 && lastQuantity <= filledQuantity),
        "a fill's LastQty is 0, or above its CumQty");
    int symbol = tickers.number(in.text(Tags.SYMBOL));
    String sent =
        kind == Execution.Kind.PENDING || kind == Execution.Kind.INCONCLUSIVE
            ? ""
            : transcript.takeSent(id, refusedNumber);
    boolean acceptsAPrice = kind == Execution.Kind.ACCEPTED && priceIn(in).find();
    boolean uncompared = acceptsAPrice && sent.isEmpty();
    boolean repriced = uncompared ? isStandard : acceptsAPrice && hasAnotherPrice(asItCame, sent);
    return new Execution(
        kind,
        id,
        in.text(Tags.ORIG_CL_ORD_ID),
        refusedNumber,
        timeNs,
        in.text(Tags.POSS_RESEND).equals("Y"),
        in.text(Tags.SIDE).isEmpty() ? -1 : symbol,
        in.text(Tags.SIDE).equals("1") ? Side.BUY : Side.SELL,
        lastQuantity,
        restated
            ? price(in, symbol, Tags.PRICE, false)
            : priced || kind == Execution.Kind.BUSTED ? price(in, symbol, Tags.LAST_PX, priced) : 0,
        filledQuantity,
        fill || replaced || restated || !in.text(Tags.LEAVES_QTY).isEmpty()
            ? count(in, Tags.LEAVES_QTY, true)
            : Execution.UNSTATED,
        Objects.requireNonNull(dialect.reason(asItCame)),
        new Report.Details(
            in.text(Tags.EXEC_ID),
            switch (kind) {
              case MESSAGE_REJECTED -> words.isEmpty() ? "it gave no reason" : words;
              case OTHER -> "ExecType " + in.text(Tags.EXEC_TYPE);
              default -> words;
            },
            in.text(Tags.ACCOUNT),
            in.text(Tags.ORDER_ID),
            in.text(Tags.EXEC_REF_ID),
            keptFields(asItCame, transcript),
            sent,
            received),
        checked
            ? factsOf(
                in,
                priced || kind == Execution.Kind.BUSTED,
                restated || replaced || acceptsAPrice,
                repriced,
                uncompared)
            : Execution.Facts.NONE);
  }

  /** Only the books can tell whether a leg in a listed symbol is the order itself. */
  private boolean isUnlistedLeg(FixFields in) {
    return in.text(Tags.MULTI_LEG_REPORTING_TYPE).equals(LEG)
        && tickers.bearers(in.text(Tags.SYMBOL)).isEmpty();
  }

  /** Compares them as they were on the wire, since a dialect may rescale only one. */
  private static boolean hasAnotherPrice(FixFields answer, String request) {
    Matcher asked = PRICE.matcher(request);
    Matcher given = priceIn(answer);
    return asked.find()
        && given.find()
        && new BigDecimal(asked.group(1)).compareTo(new BigDecimal(given.group(1))) != 0;
  }

  private static Matcher priceIn(FixFields answer) {
    return PRICE.matcher("|44=" + answer.text(Tags.PRICE) + "|");
  }

  private Execution.Facts factsOf(
      FixFields in, boolean traded, boolean hasNewTerms, boolean repriced, boolean uncompared) {
    // With a suffix, Symbol is only a part of the ticker, and proves nothing.
    String ticker = in.text(Tags.SYMBOL_SFX).isEmpty() ? in.text(Tags.SYMBOL) : "";
    int priceTag = traded ? Tags.LAST_PX : Tags.PRICE;
    return new Execution.Facts(
        switch (in.text(Tags.ORD_STATUS)) {
          case "0", "1", "5", "7", "9", "D" -> Execution.Status.RESTING;
          case "6", "A", "E" -> Execution.Status.PENDING;
          case "2" -> Execution.Status.FILLED;
          case "3", "4", "B", "C" -> Execution.Status.ENDED;
          case "8" -> Execution.Status.REJECTED;
          default -> Execution.Status.UNSTATED;
        },
        ticker,
        tickers.bearers(ticker).stream()
            .map(
                symbol ->
                    new Execution.Bearer(
                        symbol, traded || hasNewTerms ? price(in, symbol, priceTag, false) : 0))
            .toList(),
        !in.text(Tags.SIDE).isEmpty(),
        in.text(Tags.MULTI_LEG_REPORTING_TYPE).equals(LEG),
        in.text(Tags.EXEC_TYPE).equals("5"),
        in.text(Tags.ORD_REJ_REASON).equals(DUPLICATE_ORDER),
        !in.text(Tags.TRANSACT_TIME).isEmpty(),
        repriced,
        uncompared,
        countsAnew);
  }

  private String keptFields(FixFields in, Transcript transcript) {
    StringJoiner kept = new StringJoiner(" ");
    for (int tag : reportTags) {
      if (!in.text(tag).isEmpty()) {
        kept.add(tag + "=" + in.text(tag));
      }
    }
    return transcript.text(kept.toString());
  }

  private static String required(FixFields in, int tag) {
    String text = in.text(tag);
    if (text.isEmpty()) {
      throw new MalformedException("a report lacks the field " + tag);
    }
    return text;
  }

  private long price(FixFields in, int symbol, int tag, boolean required) {
    if (!required && in.text(tag).isEmpty()) {
      return 0;
    }
    Instrument instrument = tickers.instrument(symbol);
    MalformedException.check(
        instrument != null || !tickers.isAnyScaled(),
        "a report has a price, but no Symbol that says how to read it");
    Pricing pricing = instrument == null ? Pricing.USUAL : instrument.pricing();
    return FixValues.price(required(in, tag), pricing);
  }

  /** A refused OrderStatusRequest bears an order's ID too, and says nothing of that order. */
  private static String refusedId(FixFields in) {
    return switch (in.text(Tags.REF_MSG_TYPE)) {
      case MsgTypes.NEW_ORDER, MsgTypes.CANCEL, MsgTypes.REPLACE ->
          in.text(Tags.BUSINESS_REJECT_REF_ID);
      default -> "";
    };
  }

  private static long count(FixFields in, int tag, boolean required) {
    long value = required || !in.text(tag).isEmpty() ? FixValues.whole(required(in, tag)) : 0;
    if (value < 0) {
      throw new MalformedException("the field " + tag + " is negative");
    }
    return value;
  }

  /**
   * ExecType 1 and 2, and ExecTransType, are of earlier versions, but some engines still send them.
   */
  private static Execution.Kind kindOf(FixFields in) {
    return switch (in.text(Tags.EXEC_TRANS_TYPE)) {
      case "1" -> Execution.Kind.BUSTED;
      case "2" -> Execution.Kind.CORRECTED;
      case "3" -> statusOf(in);
      default -> execTypeOf(in);
    };
  }

  private static Execution.Kind execTypeOf(FixFields in) {
    return switch (required(in, Tags.EXEC_TYPE)) {
      case "0", "5" -> Execution.Kind.ACCEPTED;
      case "A", "6", "E" -> Execution.Kind.PENDING;
      case "8" ->
          in.text(Tags.ORD_REJ_REASON).equals(UNKNOWN_ORDER)
                  && in.text(Tags.ORIG_CL_ORD_ID).isEmpty()
              ? Execution.Kind.INCONCLUSIVE
              : Execution.Kind.REJECTED;
      case "F", "1", "2" -> Execution.Kind.FILL;
      case "4", "C", "3" -> Execution.Kind.CANCELLED;
      case "H" -> Execution.Kind.BUSTED;
      case "G" -> Execution.Kind.CORRECTED;
      case "D" -> Execution.Kind.RESTATED;
      case "I" -> statusOf(in);
      default ->
          statusOf(in) == Execution.Kind.FOUND_CANCELLED
              ? Execution.Kind.CANCELLED
              : Execution.Kind.OTHER;
    };
  }

  /**
   * Of an order that the venue calls filled, the fill's own report says the rest. Some venues mean
   * only the request by the status Rejected, which the books rule out by asking after the order.
   */
  private static Execution.Kind refusalOf(FixFields in, boolean booksAsk) {
    String reason = in.text(Tags.CXL_REJ_REASON);
    boolean mayBeUnknown =
        in.text(Tags.CXL_REJ_RESPONSE_TO).equals(TO_A_CANCEL)
            || in.text(Tags.ORDER_ID).equals("NONE");
    boolean gone =
        switch (in.text(Tags.ORD_STATUS)) {
          case "3", "4", "B", "C" -> true;
          case "8" ->
              reason.equals(UNKNOWN_TO_CHANGE)
                  || reason.equals(TOO_LATE_TO_CHANGE)
                  || (reason.isEmpty() && booksAsk && mayBeUnknown);
          case "" -> reason.equals(UNKNOWN_TO_CHANGE);
          default -> false;
        };
    return gone ? Execution.Kind.NOTHING_TO_CHANGE : Execution.Kind.CHANGE_REJECTED;
  }

  /** A venue calls an order that it does not know rejected, though it may be on its way. */
  private static Execution.Kind statusOf(FixFields in) {
    return switch (in.text(Tags.ORD_STATUS)) {
      case "0", "1" -> Execution.Kind.FOUND_RESTING;
      case "A" -> Execution.Kind.PENDING;
      case "3", "4", "B", "C" -> Execution.Kind.FOUND_CANCELLED;
      default -> Execution.Kind.INCONCLUSIVE;
    };
  }
}
