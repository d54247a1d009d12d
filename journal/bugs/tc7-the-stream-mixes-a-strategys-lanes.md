# TC7: the stream gives a strategy's rows out of order after a change of lanes (open)

**Found by** a model testing the stream's readers.

**Seen.** A strategy traded on three days, and changed lanes each night. Read from its start, the stream gave the days as 2, 1, 3. No row was lost.

**Cause.** `OrderStream.poll` steps through the lanes independently. No fix was tried.

**Test.** `StreamOverLanesTest`, expected to fail.
