package dev.twinlane.gateway;

import dev.twinlane.io.Environment;

/**
 * The gateway's estimate of the venue's time, in nanoseconds since 1970. It never goes back, and
 * never lies behind a time that the venue or the other site has named, so a clock that is slow
 * makes no order look young.
 *
 * <p>A time that is ahead would stay in the log for good. So this takes the wall clock's reading
 * only once another clock agrees, and goes on from the log's time until then. It runs at the wall
 * clock's rate, and ignores its jumps. But a jump forward may mean that this machine was suspended,
 * so for a moment the clock is {@linkplain #doubtNs in doubt}.
 */
public final class GatewayClock {
  private static final long SAMPLE_GAP_NS = 10_000_000L;

  /** A reading that took longer was interrupted, and would look like a jump. */
  private static final long LONGEST_READING_NS = 200_000L;

  private static final long JUMP_NS = 2_000_000L;

  /** Two readings agree if they are this close, since one of them has been on its way. */
  private static final long AGREEMENT_NS = 100_000_000L;

  /** How far the venue's timestamps may pull this clock ahead once it is set. */
  private static final long MOST_AHEAD_NS = 1_000_000_000L;

  /** No delay on the way explains a difference of this much. */
  private static final long WRONG_NS = 5_000_000_000L;

  /** A lead over the wall clock shrinks by one part in this, or each pull would count for ever. */
  private static final long DECAY = 10_000;

  /** A lead is given back quickly once the venue's times have fallen short of it for this long. */
  private static final long SUPPORT_NS = 500_000_000L;

  /** By so much they may fall short, for their time on the way. */
  private static final long SLACK_NS = 10_000_000L;

  /** Within this of hearing the venue or the other site again, it has heard the present time. */
  private static final long DOUBT_NS = 100_000_000L;

  /** A site that hears nobody for this long has no login left to write on. */
  private static final long LONGEST_DOUBT_NS = 3_000_000_000L;

  /** A pulse names a time up to this far ahead of its site's clock. */
  private static final long PULSE_LEAD_NS = 25_000_000L;

  /** A reading that may have waited for longer shows nothing. */
  private static final long OLDEST_READING_NS = 3_000_000_000L;

  private static final long LONGEST_SUSPENSION_NS = 86_400_000_000_000L;

  private final Environment environment;

  // Each is added to the monotonic clock. The steady one leaves out jumps and pulls.
  private long wallOffsetNs;
  private long steadyOffsetNs;
  private long offsetNs;

  private Source source = Source.NONE;
  private long sampledNs;
  private long lastNs;

  // What the offset would be if the last jump forward was true, and until when it may be.
  private long suspectedOffsetNs;
  private long doubtEndsNs = Long.MIN_VALUE;
  private long jumpedNs;

  /** The highest offset that this clock has had of late. */
  private long highestOffsetNs;

  /** Whether the doubt is that another's time has leapt ahead, and the wall clock has not. */
  private boolean overtaken;

  // The highest offsets that the venue's times have shown, in the present span and the one before.
  private long venueOffsetNs = Long.MAX_VALUE;
  private long formerVenueOffsetNs = Long.MAX_VALUE;
  private long spanEndsNs = Long.MIN_VALUE;

  /** What it was set by. */
  private enum Source {
    NONE,
    ANOTHER_CLOCK,
    WALL_CLOCK
  }

  public GatewayClock(Environment environment) {
    this.environment = environment;
    // Read in this order, an interruption makes the clock slow, which the venue's times mend.
    long wallNs = environment.wallClockNs();
    sampledNs = environment.nowNs();
    wallOffsetNs = wallNs - sampledNs;
    steadyOffsetNs = wallOffsetNs;
  }

  /** Returns 0 until any time is known to be reached. */
  public long timeNs() {
    long nowNs = environment.nowNs();
    if (nowNs - sampledNs >= SAMPLE_GAP_NS) {
      sample(nowNs);
    }
    lastNs = lastNs == 0 ? 0 : Math.max(lastNs, nowNs + offsetNs);
    return lastNs;
  }

  /** Returns by how much it may be slow, because the monotonic clock may just have stood still. */
  public long doubtNs() {
    long nowNs = environment.nowNs();
    if (environment.wallClockNs() - nowNs - wallOffsetNs > JUMP_NS) {
      sample(nowNs);
    }
    return nowNs < doubtEndsNs ? Math.max(0, suspectedOffsetNs - offsetNs) : 0;
  }

