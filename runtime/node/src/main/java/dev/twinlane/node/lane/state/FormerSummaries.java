package dev.twinlane.node.lane.state;

import dev.twinlane.io.Since;
import dev.twinlane.io.Site;
import dev.twinlane.node.lane.state.Decision.Topic;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;

/** Parts of a lane's summary as earlier releases stored them. The texts here are their formats. */
final class FormerSummaries {
  private static final String DIFFERED = "its replicas differed at position ";
  private static final String HOPELESS =
      "its replicas differ even when rebuilt: it is not deterministic";

  private static final Map<String, Suspension> SUSPENSIONS =
      Map.of(
          "",
          Suspension.NONE,
          "an operator asked",
          Suspension.ASKED,
          HOPELESS,
          Suspension.NOT_DETERMINISTIC,
          HOPELESS + ". They are rebuilt once more, since a site cannot keep their log",
          Suspension.RECHECKING,
          "it seemed not deterministic. Its replicas agree again, and `rebuild` lets it trade",
          Suspension.AGREED_AGAIN,
          "it was retired, and the log to rebuild it is gone",
          Suspension.ABANDONED);

  private static final Map<String, Topic> TOPICS =
      Map.of(
          "reduce-only of", Topic.REDUCE_ONLY,
          "the handover of north worker", Topic.NORTH_HANDOVER,
          "the handover of south worker", Topic.SOUTH_HANDOVER,
          "the maintenance of", Topic.MAINTENANCE,
          "the drain of worker", Topic.DRAIN,
          "strategy", Topic.PLACE,
          "site", Topic.SITE_GONE);

  private static final String SENT = "was sent to worker ";

  private FormerSummaries() {}

  record WordedAgreement(
      long agreed,
      long agreedHash,
      long rebuild,
      String suspended,
      List<Agreement.Published> waiting,
      @Since(3) Optional<Site> alone)
      implements Supplier<Agreement> {
    @Override
    public Agreement get() {
      boolean differed = suspended.startsWith(DIFFERED);
      return new Agreement(
          agreed,
          agreedHash,
          rebuild,
          differed
              ? Suspension.DIFFERED
              : Objects.requireNonNull(SUSPENSIONS.get(suspended), suspended),
          differed ? Long.parseLong(suspended.substring(DIFFERED.length())) : 0,
          waiting,
          alone);
    }
  }

  record WordedDecision(String topic, String scope, String effect, String operator, long position)
      implements Supplier<Decision> {
    @Override
    public Decision get() {
      int value = effect.equals("was begun") || effect.equals("was declared gone") ? 1 : 0;
      return new Decision(
          Objects.requireNonNull(TOPICS.get(topic), topic),
          scope,
          effect.startsWith(SENT) ? Integer.parseInt(effect.substring(SENT.length())) : value,
          operator,
          position);
    }
  }
}
