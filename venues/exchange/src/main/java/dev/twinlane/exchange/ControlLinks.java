package dev.twinlane.exchange;

import dev.twinlane.exchange.journal.Journal;
import dev.twinlane.io.Background;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.SymbolTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/** Answers the operator. A request is answered once all that came before it is durable. */
final class ControlLinks implements LinkHandler {
  /** What the operator can have done. */
  interface Desk {
    void open(int day);

    void close(int day);

    ExchangeControl.Status status(boolean withPositions);

    SymbolTable.News symbolsAfter(long revision);

    /** Returns a refusal, or empty once the change is durable. */
    String relist(int symbol, Instrument instrument);

    /** Returns the blocking work of writing the entries below {@code end} as CSV. */
    Background.Work<Long> csvWriter(long end, List<String> strategyNames);
  }

  private final Desk desk;
  private final Journal journal;
  private final Background background;
  private final ArrayDeque<Request> waiting = new ArrayDeque<>();

  /** The links that await an answer, which keeps each to one request. */
  private final List<Link> asking = new ArrayList<>();

  ControlLinks(Desk desk, Journal journal, Background background) {
    this.desk = desk;
    this.journal = journal;
    this.background = background;
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    ExchangeControl message = ExchangeControl.CODEC.decode(buffer, offset, length);
    MalformedException.check(!asking.contains(link), "a request came before the last was answered");
    if (message instanceof ExchangeControl.GetStatus request) {
      // It promises nothing about the disk, and its time is of most use when it is prompt.
      ExchangeControl.CODEC.send(link, desk.status(request.withPositions()));
      return;
    } else if (message instanceof ExchangeControl.GetSymbols known) {
      ExchangeControl.CODEC.send(
          link, new ExchangeControl.Symbols(desk.symbolsAfter(known.after())));
      return;
    } else if (message instanceof ExchangeControl.Relist change) {
      ExchangeControl.CODEC.send(
          link, new ExchangeControl.Relisted(desk.relist(change.symbol(), change.instrument())));
      return;
    }
    if (message instanceof ExchangeControl.Open open) {
      desk.open(open.day());
    } else if (message instanceof ExchangeControl.Close close) {
      desk.close(close.day());
    } else {
      MalformedException.check(message instanceof ExchangeControl.WriteCsv, "not a request");
    }
    asking.add(link);
    waiting.add(new Request(link, message, journal.end()));
  }

  void poll() {
    while (!waiting.isEmpty() && waiting.element().entries <= journal.durable()) {
      Request request = waiting.remove();
      if (request.message instanceof ExchangeControl.WriteCsv csv) {
        journal.attempt(
            background,
            desk.csvWriter(request.entries, csv.strategyNames()),
            written ->
                written.ifPresentOrElse(
                    rows -> answer(request.link, new ExchangeControl.CsvWritten(rows)),
                    () -> hangUp(request.link)));
      } else {
        answer(request.link, desk.status(false));
      }
    }
  }

  private void answer(Link link, ExchangeControl answer) {
    asking.remove(link);
    ExchangeControl.CODEC.send(link, answer);
  }

  private void hangUp(Link link) {
    asking.remove(link);
    link.close();
  }

  private record Request(Link link, ExchangeControl message, long entries) {}
}
