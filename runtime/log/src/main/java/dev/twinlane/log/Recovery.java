package dev.twinlane.log;

import dev.twinlane.log.store.LogStore;
import dev.twinlane.log.store.SyncCounter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Decides when a member that has restarted may vote and serve again. An old disk looks like a good
 * one. So unless the sync counter proves the disk current, the member must hear from both others
 * and fetch the better of their logs.
 *
 * <p>The counter knows only this machine, so one peer must also confirm that the member has not run
 * elsewhere since: see {@link Generations}.
 *
 * <p>In both cases a site first reads its whole log back, as long as {@link ReadBackPermit} allows.
 *
 * <p>Any heartbeat on a new {@link Session} counts as a peer's answer.
 */
final class Recovery {
  /** How long a peer that is expected may stay silent. */
  private static final long PATIENCE_NS = 1_000_000_000L;

  private final Member member;
  private final LogStore store;
  private final Answer[] answers = {new Answer(), new Answer()};
  private final DiskVerdict verdict;
  private final LastService lastService;
  private final ReadBackPermit readBackPermit;
  private boolean readsFirst;
  private boolean generationTaken;

  /** Whether it was vouched for before it had all that the answers showed. */
  private boolean vouchedBehind;

  private boolean crowded;
  private Phase phase = Phase.CATCHING_UP;

  Recovery(Member member) throws IOException {
    this.member = member;
    this.store = member.store;
    Ballot ballot = member.ballot;
    SyncCounter counter = store.writer.counter;
    Optional<SyncCounter.Reading> reading = counter.read();
    this.verdict = new DiskVerdict(store);
    this.readBackPermit = new ReadBackPermit(member);
    this.lastService = new LastService(member);
    boolean provedOld =
        reading
            .filter(r -> ballot.serial() < r.ballot() || !store.matches(r.position(), r.term()))
            .isPresent();
    raiseAlarms(provedOld);
    if (provedOld
        || ballot.damaged()
        || member.generations.damaged()
        || member.summaries.wasDamaged()
        || store.found.lostItsEnd
        || member.repair.foundDamage()) {
      verdict.condemnNow();
    }
    counter.ballotSynced(ballot.serial());
    counter.logSynced(store.last(), store.lastTerm());
    long generation = member.generations.own();
    if (reading.isPresent() && !verdict.unsound() && lastService.wasHereIn(generation)) {
      counter.enable();
      if (lastService.missing()) {
        store.writer.submit(() -> lastService.record(generation), () -> {});
      }
      phase = Phase.CONFIRMING;
    } else {
      counter.remove();
    }
    if (store.lastTerm() > ballot.term()) {
      ballot.raiseTerm(store.lastTerm());
      ballot.spend();
    }
  }

  private void raiseAlarms(boolean provedOld) {
    if (member.generations.damaged()) {
      member.alarm("the record of recoveries is damaged; taking it from the other members");
    }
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
    return phase == Phase.UNCOUNTED || phase == Phase.ENDED;
  }

  /**
   * Returns whether a site lacks entries that this member has heard of and had no room for. Its
   * disk may once have held them, so it votes as if it still did.
   */
  boolean knowsBetterThan(Peer site) {
    return vouchedBehind
        && (answers[0].beats(site.lastTerm, site.last)
            || answers[1].beats(site.lastTerm, site.last));
  }

  /** Returns whether the log that it fetches has crowded its disk, so that it has to trim. */
  boolean needsRoom() {
    return crowded && !member.lacksSummary();
  }

  /** Returns whether the disk has given any reason to read all of it before it is used. */
  boolean doubtsDisk() {
    return !ended() && (verdict.unsound() || store.found.endsEarly);
  }

  /**
   * Keeps the lowest log end that each peer has reported, since any one answer is enough. The
   * target then does not grow with a busy peer's log, and shrinks if the peer has lost an unsynced
   * tail.
   */
  void onAnswer(Peer peer) {
    Answer answer = answers[peer == member.peers[0] ? 0 : 1];
    if (!answer.given || answer.beats(peer.lastTerm, peer.last)) {
      answer.given = true;
      answer.lastTerm = peer.lastTerm;
      answer.last = peer.last;
    }
  }

