# NK1, NK2: after an outage, reports overtook the backlog of ticks

**How it showed.** A sound strategy was latched as a runaway after 20 s without a log (NK1). An order from `onClose` with a limit of 500 ms traded 12 s after the close (NK2).
Found by the tester of the clients.

**Cause.** The leader logged both streams as they arrived. One report moved log time to the present, where it stood while the old ticks were delivered. Rates and the age of
orders made at a session or a gap were counted from it.

**Fix.** `EarlyReports` holds a report that is over 100 ms ahead of the feed until the feed reaches its time. It gives way if the feed stands for 0.5 s, has ended its day, or ticks are paused
for lack of room, so a fill is never stuck. For those cases, from version 2 of the rules, sessions, gaps and breaches bear the feed's time, and a `RATE` denial is no breach while log time
leads the feed by over 0.5 s.

**Test.** Two cases in `SequencerTest`, and `ReportAheadOfFeedTest`.

**Cost.** While a leader's feed is late, fills and the log's answer to a fence are as late.

**Left.** After a feed that stood while reports went on, orders can be denied for `RATE` until the feed is level, and a fill in that time is hedged at the last prices known.
