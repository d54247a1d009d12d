# Judging a group's loss

**The problem.** Lane 0's leader added up the profits that replicas had last reported. Those had no time, and went by each replica's own prices. So a slow or retired member hid five times the limit, two members that offset each other were stopped for a loss that they never had, and without lane 0 nothing was judged.

Only the last option was built. The others were weighed by reasoning.

| Option | Why not |
|---|---|
| A time on each usage, and hold the group while one is old | One overloaded strategy would stop the firm, though its loss can be known. |
| Each replica reports a history of its profit | It gives figures of one time, but nothing for a replica that is slow or down. |
| Shares that lapse unless lane 0 renews them | A group that lies in one sound lane would stop with lane 0, and renewals would fill every log. |
| Confirm a sum before the stop | Prices that swing give a wrong sum twice. |
| **Log nodes value the positions, and every leader judges** | Chosen. |

A usage lists what is held. A log node reads the committed ticks and fills anyway, so it knows each member's profit at any point of the log. All lanes share a feed, so at each 200 ms of its time every leader tells the others its figures. A group is stopped when two such cuts in a row show the loss. One would do but for the ticks of a pair that straddle a cut.

Positions are kept out of the lane's summary, which has a size limit. So a log node that has restarted needs one usage of each member that holds anything. A member that gives none, or a lane that gives no figures, makes its groups unjudged: they open nothing, and cancel nothing. That begins after 3 s and three failure timeouts, and the age of figures goes by log time, so that neither a failover nor a night holds a group.

A retired strategy's next day must start from the right price, so the leader also logs the prices that it misses, and the lane keeps taking those ticks.

**The cost.** With any group, a log node looks at each tick once more, and a usage grows by 28 bytes a position. With a limit on the loss, each lane sends its strategies' names and profits to every other five times a second. None of this was timed.