  void poll() {
    if (member.generations.superseded()) {
      onSuperseded();
    }
    boolean answered = answers[0].given || answers[1].given;
    readsFirst =
        !ended() && answered && member.repair.unread().isPresent() && readBackPermit.lasts();
    if (phase == Phase.CONFIRMING && answered && !readsFirst) {
      trustCounter();
    } else if (phase == Phase.CATCHING_UP) {
      catchUp();
    } else if (phase == Phase.SYNCING
        && member.ballot.durable()
        && member.generations.durable()
        && store.durable() == store.last()) {
      record();
    } else if (phase == Phase.UNCOUNTED && mayCount()) {
      phase = Phase.ENDED;
      vouchedBehind = false;
      store.writer.submit(store.writer.counter::enable, () -> {});
    } else if (phase == Phase.UNCOUNTED) {
      reopenIfStuck();
    }
  }

  private void record() {
    phase = Phase.RECORDING;
    long generation = member.generations.own();
    boolean counted = mayCount() && !vouchedBehind;
    store.writer.submit(
        () -> {
          verdict.erase();
          lastService.record(generation);
          if (counted) {
            store.writer.counter.enable();
          }
        },
        () -> {
          phase = counted ? Phase.ENDED : Phase.UNCOUNTED;
          member.note(
              "recovered, up to position " + store.last() + " in term " + member.ballot.term());
        });
  }

  /**
   * Returns whether the sync counter may be enabled, which lets the next start skip recovery. A
   * peer must first have saved this generation, or another machine could take the same one. A
   * member that was vouched for must also have caught up, since a restart forgets the answers.
   */
  private boolean mayCount() {
    return (member.generations.savedBy(member.peers[0])
            || member.generations.savedBy(member.peers[1]))
        && !(vouchedBehind && (behind() || store.durable() < store.last()));
  }

  /**
   * Goes back to recovering if the only site that it could vote for has fallen silent. An operator
   * must then vouch again.
   */
  private void reopenIfStuck() {
    for (int i = 0; i < answers.length; i++) {
      Peer left = member.peers[1 - i];
      if (!member.peers[i].heardWithin(PATIENCE_NS) && left.active() && knowsBetterThan(left)) {
        answers[i] = new Answer();
        vouchedBehind = false;
        phase = Phase.CATCHING_UP;
      }
    }
  }

  private void trustCounter() {
    phase = Phase.ENDED;
    member.note("the disk is current, up to position " + store.last());
  }

