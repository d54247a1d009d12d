package dev.twinlane.wire;

import dev.twinlane.io.Link;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** The part of the feed that one subscriber gets. Every source sends its ticks through one. */
public final class Selection {
  private final Link link;
  private final MutableDirectBuffer part = new ExpandableArrayBuffer();

  /** Null for all. */
  private @Nullable Symbols symbols;

  public Selection(Link link) {
    this.link = link;
  }

  /** Takes and confirms a choice. The source must also end the subscription. */
  public void take(StreamMessage.Select choice) {
    symbols = Symbols.fromBytes(choice.symbols());
    StreamMessage.CODEC.send(link, new StreamMessage.Selected());
  }

  /** Returns whether a symbol is chosen, or in the report stream a strategy. */
  public boolean has(int number) {
    return symbols == null || symbols.oneIfHas(number) == 1;
  }

  /**
   * Sends a run's chosen ticks. It goes even with none, so that the subscriber sees no gap. Returns
   * how many it sent.
   */
  public int send(DirectBuffer run, int count) {
    if (symbols == null) {
      link.send(run, 0, Ticks.at(0, count));
      return count;
    }
    part.putBytes(0, run, 0, Ticks.HEADER_BYTES);
    int kept = symbols.filter(run, 0, count, part, 0);
    link.send(part, 0, Ticks.at(0, kept));
    return kept;
  }
}
