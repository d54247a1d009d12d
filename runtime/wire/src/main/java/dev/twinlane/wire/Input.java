package dev.twinlane.wire;

import java.util.List;

/**
 * The streams that a lane's leader turns into entries. Each numbers its items, and the lane keeps a
 * cursor for each. Summaries store those in this order, so a new input goes last.
 */
public enum Input {
  FEED(StreamMessage.FEED),
  REPORTS(StreamMessage.REPORTS);

  public static final List<Input> ALL = List.of(values());

  private final String service;

  Input(String service) {
    this.service = service;
  }

  /** Returns its name, under which the venue serves it. */
  public String service() {
    return service;
  }
}
