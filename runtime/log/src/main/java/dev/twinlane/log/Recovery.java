package dev.twinlane.log;

import dev.twinlane.log.store.LogStore;
import dev.twinlane.log.store.SyncCounter;
import java.io.IOException;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The restart rule. An old disk looks like a good one, so unless the sync counter proves its disk
 * current, a member hears both others and gets the best of their logs before it takes part.
 *
 * <p>A {@link Session} is the probe, and any heartbeat on it is an answer.
 */
final class Recovery {
  private final Member member;
  private final LogStore store;
  private final Answer[] answers = {new Answer(), new Answer()};
  private final boolean provedOld;
  private Phase phase = Phase.CATCHING_UP;

  Recovery(Member member) throws IOException {
    this.member = member;
    this.store = member.store;
    Ballot ballot = member.ballot;
    SyncCounter counter = store.writer.counter;
    Optional<SyncCounter.Reading> reading = counter.read();
    provedOld =
        reading
            .filter(r -> ballot.serial() < r.ballot() || !store.matches(r.position(), r.term()))
            .isPresent();
    raiseAlarms();
    counter.ballotSynced(ballot.serial());
    counter.logSynced(store.last(), store.lastTerm());
    if (reading.isPresent() && !provedOld && member.repair.problem().isEmpty()) {
      counter.enable();
      phase = Phase.ENDED;
      member.note("the disk is current, up to position " + store.last());
    } else {
      counter.remove();
    }
    if (store.lastTerm() > ballot.term()) {
      ballot.raiseTerm(store.lastTerm());
      ballot.spend();
    }
  }

  private void raiseAlarms() {
    if (member.ballot.damaged()) {
      member.alarm("the record of term and vote is damaged; taking them from the other members");
    }
    if (member.summaries.wasDamaged() || member.lacksSummary()) {
      member.alarm("the summary of the trimmed log is damaged or missing");
    }
    if (provedOld) {
      member.alarm("the disk is old, empty or damaged: it lacks what this member had synced");
    } else if (store.found.endsEarly) {
      member.alarm(
          "the log is torn or damaged after position "
              + store.last()
              + "; the rest must come from the other members");
    }
  }

  boolean ended() {
    return phase == Phase.ENDED;
  }

  /**
   * Any one answer from each peer will do, so the lowest counts: a busy peer's log cannot run away,
   * and one that lost an unsynced tail is not waited for.
   */
  void onAnswer(Peer peer) {
    Answer answer = answers[peer == member.peers[0] ? 0 : 1];
    if (!answer.given
        || peer.lastTerm < answer.lastTerm
        || (peer.lastTerm == answer.lastTerm && peer.last < answer.last)) {
      answer.given = true;
      answer.lastTerm = peer.lastTerm;
      answer.last = peer.last;
    }
  }

  void poll() {
    member.puller.poll(phase == Phase.CATCHING_UP && behind() && !member.lacksSummary());
    if (phase == Phase.CATCHING_UP) {
      boolean sound = member.repair.sound();
      if (answers[0].given && answers[1].given && !behind() && sound) {
        settle();
      }
    } else if (phase == Phase.SYNCING
        && member.ballot.durable()
        && store.durable() == store.last()) {
      phase = Phase.COUNTING;
      store.writer.submit(
          store.writer.counter::enable,
          () -> {
            phase = Phase.ENDED;
            member.note(
                "recovered, up to position " + store.last() + " in term " + member.ballot.term());
          });
    }
  }

  /** An earlier life may have voted in the highest term heard. */
  private void settle() {
    member.puller.poll(false);
    member.ballot.spend();
    phase = Phase.SYNCING;
  }

  private boolean behind() {
    return store.isBehind(answers[0].lastTerm, answers[0].last)
        || store.isBehind(answers[1].lastTerm, answers[1].last);
  }

  /** Returns why an operator's word cannot be taken, or an empty string. */
  String vouchRefusal() {
    if (phase != Phase.CATCHING_UP) {
      return "";
    } else if (provedOld) {
      return "the disk is not current: it lacks what this member had synced";
    } else if (behind()) {
      return "another member has a better log, which this one must get first";
    }
    return member.repair.problem().orElse("");
  }

  /** Returns whether it waits for a silent peer, and would take an operator's word instead. */
  boolean couldBeVouchedFor() {
    return phase == Phase.CATCHING_UP
        && Stream.of(answers).anyMatch(answer -> !answer.given)
        && vouchRefusal().isEmpty();
  }

  /** Stops waiting for answers. Call only if there is no {@link #vouchRefusal}. */
  void vouch() {
    if (phase == Phase.CATCHING_UP) {
      member.note("an operator vouched for the disk");
      settle();
    }
  }

  /** Says what recovery waits for, or returns an empty string once it has ended. */
  String waitingFor() {
    if (phase != Phase.CATCHING_UP) {
      return ended() ? "" : "syncing the recovered log";
    }
    for (int i = 0; i < answers.length; i++) {
      if (!answers[i].given) {
        return "waiting to hear from "
            + member.peers[i].node
            + (provedOld
                ? ", since this disk is old, empty or damaged"
                : "; if that is gone for good and this disk is current, vouch for it");
      }
    }
    if (member.repair.problem().isEmpty() && member.repair.suspect() && !behind()) {
      return "reading the whole log back, since this disk has shown damage";
    }
    return member
        .repair
        .problem()
        .map(problem -> "waiting for a sound copy: " + problem)
        .orElse(
            "catching up from position "
                + store.last()
                + " to "
                + Math.max(answers[0].last, answers[1].last));
  }

  private enum Phase {
    CATCHING_UP,
    SYNCING,
    COUNTING,
    ENDED
  }

  private static final class Answer {
    boolean given;
    long lastTerm;
    long last;
  }
}
