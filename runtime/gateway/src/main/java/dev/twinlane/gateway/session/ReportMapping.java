package dev.twinlane.gateway.session;

import dev.twinlane.adapter.FixDialect;
import dev.twinlane.adapter.FixFields;
import dev.twinlane.api.Side;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.OrderSettings;
import dev.twinlane.gateway.fix.FixValues;
import dev.twinlane.gateway.fix.MsgTypes;
import dev.twinlane.gateway.fix.Tags;
import dev.twinlane.gateway.state.order.Book;
import dev.twinlane.gateway.state.report.Clues;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.gateway.state.report.Execution.Kind;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Report;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.ToIntFunction;

/** Reads what a venue's messages say of orders, once its dialect has made them standard. */
final class ReportMapping {
  // How these fields begin in the text of a request.
  private static final String PRICE = "|" + Tags.PRICE + "=";
  private static final String TIME_IN_FORCE = "|" + Tags.TIME_IN_FORCE + "=";

  /** The ExecRestatementReason for a split or the like. */
  private static final String CORPORATE_ACTION = "0";

  /** The OrdRejReason for an ID that the venue has had before. */
  private static final String DUPLICATE_ORDER = "6";

  /** The MultiLegReportingType of one leg of a spread. */
  private static final String LEG = "2";

  /** The Symbol of a message that names its instrument in another field. */
  private static final String NO_SYMBOL = "[N/A]";

  private final FixDialect dialect;
  private final List<Integer> reportTags;
  private final boolean countsAnew;
  private final boolean isStandard;
  private final boolean sendsOnlyDayOrders;
  private final Tickers tickers;
  private final IntSupplier version;
  private final ToIntFunction<String> symbolOfOrder;

  /**
   * A message as it came.
   *
   * @param received its text for the audit trail
   * @param timeNs when its event took place
   */
  record Event(FixFields fields, String received, long timeNs, Transcript transcript) {}

  /** {@code symbolOfOrder} takes a ClOrdID, and gives -1 if the books do not remember it. */
  ReportMapping(
      FixSettings venue,
      Tickers tickers,
      FixDialect dialect,
      IntSupplier version,
      ToIntFunction<String> symbolOfOrder) {
    this.version = version;
    this.dialect = dialect;
    this.tickers = tickers;
    this.symbolOfOrder = symbolOfOrder;
    reportTags = venue.orders().reportTags();
    countsAnew = venue.orders().replacesWhatRests();
    isStandard = venue.orders().dialect().equals(OrderSettings.STANDARD.dialect());
    sendsOnlyDayOrders =
        isStandard
            && venue.orders().profiles().stream()
                .flatMap(profile -> profile.tags().stream())
                .noneMatch(field -> field.tag() == Tags.TIME_IN_FORCE);
  }

  FixFields translate(FixFields message) {
    return dialect.decode(message);
  }

  /**
   * Reads a report or a reject. Throws {@link MalformedException} if it lacks what the books need.
   *
   * @param secondhand see {@link Clues#secondhand}
   */
  Execution decode(FixFields in, Event event, boolean secondhand) {
    Transcript transcript = event.transcript;
    Set<Integer> bearers = bearersOf(in);
    Kind stated = isLeg(in) && bearers.isEmpty() ? Kind.INCONCLUSIVE : ReportKinds.kindOf(in);
    ReportQuantities quantities = ReportQuantities.of(in, stated, givesClues());
    // A fill that completes no unit still says what rests.
    Kind kind = stated == Kind.FILL && quantities.last() == 0 ? Kind.RESTATED : stated;
    String id = kind == Kind.MESSAGE_REJECTED ? refusedId(in) : in.text(Tags.CL_ORD_ID);
    long refusedNumber = refusedNumber(in);
    String sent =
        kind == Kind.PENDING || kind == Kind.INCONCLUSIVE || isLegOfAnother(in)
            ? ""
            : transcript.takeSent(id, refusedNumber);

    int symbol = symbolOf(in);
    String priceText = priceText(in, stated, kind);
    boolean acceptsAPrice = kind == Kind.ACCEPTED && hasPrice(in);
    boolean uncompared = acceptsAPrice && sent.isEmpty();
    boolean repriced =
        uncompared ? isStandard : acceptsAPrice && hasAnotherPrice(event.fields, sent);
    Execution.Facts facts =
        new Execution.Facts(
            givesClues()
                ? ReportKinds.statusOf(in, kind, quantities.leaves())
                : ReportKinds.plainStatusOf(in),
            wholeTicker(in),
            priced(bearers, priceText),
            isSided(in),
            isLeg(in),
            in.text(Tags.EXEC_TYPE).equals("5"),
            in.text(Tags.ORD_REJ_REASON).equals(DUPLICATE_ORDER),
            !in.text(Tags.TRANSACT_TIME).isEmpty(),
            repriced,
            uncompared,
            countsAnew,
            givesClues() ? cluesOf(in, kind, sent, quantities, secondhand) : Clues.NONE);
    // An acceptance is whole without its price.
    boolean unpriced = kind == Kind.ACCEPTED && symbol < 0;
    return new Execution(
        kind,
        id,
        in.text(Tags.ORIG_CL_ORD_ID),
        refusedNumber,
        event.timeNs,
        in.text(Tags.POSS_RESEND).equals("Y"),
        isSided(in) ? symbol : -1,
        isBuying(in) ? Side.BUY : Side.SELL,
        quantities.last(),
        unpriced ? 0 : price(priceText, symbol),
        quantities.filled(),
        quantities.leaves(),
        Objects.requireNonNull(dialect.reason(event.fields)),
        detailsOf(in, kind, event, sent),
        facts);
  }

