# One table of the kinds of entry

## The problem

Tags came from a record's place in a list, and a replica's slots from an enum's order, so two branches that each added one got the same number with no conflict in the text.
What a kind meant was spread over five places. `ReplicaEntries`, `LaneState` and `LaneEvents` passed over a kind that they lacked, so a forgotten branch showed only as replicas that heard nothing.
Replay had 47 checks of a bare version number, and nothing said which belonged together.

## Options

| Option | Result |
|---|---|
| A map from tags to classes, and a table of kinds, each in one file | Not built. Every new entry would edit both. |
| A `switch` over the sealed family, which the compiler checks | Java 17 has it only as a preview. It would also make each class list some 30 kinds that it ignores. |
| **`@Tag` and `@Handling` on each record** | The codec walks the sealed family, and does not load with a missing or a shared tag. A subject can have its own file. |

The table decides, so it cannot go out of date: `Proposals`, `Commands`, `LaneState`, the workers' streams and the trail read it, and a class that it names throws if it has no branch.
`EntryKindsTest` gives each class a blank of each kind. The checks of a version became 23 named rules.

## What went wrong

The trail's old list of routine kinds lacked `Clock`, which was handled one branch earlier. The table says truly that clocks are not kept, so a second caller began to drop them, and kept entries lost their times.
`AuditTest` caught it, ten minutes after the commit, because only the nearest tests had been run.

## English as state

`Agreement` and `Decision` stored sentences in the lane's summary and compared them, so rewording a message changed behaviour. They now store `Suspension` and `Decision.Topic`.
`@Since` can only add a component, which would have left the sentence in the record for good. `@Formerly` reads older bytes as the old record and converts it, so the sentences live only in `FormerSummaries`.

With the states named, a hole was plain (Z3). Any later agreement cleared `NOT_DETERMINISTIC`, even one replica's own hash after `site-gone`, and the strategy traded again unasked.
Leaving it in that state was the first idea, but then it counts as unsettled for good, and a lone site must keep its log for a comparison that cannot come.
So it goes to `LEFT_ALONE` or `AGREED_AGAIN`, which only `rebuild` ends. The lane's state is a function of the log, so this holds from version 3 on.