  /** Like {@link #doubtNs}, and counts a suspension that may have stopped the wall clock too. */
  public long mostSlowNs() {
    return doubtNs() + (overtaken && environment.nowNs() < doubtEndsNs ? LONGEST_SUSPENSION_NS : 0);
  }

  public boolean hasHeardNobodyInDoubt() {
    return environment.nowNs() + DOUBT_NS < doubtEndsNs;
  }

  /** Returns whether others may go by it. */
  public boolean isSure() {
    return isSet() && doubtNs() <= 2 * JUMP_NS;
  }

  /** Returns whether it shows the present, and not just a time that has passed. */
  public boolean isSet() {
    return source != Source.NONE;
  }

  /** Returns the best guess at the present, which nothing may have confirmed. */
  public long readingNs() {
    return isSet() ? timeNs() : environment.wallClockNs();
  }

  /**
   * Hears what another clock has just read.
   *
   * @param ageNs how long ago that may have been, as when this process was paused
   * @param decisive whether that is the venue's, or one that is set, and so outweighs the wall
   *     clock
   */
  public void onReading(long theirNs, long ageNs, boolean decisive) {
    if (source == Source.WALL_CLOCK || ageNs > OLDEST_READING_NS) {
      return;
    }
    long wallNs = environment.wallClockNs();
    long aheadNs = wallNs - theirNs;
    // A reading's age may explain a difference, but does not undo one that another has shown.
    long mostAheadNs = source == Source.NONE ? Math.max(AGREEMENT_NS, ageNs) : AGREEMENT_NS;
    if (aheadNs >= -AGREEMENT_NS && aheadNs <= mostAheadNs) {
      set(wallNs, Source.WALL_CLOCK);
    } else if (source == Source.NONE && decisive) {
      set(theirNs, Source.ANOTHER_CLOCK);
      if (Math.abs(aheadNs) > WRONG_NS) {
        environment.alarm(
            "this machine's wall clock is %d s %s, so the gateway does not go by it"
                .formatted(Math.abs(aheadNs) / 1_000_000_000, aheadNs > 0 ? "ahead" : "behind"));
      }
    }
  }

  private void set(long presentNs, Source by) {
    highestOffsetNs = presentNs - environment.nowNs();
    onReached(presentNs);
    source = by;
    steadyOffsetNs = presentNs - environment.nowNs();
  }

  /** Somebody's clock is known to have reached a time. */
  public void onReached(long reachedNs) {
    if (reachedNs > timeNs()) {
      lastNs = reachedNs;
      offsetNs = reachedNs - environment.nowNs();
      if (isSet()
          && offsetNs > highestOffsetNs + SLACK_NS
          && reachedNs > environment.wallClockNs() + SLACK_NS) {
        doubt(environment.nowNs(), 0);
        overtaken = true;
      }
      highestOffsetNs = Math.max(highestOffsetNs, offsetNs);
    }
  }

  private void doubt(long nowNs, long jumpNs) {
    overtaken &= nowNs < doubtEndsNs;
    suspectedOffsetNs = (nowNs < doubtEndsNs ? suspectedOffsetNs : offsetNs) + jumpNs;
    doubtEndsNs = nowNs + LONGEST_DOUBT_NS;
    jumpedNs = nowNs;
  }

  /**
   * Hears the other site's pulse. One that was made after a jump shows whether that was true.
   *
   * @param notBeyondNs a time that the other's clock had not passed
   * @param madeAfterNs on this machine's monotonic clock
   */
  public void onPulse(long notBeyondNs, long madeAfterNs) {
    onHeard();
    if (Math.abs(notBeyondNs - timeNs()) < Math.min(mostSlowNs() / 2, PULSE_LEAD_NS)
        && madeAfterNs >= jumpedNs) {
      doubtEndsNs = Long.MIN_VALUE;
    }
  }

  /** The venue has told its time in answer to a question, which settles any doubt before that. */
  public void onAnswer(long askedNs) {
    doubtEndsNs = askedNs >= jumpedNs ? Long.MIN_VALUE : doubtEndsNs;
  }

  /** Notes that a way is open. What it reads on waking has waited in a socket, and shows none. */
  public void onHeard() {
    long nowNs = environment.nowNs();
    if (nowNs - jumpedNs > SAMPLE_GAP_NS) {
      doubtEndsNs = Math.min(doubtEndsNs, nowNs + DOUBT_NS - SAMPLE_GAP_NS);
    }
  }

