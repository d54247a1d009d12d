package dev.twinlane.node.link;

import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.Names;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.agrona.DirectBuffer;

/**
 * At the witness, passes what a log node says of the trading side to the others of its site. They
 * may be cut from each other, but one that trades without the other site reaches the witness.
 */
public final class SideRelay implements LinkHandler {
  public static final String SERVICE = "sides";

  /** Beyond this a count is dropped, since another follows soon. */
  public static final long MAX_BACKLOG_BYTES = 4 << 10;

  /** The newest comes first, since a node that restarts may leave dead links behind. */
  private final List<Link> links = new ArrayList<>();

  private SideRelay() {}

  public static void listen(Environment environment) {
    environment.network().listen(SERVICE, Names::isLogNode, new SideRelay());
  }

  @Override
  public void onOpen(Link link) {
    links.add(0, link);
  }

  @Override
  public void onFrame(Link from, DirectBuffer buffer, int offset, int length) {
    Set<String> told = new HashSet<>(Set.of(from.peer()));
    for (Link to : links) {
      if (!Names.atOppositeSites(to.peer(), from.peer())
          && to.backlogBytes() < MAX_BACKLOG_BYTES
          && told.add(to.peer())) {
        to.send(buffer, offset, length);
      }
    }
  }

  @Override
  public void onClose(Link link) {
    links.remove(link);
  }
}
