package dev.twinlane.engine;

import dev.twinlane.api.Tick;
import dev.twinlane.api.TickKind;
import dev.twinlane.engine.sandbox.Meter;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Ticks;
import org.agrona.DirectBuffer;

/**
 * Where a replayer stands, and the entry that it is applying. All its replicas share one, so a tick
 * is decoded once however many strategies get it.
 */
public final class ReplayCursor implements Tick {
  public final Replayer.Listener listener;
  final Order scratch = new Order();

  public long position;
  public Order.Cause cause = Order.Cause.COMMAND;
  public long causeTimeNs;

  /** The meter of the thread that is applying the entry. */
  Meter meter = Meter.current();

  long firstTickWord;
  long secondTickWord;

  /** The tick's symbol, as the strategy now being called numbers it. */
  int symbol;

  /** The time of the last clock entry applied, or 0. */
  long clockNs;

  /** See {@link BacklogReader#interrupt}. */
  boolean interrupted;

  ReplayCursor(long position, Replayer.Listener listener) {
    this.position = position;
    this.listener = listener;
  }

  /** Storing a reference reads the collector's card table, which is seldom in the cache. */
  void takeThreadsMeter() {
    if (!meter.isOfThisThread()) {
      meter = Meter.current();
    }
  }

  /** Shows the {@code i}th tick of a run, without moving the position. */
  void readTick(DirectBuffer buffer, int run, int i) {
    firstTickWord = buffer.getLong(Ticks.at(run, i));
    secondTickWord = buffer.getLong(Ticks.at(run, i) + Long.BYTES);
    causeTimeNs = Ticks.baseTimeNs(buffer, run) + Ticks.timeOffsetNs(secondTickWord);
  }

  /** Shows the tick of a {@link Backlog}'s entry, without moving the position. */
  void readTick(long[] words, int entry) {
    long sizeAndSymbol = words[entry + 3];
    symbol = (int) sizeAndSymbol;
    firstTickWord = words[entry + 2];
    secondTickWord = Ticks.secondWord(Ticks.size(sizeAndSymbol), 0, 0);
    causeTimeNs = words[entry + 1];
  }

  public void causedBy(Order.Cause kind, long timeNs) {
    cause = kind;
    causeTimeNs = timeNs;
  }

  @Override
  public int symbol() {
    return symbol;
  }

  @Override
  public TickKind kind() {
    return Ticks.kind(firstTickWord);
  }

  @Override
  public long price() {
    return Ticks.price(firstTickWord);
  }

  @Override
  public long size() {
    return Ticks.size(secondTickWord);
  }

  @Override
  public long timeNs() {
    return causeTimeNs;
  }
}