  /** Hears a time of the venue's, from either site, which shows whether a pull still holds. */
  public void onVenueTime(long venueNs) {
    long nowNs = environment.nowNs();
    if (venueNs == 0) {
      return;
    } else if (nowNs >= spanEndsNs) {
      spanEndsNs = nowNs + SUPPORT_NS;
      formerVenueOffsetNs = venueOffsetNs;
      venueOffsetNs = Long.MIN_VALUE;
    }
    venueOffsetNs = Math.max(venueOffsetNs, venueNs - nowNs);
  }

  /** Returns what it would read if nobody had pulled it, or 0 until it is set. */
  public long ownNs() {
    return isSet() ? environment.nowNs() + steadyOffsetNs : 0;
  }

  /**
   * The other site pulls this clock up to its own time again and again. To give that lead back in
   * between would make this clock leap each time, which workers take for a standstill of theirs.
   */
  public void onOthersOwnTime(long theirNs) {
    if (theirNs != 0) {
      venueOffsetNs = Math.max(venueOffsetNs, theirNs - environment.nowNs());
    }
  }

  /** Returns a timestamp of the venue, or the latest time that it can plausibly stand for. */
  public long believe(long venueNs) {
    onHeard();
    onVenueTime(venueNs);
    if (venueNs <= lastNs) {
      return venueNs;
    }
    long nowNs = environment.nowNs();
    long believedNs =
        Math.min(venueNs, Math.max(timeNs(), nowNs + plausibleOffsetNs() + MOST_AHEAD_NS));
    if (nowNs < doubtEndsNs) {
      onReached(believedNs); // The log may take longer than the doubt lasts.
    }
    return believedNs;
  }

  /** A jump forward may be true, as after a machine was suspended, if the venue bears it out. */
  private long plausibleOffsetNs() {
    return Math.max(steadyOffsetNs, wallOffsetNs);
  }

  private void sample(long nowNs) {
    long measuredNs = environment.wallClockNs() - nowNs;
    if (environment.nowNs() - nowNs > LONGEST_READING_NS) {
      return;
    }
    long elapsedNs = nowNs - sampledNs;
    long movedNs = measuredNs - wallOffsetNs;
    long mostDriftNs = JUMP_NS + elapsedNs / 8;
    // A pause can hide a step, and a time that is ahead cannot be taken back.
    if (movedNs >= -mostDriftNs && movedNs <= Math.min(mostDriftNs, AGREEMENT_NS / 2)) {
      offsetNs += movedNs;
      steadyOffsetNs += movedNs;
    } else {
      environment.note(
          "the wall clock jumped by " + movedNs / 1_000_000 + " ms, which the gateway ignores");
      if (movedNs > 0) {
        doubt(nowNs, movedNs);
      }
    }
    if (Math.abs(measuredNs - offsetNs) <= AGREEMENT_NS) {
      // Others have borne out any jump forward, so it is no pull. Their times fall short by their
      // way here, so if they bear out most of it, the wall clock gives the rest.
      if (isSet() && offsetNs - steadyOffsetNs > measuredNs - offsetNs) {
        offsetNs = Math.max(offsetNs, measuredNs);
      }
      steadyOffsetNs = Math.max(steadyOffsetNs, Math.min(offsetNs, measuredNs));
    }
    wallOffsetNs = measuredNs;
    highestOffsetNs = Math.max(offsetNs, highestOffsetNs - elapsedNs / DECAY);
    sampledNs = nowNs;
    offsetNs -= Math.max(0, Math.min(offsetNs - steadyOffsetNs, elapsedNs / DECAY));
    if (isSet() && nowNs < spanEndsNs + SUPPORT_NS) {
      giveBackRefutedLead(Math.min(elapsedNs, 2 * SAMPLE_GAP_NS));
    }
  }

  /** It runs at an eighth of its rate while it is ahead of both its own time and the venue's. */
  private void giveBackRefutedLead(long elapsedNs) {
    long shownNs = Math.max(venueOffsetNs, formerVenueOffsetNs);
    if (shownNs < offsetNs - SLACK_NS && steadyOffsetNs < offsetNs) {
      long floorNs = Math.max(steadyOffsetNs, shownNs + SLACK_NS);
      offsetNs = Math.max(floorNs, offsetNs - elapsedNs * 7 / 8);
    }
  }
}
