package dev.twinlane.log;

import java.util.List;

/**
 * One lane on one member, as an operator sees it.
 *
 * @param role {@code recovering}, {@code follower}, {@code candidate} or {@code leader}
 * @param waiting why the member is not serving, or empty
 * @param alarms what needs attention now, such as the witness nearing its quota
 * @param syncP50Ns the median time of a write and its sync, since the process started
 */
public record MemberStatus(
    int lane,
    String role,
    long term,
    long firstPosition,
    long lastPosition,
    long commitPosition,
    long storedBytes,
    String waiting,
    List<String> alarms,
    long syncP50Ns,
    long syncP99Ns) {}
