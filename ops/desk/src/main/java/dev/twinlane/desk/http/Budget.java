package dev.twinlane.desk.http;

import java.util.Map;

/**
 * What the requests of one kind may take of a desk. A request takes its rooms in the order of these
 * components, so no two can wait for each other. All budgets together fit a desk's heap of 512 MB.
 *
 * @param pending the bytes of requests that are not answered yet, but for their large bodies
 * @param bodies the bytes of large bodies
 * @param tokens the tokens of JSON bodies, each of which becomes about 60 bytes of objects
 * @param queues whether a request waits for a thread. If not, it is refused
 */
record Budget(Room pending, Room bodies, Room tokens, Room threads, boolean queues) {
  /** About what the server holds of a request without a body. */
  static final int REQUEST_BYTES = 8 << 10;

  /** Bodies with no more than these are bounded well enough by the threads. */
  static final int FEW_TOKENS = 1024;

  private static final long PENDING_BYTES = 1088L * REQUEST_BYTES;

  static Map<Route.Kind, Budget> ofEachKind() {
    Budget actions = of(40 << 20, 5 << 19, new Room(64, 4, 64), true);
    return Map.of(
        Route.Kind.READ, of(0, 0, new Room(64, 4, 64), true),
        Route.Kind.EXPORT, of(0, 0, new Room(8, 1, 8), false),
        Route.Kind.STREAM, of(0, 0, new Room(32, 1, 32), false),
        Route.Kind.ACTION, actions,
        Route.Kind.UPLOAD, actions,
        Route.Kind.SIGNAL, of(20 << 20, 1 << 20, new Room(64, 4, 64), true),
        Route.Kind.URGENT, of(0, 0, new Room(Long.MAX_VALUE, 0, 64), true));
  }

  private static Budget of(long bytes, long tokens, Room threads, boolean queues) {
    return new Budget(
        new Room(Long.MAX_VALUE, 0, PENDING_BYTES),
        new Room(bytes, 0, bytes / 5),
        new Room(tokens, 16 * FEW_TOKENS, tokens / 5),
        threads,
        queues);
  }
}
