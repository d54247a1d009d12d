package dev.twinlane.admin.client;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.Trouble;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.BooksMessage;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.admin.StatusMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * A rebuild stops trading until both replicas agree. So a strategy that is not suspended yet is
 * left alone while either of them could not take part.
 */
record RebuildGuard(
    Operator operator, Survey survey, int strategy, int lane, int worker, Duration timeout) {
  /** Throws if the rebuild must wait, and says for what. */
  void check() throws IOException {
    Optional<StatusMessage.LaneStatus> view = survey.lane(lane);
    String gone = view.map(StatusMessage.LaneStatus::goneSite).orElse("");
    for (Site site : Site.values()) {
      if (!isSuspended() && !gone.equals(site.label())) {
        requireReplica(site);
        requireLog(site);
      }
    }
  }

  /**
   * Throws unless the strategy is suspended, and the replica at {@code site} can save its state.
   */
  void checkAdoption(String name, Site site) throws IOException {
    if (!isSuspended()) {
      throw new BadInputException(name + " is not suspended, so there is nothing to adopt");
    }
    try {
      probe(site);
    } catch (IOException e) {
      throw new IOException(
          "nothing was done, since the replica at "
              + site.label()
              + " does not answer: "
              + e.getMessage(),
          e);
    }
  }

  private boolean isSuspended() {
    return survey.lane(lane).stream()
        .flatMap(known -> known.strategies().stream())
        .anyMatch(status -> status.strategy() == strategy && !status.suspended().isEmpty());
  }

  private void probe(Site site) throws IOException {
    List<String> endpoint = List.of(Names.endpoint(Names.worker(site, worker), lane));
    operator.insist(
        endpoint,
        new DeployMessage.Describe(strategy),
        BooksMessage.Books.class,
        StrategyClient.ATTEMPT,
        Duration.ZERO);
    operator.insist(endpoint, new AdminMessage.ProbeDisk(), timeout, Duration.ZERO);
  }

  private void requireReplica(Site site) throws IOException {
    try {
      probe(site);
    } catch (IOException e) {
      String until = "the replica at " + site.label() + " runs, and its disk answers: ";
      throw new IOException(refusal(until + e.getMessage()), e);
    }
  }

  /** A worker whose log node is away still answers, but replays nothing. */
  private void requireLog(Site site) throws IOException {
    String endpoint = operator.config().topology().logNodes().endpoint(site, lane);
    StatusMessage.LaneStatus log = survey.lanes().get(endpoint);
    if (log == null
        || !log.member().waiting().isEmpty()
        || log.member().has(Trouble.Kind.DISK_STALLED)) {
      throw new IOException(refusal(endpoint + " serves; twinlane status says more"));
    }
  }

  private static String refusal(String until) {
    return "nothing was done, since a rebuild would stop trading until " + until;
  }
}
