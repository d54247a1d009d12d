# A message from the future, read later

A feed handler gives a message that is over a second ahead of the clock the time of the one before. That was the one step from messages to ticks that depended on when they were read.

**How it showed.** It was found by reading. `FeedHandlerTest` then gave two different ticks under one number in three of four cases. A handler that was paused or restarted read a stamp 1.5 s ahead once it was credible.
And a restarted one believed a stamp 30 minutes ahead, since it had not yet heard the venue's clock.

**Fix.** The numbers leap before and after each run of such messages. Two handlers that judge alike leap alike, and their lanes notice nothing. Two that differ share no number from there on,
and the existing rule for two numberings makes one take the other's books. A lane that has read past a leap of the handler it turns to hears of a gap. Until the venue's clock is heard, the machine's stands in.

| Option not built | Why not |
|---|---|
| Believe a jump only when the next message confirms it | It needs no clock, but the first tick after each quiet second would be late or look old. |
| In a replay, judge a message by the one after it | It differs from the live verdict when several bad stamps come together, or the feed is quiet after one. |
| Have the twins exchange their verdicts | Each tick after a jump would wait for the other site, and two restarted handlers have none. |
