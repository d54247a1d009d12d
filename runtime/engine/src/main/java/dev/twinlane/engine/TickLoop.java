package dev.twinlane.engine;

import dev.twinlane.api.Context;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;

/**
 * The loops over a backlog's ticks. {@link TickLoops} gives each class of strategy a copy of this
 * class, in which the compiler sees one target for each call and can inline it. Only this class is
 * copied, so it must have no nested class.
 */
final class TickLoop implements TickLoops.Loop {
  @Override
  public int deliver(Runner runner, long[] words, int first, int end) {
    Strategy code = runner.code;
    Context context = runner.context;
    Tick tick = runner.shown(runner.cursor());
    int at = first;
    runner.beginTick(words, at);
    do {
      at += Backlog.ENTRY_WORDS;
      try {
        code.onTick(context, tick);
      } catch (Throwable bug) {
        runner.abort(Callback.TICK.name(), bug);
        break;
      }
    } while (runner.nextTick(words, at, end));
    return at;
  }

  @Override
  public int hint(Runner runner, Prefetcher prefetcher, long[] words, int first, int end) {
    Strategy code = runner.code;
    ReplayCursor cursor = runner.cursor();
    Tick tick = runner.shown(cursor);
    int at = first;
    try {
      do {
        if (Backlog.isTick(words, at)) {
          cursor.readTick(words, at);
          code.prefetch(tick, prefetcher);
        }
        at += Backlog.ENTRY_WORDS;
      } while (at < end && prefetcher.hasRoom());
    } catch (Throwable bug) {
      runner.stopHints();
      return end;
    }
    return at;
  }
}
