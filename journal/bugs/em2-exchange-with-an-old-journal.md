# EM2: an exchange with an old journal halted nothing

**How it showed.** With both copies of its journal old, the exchange used report numbers again. The leader dropped those reports, and a strategy held 5 shares where the exchange had 4.
Found by a review.

**Cause.** `Sequencer` compared only the source's ID, which an old copy keeps.

**Fix.** Heartbeats name the exchange's life: when it started, and which report was then the next. The leader logs each life before anything from it, and halts the lane if its cursor is past
a new life's first report. That holds even if the exchange has since made more reports than it lost. A heartbeat that shows fewer reports than this leader has taken halts the lane too.

**Test.** `ExchangeRolledBackTest`, which failed before, and three cases in `SequencerTest`.

**Cost.** Sixteen bytes or so in a heartbeat, and `Entry.Sources` gains a component. The first life heard after an upgrade is taken on trust.

**A second restart.** At first a heartbeat named only the present life. So an exchange that went back, passed the lost numbers and restarted again, all unheard, hid the loss;
a second case in `ExchangeRolledBackTest` showed that. Now each start is an entry of the journal, a new link gets the earlier ones before its first heartbeat, and the leader judges by the first life after the one that it logged.
Putting the chain in every heartbeat would have been simpler, but heartbeats leave every 4 ms and the chain grows with each restart.

**Not taken.** Comparing the cursor with any heartbeat: a new leader may read old heartbeats from a slow link, and would halt a sound lane.

**Rerun.** `exchange-rolled-back.sh` exits with 0 on real processes: both lanes halt, and `positions` says INCOMPLETE.