  private List<Execution.Bearer> priced(Set<Integer> symbols, String priceText) {
    Execution.Bearer[] bearers = new Execution.Bearer[symbols.size()];
    int count = 0;
    for (int symbol : symbols) {
      bearers[count++] = new Execution.Bearer(symbol, price(priceText, symbol));
    }
    return List.of(bearers);
  }

  private boolean givesClues() {
    return version.getAsInt() >= Clues.SINCE;
  }

  private Clues cluesOf(
      FixFields in, Kind kind, String sent, ReportQuantities quantities, boolean secondhand) {
    return new Clues(
        kind == Kind.NOTHING_TO_CHANGE ? ReportKinds.signOf(in) : Clues.Sign.NONE,
        termOf(in, sent),
        in.text(Tags.CUM_QTY).isEmpty(),
        in.text(Tags.EXEC_TYPE).equals("D")
            && in.text(Tags.EXEC_RESTATEMENT_REASON).equals(CORPORATE_ACTION),
        quantities.fractional(),
        secondhand);
  }

  /** A tag or a dialect may set the TimeInForce, so only the request as written is sure. */
  private Clues.Term termOf(FixFields in, String sent) {
    String timeInForce = in.text(Tags.TIME_IN_FORCE);
    if (sent.contains("|35=D|") || sent.contains("|35=G|")) {
      String written = valueIn(sent, TIME_IN_FORCE);
      timeInForce = !written.isEmpty() ? written : timeInForce.isEmpty() ? "0" : timeInForce;
    }
    return switch (timeInForce) {
      case "" -> sendsOnlyDayOrders ? Clues.Term.DAY : Clues.Term.UNKNOWN;
      case "0", "2", "3", "4", "7" -> Clues.Term.DAY;
      default -> Clues.Term.LONGER;
    };
  }

  /** Returns the value of the first field of a request's text that begins so, or empty. */
  private static String valueIn(String request, String start) {
    int at = request.indexOf(start);
    int end = at < 0 ? -1 : request.indexOf('|', at + start.length());
    return end < 0 ? "" : request.substring(at + start.length(), end);
  }

  private Report.Details detailsOf(FixFields in, Kind kind, Event event, String sent) {
    String words = event.transcript.text(in.text(Tags.TEXT));
    return new Report.Details(
        in.text(Tags.EXEC_ID),
        switch (kind) {
          case MESSAGE_REJECTED -> words.isEmpty() ? "it gave no reason" : words;
          case OTHER -> "ExecType " + in.text(Tags.EXEC_TYPE);
          default -> words;
        },
        in.text(Tags.ACCOUNT),
        in.text(Tags.ORDER_ID),
        in.text(Tags.EXEC_REF_ID),
        event.transcript.text(keptFields(event.fields)),
        sent,
        event.received);
  }

  private String keptFields(FixFields message) {
    String kept = "";
    for (int i = 0; i < reportTags.size(); i++) {
      int tag = reportTags.get(i);
      if (!message.text(tag).isEmpty()) {
        kept += (kept.isEmpty() ? "" : " ") + tag + "=" + message.text(tag);
      }
    }
    return kept;
  }

  /** Returns whether the books take a bust of this message's order from a trade report. */
  boolean readsSecondhand(FixFields in) {
    return givesClues() && namesOurOrder(in) && !isLegOfAnother(in);
  }

  /** Returns whether it reports a spread's leg, in a symbol that is not its order's. */
  boolean isLegOfAnother(FixFields in) {
    return isLeg(in) && !bearersOf(in).contains(symbolOfOrder(in));
  }

  /** Returns whether it reports no trade, and is about an order that somebody else has sent. */
  boolean isOfAStranger(FixFields in) {
    return !in.text(Tags.CL_ORD_ID).isEmpty()
        && !namesOurOrder(in)
        && switch (ReportKinds.kindOf(in)) {
          case FILL, BUSTED, CORRECTED, MESSAGE_REJECTED -> false;
          default -> true;
        };
  }

  private boolean namesOurOrder(FixFields in) {
    return symbolOfOrder(in) >= 0
        || Book.parse(in.text(Tags.CL_ORD_ID)).isPresent()
        || Book.parse(in.text(Tags.ORIG_CL_ORD_ID)).isPresent();
  }

  private static boolean isLeg(FixFields in) {
    return in.text(Tags.MULTI_LEG_REPORTING_TYPE).equals(LEG);
  }

