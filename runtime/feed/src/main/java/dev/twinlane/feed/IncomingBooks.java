package dev.twinlane.feed;

import dev.twinlane.api.TickKind;
import dev.twinlane.feed.book.Books;
import dev.twinlane.feed.book.ItchDecoder;
import dev.twinlane.feed.book.TickSink;
import dev.twinlane.wire.BookNews;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Books that are filled beside those in use, from the other site's copy or from a snapshot. They
 * give no ticks until they take over.
 */
final class IncomingBooks implements TickSink {
  private final TickSink user;
  private final List<String> symbols;
  private final Books books;
  private ByteBuffer unread = ByteBuffer.allocate(0);
  private boolean hasHalts;
  private boolean inUse;

  IncomingBooks(TickSink user, List<String> symbols) {
    this.user = user;
    this.symbols = symbols;
    books = new Books(this, symbols.size());
    books.repeatForLateReaders();
    symbols.forEach(books::book);
  }

  /** Takes the next bytes of a copy, which may end anywhere. */
  IncomingBooks take(byte[] part) {
    unread = ByteBuffer.allocate(unread.remaining() + part.length).put(unread).put(part).flip();
    if (!hasHalts && unread.remaining() >= symbols.size()) {
      hasHalts = true;
      books.restoreHalts(symbols.size(), unread);
    }
    if (hasHalts) {
      books.restoreOrders(unread);
    }
    return this;
  }

  /** Returns what fills them with a snapshot's messages, whose times mean nothing. */
  ItchDecoder snapshotDecoder() {
    take(Books.markStatusesUnknown(symbols.size(), new byte[symbols.size()]));
    return new ItchDecoder(books, false, sinceMidnightNs -> 0);
  }

  int orders() {
    return books.liveOrders();
  }

  /** Returns the books, whose ticks go to their user from now on. */
  Books takeOver(long timeNs) {
    books.showAll();
    books.advanceTo(timeNs);
    inUse = true;
    return books;
  }

  @Override
  public int number(String symbol) {
    return user.number(symbol);
  }

  @Override
  public boolean wantsDepth(int symbol) {
    return user.wantsDepth(symbol);
  }

  @Override
  public void onTick(long timeNs, int symbol, TickKind kind, long price, double size) {
    if (inUse) {
      user.onTick(timeNs, symbol, kind, price, size);
    }
  }

  @Override
  public void onNews(long timeNs, int symbol, BookNews kind, long price, long size) {
    if (inUse) {
      user.onNews(timeNs, symbol, kind, price, size);
    }
  }
}
