package dev.twinlane.wire;

import dev.twinlane.io.Link;
import dev.twinlane.io.MalformedException;

/** Which items of a stream one subscriber has asked for. Every source keeps one for each link. */
public class StreamDemand {
  public final Selection selection;

  /** The number of the next item to send. */
  public long next;

  /** Its credit ends before this number. */
  public long until;

  public StreamDemand(Link link) {
    selection = new Selection(link);
  }

  /** Applies a subscription, a selection or credit. Returns false for any other message. */
  public final boolean take(StreamMessage message) {
    if (message instanceof StreamMessage.Subscribe subscribe) {
      MalformedException.check(subscribe.from() >= 0, "a subscription starts below 0");
      next = subscribe.from();
      until = subscribe.until();
    } else if (message instanceof StreamMessage.Select choice) {
      selection.take(choice);
      until = 0;
    } else if (message instanceof StreamMessage.Credit credit) {
      until = Math.max(until, credit.until());
    } else {
      return false;
    }
    return true;
  }
}