  private void onSuperseded() {
    String news = "the disk is old, empty or damaged: this member has since run on another";
    if (phase == Phase.CONFIRMING) {
      store.writer.submit(store.writer.counter::remove, () -> {});
      phase = Phase.CATCHING_UP;
    } else if (phase != Phase.CATCHING_UP) {
      // The peer that confirmed the counter had not been told. The next start recovers.
      try {
        store.writer.counter.invalidate();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      throw new IllegalStateException("lane " + member.lane + ": " + news);
    }
    if (!verdict.unsound()) {
      member.alarm(news);
    }
    verdict.condemn();
    generationTaken = false;
  }

  private void catchUp() {
    member.puller.poll(behind() && !member.lacksSummary());
    if (member.repair.foundDamage()) {
      verdict.condemn();
    }
    crowded |=
        behind()
            && member.repair.sound()
            && store.bytes() > store.reserve.roomBytes() / member.limits.lanesPerDisk / 2;
    if (answers[0].given && answers[1].given) {
      takeGeneration();
      for (int i = 0; i < answers.length; i++) {
        answers[i].noted |= member.generations.notedBy(member.peers[i]);
      }
      if (answers[0].noted
          && answers[1].noted
          && !behind()
          && member.repair.sound()
          && !readsFirst) {
        settle();
      }
    }
  }

  private void takeGeneration() {
    if (!generationTaken) {
      generationTaken = true;
      member.generations.advance();
      Stream.of(answers).forEach(answer -> answer.noted = false);
    }
  }

  /**
   * Ends the catch-up. It gives up its vote in this term, since it may have voted before the
   * restart.
   */
  private void settle() {
    member.puller.poll(false);
    takeGeneration();
    member.ballot.spend();
    phase = Phase.SYNCING;
  }

  boolean behind() {
    return store.isBehind(answers[0].lastTerm, answers[0].last)
        || store.isBehind(answers[1].lastTerm, answers[1].last);
  }

  /**
   * Returns why an operator cannot vouch for the disk, or an empty string.
   *
   * @param moved whether the operator also says that no other machine has a copy of the disk
   */
  String vouchRefusal(boolean moved) {
    if (phase != Phase.CATCHING_UP && phase != Phase.CONFIRMING) {
      return "";
    } else if (verdict.unsound() || member.generations.superseded()) {
      return "the disk is not current: it was found old, empty or damaged, so both other members must answer";
    } else if (!answers[0].given && !answers[1].given) {
      return "no other member has answered, and one must, since it may know this disk for old";
    } else if (phase == Phase.CONFIRMING) {
      return "";
    } else if (behind() && !awaitsRoom()) {
      return "another member has a better log, which this one must get first";
    }
    return member
        .repair
        .problem()
        .or(() -> member.repair.unread().filter(any -> member.repair.suspect()))
        .or(() -> lastService.elsewhere().filter(any -> !moved).map(Recovery::copyLeftOn))
        .orElse("");
  }

  private static String copyLeftOn(String machine) {
    return "this disk last served on "
        + machine
        + ", where a copy would still pass as current; empty the node's data there, or reboot that"
        + " machine, and then vouch with --moved";
  }

  /**
   * Returns whether it waits for a silent peer or for room, and an operator could end the wait by
   * vouching.
   */
  boolean couldBeVouchedFor() {
    return phase == Phase.CATCHING_UP
        && (awaitsSilent(0) || awaitsSilent(1) || awaitsRoom())
        && vouchRefusal(true).isEmpty();
  }

  /** A full witness is always behind, and only a leader that it elects can free it. */
  private boolean awaitsRoom() {
    return member.site == null && behind() && member.puller.lacksRoom();
  }

  private boolean awaitsSilent(int index) {
    Answer answer = answers[index];
    return !answer.given || (generationTaken && !answer.noted && !member.peers[index].inTouch());
  }

  /** Stops waiting for answers. Call only if there is no {@link #vouchRefusal}. */
  void vouch() {
    if (phase == Phase.CATCHING_UP) {
      member.note("an operator vouched for the disk");
      vouchedBehind = behind();
      settle();
    } else if (phase == Phase.CONFIRMING) {
      trustCounter();
    }
  }

  /** Says what recovery waits for, or returns an empty string once it has ended. */
  String waitingFor() {
    if (readsFirst && (phase == Phase.CONFIRMING || (member.repair.sound() && !behind()))) {
      return "reading its log back, while the other site trades";
    } else if (phase == Phase.CONFIRMING) {
      return "waiting to hear from " + member.peers[0].node + " or " + member.peers[1].node;
    } else if (phase != Phase.CATCHING_UP) {
      return ended() ? "" : "syncing the recovered log";
    }
    for (int i = 0; i < answers.length; i++) {
      if (awaitsSilent(i)) {
        return "waiting to hear from "
            + member.peers[i].node
            + (verdict.unsound()
                ? ", since this disk is old, empty or damaged"
                : "; if that is gone for good and this disk is current, vouch for it");
      }
    }
    if (awaitsRoom() && couldBeVouchedFor()) {
      return "it has no room to catch up; give it more, or vouch for its disk if that is current";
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
    /** The counter fits the disk, and no peer has been heard yet. */
    CONFIRMING,
    CATCHING_UP,
    SYNCING,
    RECORDING,
    /** It serves, but a crash would make it recover again. */
    UNCOUNTED,
    ENDED
  }

  private static final class Answer {
    boolean given;
    boolean noted;
    long lastTerm;
    long last;

    boolean beats(long otherTerm, long otherLast) {
      return lastTerm > otherTerm || (lastTerm == otherTerm && last > otherLast);
    }
  }
}
