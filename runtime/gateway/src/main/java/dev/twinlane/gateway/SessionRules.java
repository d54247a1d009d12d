package dev.twinlane.gateway;

import dev.twinlane.gateway.fix.FixVersion;
import dev.twinlane.gateway.fix.Tags;
import dev.twinlane.io.BadInputException;
import java.util.List;
import java.util.Set;

/**
 * What a venue asks of the sessions, beyond FIX itself.
 *
 * @param rate how many messages a second it takes on one order login, or 0 if it sets no limit
 * @param logonTags added to each Logon
 * @param headerTags added to the header of every message
 * @param resetFlag whether the first Logon after a reset must carry ResetSeqNumFlag
 * @param fullBook whether market data is asked for in full depth, and not as the top of the book
 * @param logonGapNs the least time between two Logons of one login, or 0
 * @param forgetsSessionMessages whether a new connection may count on from the last application
 *     message of each direction, as at a backup address that hears only of those
 * @param pricesFrom the venue whose ticks stand in for those of one that only takes orders, or
 *     empty
 */
public record SessionRules(
    int rate,
    List<Field> logonTags,
    List<Field> headerTags,
    TradingCalendar calendar,
    boolean resetFlag,
    boolean fullBook,
    FixVersion version,
    long logonGapNs,
    boolean forgetsSessionMessages,
    String pricesFrom,
    Failover failover) {
  public static final String WHY_NUMBERS_MUST_LAST =
      "a venue that starts its numbers anew at each Logon cannot show which orders it received before"
          + " a connection broke, so an order could be lost or sent twice. Ask it for numbers that last"
          + " all day";

  public static final int MAX_RATE = 1_000_000;
  public static final SessionRules NONE =
      new SessionRules(0, List.of(), List.of(), TradingCalendar.NONE, false);

  /** A field with a fixed value, which is empty if a Logon is to lack the field. */
  public record Field(int tag, String value) {
    private static final int MAX_VALUE_LENGTH = 256;
    private static final Set<Integer> SECRET =
        Set.of(Tags.RAW_DATA, Tags.PASSWORD, Tags.NEW_PASSWORD);
    private static final Set<Integer> RESERVED =
        Set.of(
            Tags.BEGIN_STRING,
            Tags.BODY_LENGTH,
            Tags.CHECK_SUM,
            Tags.MSG_SEQ_NUM,
            Tags.MSG_TYPE,
            Tags.POSS_DUP_FLAG,
            Tags.SENDER_COMP_ID,
            Tags.SENDING_TIME,
            Tags.TARGET_COMP_ID,
            Tags.POSS_RESEND,
            Tags.ENCRYPT_METHOD,
            Tags.HEART_BT_INT,
            Tags.ORIG_SENDING_TIME);

    public Field {
      if (SECRET.contains(tag)) {
        throw new BadInputException(
            "tag "
                + tag
                + " is secret, and every user can read these settings; use venue-passwords");
      } else if (tag == Tags.RESET_SEQ_NUM_FLAG) {
        throw new BadInputException(
            "tag " + tag + " is the gateway's to set: " + WHY_NUMBERS_MUST_LAST);
      } else if (tag < 1 || RESERVED.contains(tag)) {
        throw new BadInputException("tag " + tag + " is the gateway's to set");
      } else if (!value.matches("[ -~]{0," + MAX_VALUE_LENGTH + "}")) {
        throw new BadInputException(
            "the value of tag "
                + tag
                + " must be at most "
                + MAX_VALUE_LENGTH
                + " printable ASCII characters");
      }
    }
  }

  public SessionRules {
    logonTags = List.copyOf(logonTags);
    headerTags = List.copyOf(headerTags);
    if (rate < 0 || rate > MAX_RATE) {
      throw new BadInputException("a venue's rate is at most " + MAX_RATE + " messages a second");
    }
  }

  public SessionRules(
      int rate,
      List<Field> logonTags,
      List<Field> headerTags,
      TradingCalendar calendar,
      boolean resetFlag) {
    this(
        rate,
        logonTags,
        headerTags,
        calendar,
        resetFlag,
        false,
        FixVersion.FIX_4_4,
        0,
        false,
        "",
        Failover.NONE);
  }

  public SessionRules with(Failover other) {
    return new SessionRules(
        rate,
        logonTags,
        headerTags,
        calendar,
        resetFlag,
        fullBook,
        version,
        logonGapNs,
        forgetsSessionMessages,
        pricesFrom,
        other);
  }
}
