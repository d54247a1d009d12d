package dev.twinlane.feed.book;

import dev.twinlane.api.TickKind;
import dev.twinlane.api.TradingStatus;
import dev.twinlane.wire.BookNews;
import org.jspecify.annotations.Nullable;

/** One symbol's best bid and ask. It gives a tick for each change that a trader could act on. */
public final class TopOfBook {
  /** Why trading has stopped. Each cause is lifted separately. */
  public enum Halt {
    REGULATORY,
    OPERATIONAL,
    VOLATILITY,
    AUCTION
  }

  public final int symbol;
  private final TickSink sink;
  private final Quote bid = new Quote(TickKind.BID);
  private final Quote ask = new Quote(TickKind.ASK);

  /** One bit for each {@link Halt}. */
  int halts;

  /** Whether a live feed has yet to name the status, or may have done so in a lost message. */
  boolean statusUnknown;

  public TopOfBook(int symbol, TickSink sink) {
    this.symbol = symbol;
    this.sink = sink;
  }

  /** Sets one side. With no price or no size, it is empty. */
  public void set(long timeNs, TickKind kind, long price, double size) {
    Quote quote = kind == TickKind.BID ? bid : ask;
    boolean empty = price == 0 || size == 0;
    quote.price = empty ? 0 : price;
    quote.size = empty ? 0 : size;
    show(timeNs, quote);
  }

  /** Takes a side as it is, since its ticks have been given already. */
  void assume(TickKind kind, long price, double size) {
    Quote quote = kind == TickKind.BID ? bid : ask;
    quote.price = price;
    quote.size = size;
    quote.shownPrice = price;
    quote.shownSize = size;
  }

  /** Sets both sides. The one that moves away goes first, so they are not crossed in between. */
  public void set(long timeNs, long bidPrice, double bidSize, long askPrice, double askSize) {
    if (askPrice > ask.price) {
      set(timeNs, TickKind.ASK, askPrice, askSize);
      set(timeNs, TickKind.BID, bidPrice, bidSize);
    } else {
      set(timeNs, TickKind.BID, bidPrice, bidSize);
      set(timeNs, TickKind.ASK, askPrice, askSize);
    }
  }

  /** Nobody can trade on a halted symbol's quotes, so both sides show as empty until it resumes. */
  public void setHalted(long timeNs, Halt cause, boolean halted) {
    setHalts(timeNs, halted ? halts | bit(cause) : halts & ~bit(cause));
  }

  /** Ends every halt but an operational one, and begins another unless {@code cause} is null. */
  void setTradingAction(long timeNs, @Nullable Halt cause) {
    statusUnknown = false;
    setHalts(timeNs, (halts & bit(Halt.OPERATIONAL)) | (cause == null ? 0 : bit(cause)));
  }

  private void setHalts(long timeNs, int causes) {
    halts = causes;
    tellStatus(timeNs, sink);
    show(timeNs, bid);
    show(timeNs, ask);
  }

  void tellStatus(long timeNs, TickSink to) {
    TradingStatus status = TradingStatus.HALTED;
    if (statusUnknown) {
      status = TradingStatus.UNKNOWN;
    } else if (halts == 0) {
      status = TradingStatus.TRADING;
    } else if (halts == bit(Halt.VOLATILITY)) {
      status = TradingStatus.PAUSED;
    } else if (halts == bit(Halt.AUCTION)) {
      status = TradingStatus.QUOTATION_ONLY;
    }
    to.onNews(timeNs, symbol, BookNews.STATUS, status.ordinal(), 0);
  }

  /** Gives both sides again, even if they are empty. */
  void repeatQuotes(long timeNs) {
    sink.onTick(timeNs, symbol, bid.kind, bid.shownPrice, bid.shownSize);
    sink.onTick(timeNs, symbol, ask.kind, ask.shownPrice, ask.shownSize);
  }

  void forEachQuote(Books.QuoteVisitor visitor) {
    visitor.visit(symbol, bid.kind, bid.shownPrice, (long) bid.shownSize);
    visitor.visit(symbol, ask.kind, ask.shownPrice, (long) ask.shownSize);
  }

  private static int bit(Halt cause) {
    return 1 << cause.ordinal();
  }

  public boolean isEmpty() {
    return bid.price == 0 && ask.price == 0;
  }

  /** Has the next quote of each side give a tick, even if it is the same as the last. */
  public void lapse() {
    bid.lapsed = true;
    ask.lapsed = true;
  }

  private void show(long timeNs, Quote quote) {
    long price = halts == 0 ? quote.price : 0;
    double size = halts == 0 ? quote.size : 0;
    if (price != quote.shownPrice || size != quote.shownSize || (quote.lapsed && price != 0)) {
      quote.shownPrice = price;
      quote.shownSize = size;
      quote.lapsed = false;
      sink.onTick(timeNs, symbol, quote.kind, price, size);
    }
  }

  private static final class Quote {
    final TickKind kind;
    long price;
    double size;
    long shownPrice;
    double shownSize;
    boolean lapsed;

    Quote(TickKind kind) {
      this.kind = kind;
    }
  }
}
