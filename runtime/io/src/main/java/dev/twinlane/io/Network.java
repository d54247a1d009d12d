package dev.twinlane.io;

import java.util.Map;
import java.util.function.Predicate;

/**
 * Authenticated, ordered, framed connections. An <em>endpoint</em> names one agent, such as {@code
 * north.log/0} or {@code witness}; the part before any slash is its node.
 */
public interface Network {
  /** Accepts links for {@code service} from the nodes that {@code allowed} admits. */
  void listen(String service, Predicate<String> allowed, LinkHandler handler);

  /**
   * Starts to connect. The handler later gets {@code onOpen}, or {@code onClose} if that fails; on
   * a silent network it may get neither for {@link Link#SILENCE_LIMIT_NS}.
   */
  Link connect(String endpoint, String service, LinkHandler handler);

  /** Returns the bytes of all frames sent so far to each node, if this network counts them. */
  default Map<String, Long> sentBytes() {
    return Map.of();
  }
}
