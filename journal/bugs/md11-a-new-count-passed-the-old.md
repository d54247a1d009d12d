# A publisher's new count passed for repeats

**Found by** a model testing market data, on real processes.

**Seen.** A UDP publisher began to count anew after 60 messages. 59 trades and a bid vanished with no gap.

**Cause.** Old numbers end the connection only after 1 s. The new count had passed the old by then.

**Fix.** `Recount` watches each line. If its numbers go back by more than disorder explains, and then rise one by one to where they were, strategies hear a gap and the decoder asks for a snapshot.

**Options.** Taking the new count at once would give trades twice whenever old messages are sent again on a line.

**Cost.** A source that sends everything again up to the present gives a needless gap.

**Test.** `FeedTrialTest.aNewCountThatSoonPassesTheOldIsAGapAndOldMessagesSentAgainAreNone`.