  /** The other values, as for a cross or an undisclosed side, contradict no order. */
  private static boolean isSided(FixFields in) {
    return switch (in.text(Tags.SIDE)) {
      case "1", "2", "3", "4", "5", "6" -> true;
      default -> false;
    };
  }

  private static boolean isBuying(FixFields in) {
    return in.text(Tags.SIDE).equals("1") || in.text(Tags.SIDE).equals("3");
  }

  /** With a suffix, Symbol is only a part of the ticker. */
  private static String wholeTicker(FixFields in) {
    String ticker = in.text(Tags.SYMBOL);
    return ticker.equals(NO_SYMBOL) || !in.text(Tags.SYMBOL_SFX).isEmpty() ? "" : ticker;
  }

  /**
   * Returns each symbol that the message may name. Venues write class shares in several ways, so a
   * likeness can confirm an order's symbol, and never contradicts it.
   */
  private Set<Integer> bearersOf(FixFields in) {
    Set<Integer> exact = tickers.bearers(wholeTicker(in));
    if (!exact.isEmpty() || in.text(Tags.SYMBOL).equals(NO_SYMBOL)) {
      return exact;
    }
    Set<Integer> alike = tickers.spelledLike(in.text(Tags.SYMBOL) + in.text(Tags.SYMBOL_SFX));
    int own = symbolOfOrder(in);
    return own < 0 ? alike : alike.contains(own) ? Set.of(own) : Set.of();
  }

  private int symbolOfOrder(FixFields in) {
    int symbol = symbolOfOrder.applyAsInt(in.text(Tags.CL_ORD_ID));
    return symbol >= 0 ? symbol : symbolOfOrder.applyAsInt(in.text(Tags.ORIG_CL_ORD_ID));
  }

  /** Returns the order's own symbol, or for a forgotten order the one that is named, or -1. */
  private int symbolOf(FixFields in) {
    int symbol = symbolOfOrder(in);
    symbol = symbol >= 0 ? symbol : tickers.number(wholeTicker(in));
    if (symbol >= 0) {
      return symbol;
    }
    Set<Integer> bearers = bearersOf(in);
    return bearers.size() == 1 ? bearers.iterator().next() : -1;
  }

  /** Returns the text of a trade's price, or of the order's new limit, or empty. */
  private static String priceText(FixFields in, Kind stated, Kind kind) {
    String last = in.text(Tags.LAST_PX);
    if (last.isEmpty() && (stated == Kind.FILL || stated == Kind.CORRECTED)) {
      throw new MalformedException("a report lacks the field " + Tags.LAST_PX);
    }
    return switch (kind) {
      case FILL, CORRECTED, BUSTED -> last;
      case RESTATED -> stated == kind ? in.text(Tags.PRICE) : "";
      case ACCEPTED ->
          in.text(Tags.EXEC_TYPE).equals("5") || hasPrice(in) ? in.text(Tags.PRICE) : "";
      default -> "";
    };
  }

  private long price(String text, int symbol) {
    if (text.isEmpty()) {
      return 0;
    }
    Instrument instrument = tickers.instrument(symbol);
    MalformedException.check(
        instrument != null || !tickers.isAnyScaled(),
        "a report has a price, but no order or Symbol that says how to read it");
    return FixValues.price(text, instrument == null ? Pricing.USUAL : instrument.pricing());
  }

  /** Compares them as they were on the wire, since a dialect may rescale only one. */
  private static boolean hasAnotherPrice(FixFields answer, String request) {
    String asked = valueIn(request, PRICE);
    String given = answer.text(Tags.PRICE);
    return !asked.equals(given)
        && isPlainDecimal(asked)
        && isPlainDecimal(given)
        && new BigDecimal(asked).compareTo(new BigDecimal(given)) != 0;
  }

  private static boolean hasPrice(FixFields answer) {
    return isPlainDecimal(answer.text(Tags.PRICE));
  }

  /**
   * Returns whether it is digits, perhaps after a minus, and with at most one point behind them.
   */
  private static boolean isPlainDecimal(String text) {
    int first = text.startsWith("-") ? 1 : 0;
    int point = text.indexOf('.');
    for (int at = first; at < text.length(); at++) {
      if (at != point && (text.charAt(at) < '0' || text.charAt(at) > '9')) {
        return false;
      }
    }
    return text.length() > first && point != first;
  }

  /** A refused OrderStatusRequest bears an order's ID too, and says nothing of that order. */
  private static String refusedId(FixFields in) {
    return switch (in.text(Tags.REF_MSG_TYPE)) {
      case MsgTypes.NEW_ORDER, MsgTypes.CANCEL, MsgTypes.REPLACE ->
          in.text(Tags.BUSINESS_REJECT_REF_ID);
      default -> "";
    };
  }

  private static long refusedNumber(FixFields in) {
    String text = in.text(Tags.REF_SEQ_NUM);
    long number = text.isEmpty() ? 0 : FixValues.whole(text);
    MalformedException.check(number >= 0, "the field 45 is negative");
    return number;
  }
}
