package dev.twinlane.admin.health;

import dev.twinlane.feed.FeedControl;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The alerts of the feed handlers. A feed may be silent while the market is closed. */
final class FeedAlerts {
  private FeedAlerts() {}

  static List<Alert> of(Map<String, FeedControl.Status> handlers) {
    List<Alert> alerts = new ArrayList<>();
    handlers.forEach(
        (endpoint, handler) -> {
          String node = handler.label(endpoint);
          for (FeedControl.Line line : handler.lines()) {
            if (!line.problem().isEmpty() || (handler.marketOpen() && !line.heard())) {
              String text =
                  line.problem().isEmpty() ? "no packet of the session arrives" : line.problem();
              alerts.add(
                  Alert.of(AlertKind.FEED_LINE_SILENT, node + " at " + line.address(), text));
            }
          }
          if (handler.behind()) {
            alerts.add(
                Alert.of(
                    AlertKind.FEED_BEHIND,
                    node,
                    "it waits for message %d, and is %d behind"
                        .formatted(handler.nextMessage(), handler.missing())));
          }
          if (handler.timeErrorNs() != 0) {
            alerts.add(
                Alert.of(
                    AlertKind.FEED_TIME_WRONG,
                    node,
                    "its messages' times are %d s %s the venue's clock, so it gives no ticks"
                        .formatted(
                            TimeUnit.NANOSECONDS.toSeconds(Math.abs(handler.timeErrorNs())),
                            handler.timeErrorNs() > 0 ? "ahead of" : "behind")));
          }
          if (!handler.wholeBooks() && handler.marketOpen()) {
            alerts.add(
                Alert.of(
                    AlertKind.FEED_BOOKS_PARTIAL,
                    node,
                    "messages were lost, so it gives no depth, and only quotes that trades have proved"));
          }
        });
    return alerts;
  }
}
