# Whole books after an overload, a loss or a restart

## The problem

Once both handlers had lost a message for good, their books stayed partial for the rest of the session. A restart of both sites in the afternoon did the same, since nobody replays half a day in time.
The copy of the books for the other site stopped the giver's thread while it was written, and the taker's while it was entered. At a few million messages a second, each stop overflowed the sockets.

## The copy for the other site

| Option | Verdict |
|---|---|
| Clone the arrays, and write them on another thread | No. Cloning 60 MB for a million orders still stops the ticks, and eight million take eight times as long. |
| Copy a page before its first change | No. Orders change at random places, so all pages would be copied in the first milliseconds. |
| **A mark on each order** | Chosen. A copy flips what the mark means. A walk writes 8,192 slots a round, and an order that changes before its turn is written first. It costs one test for each change. |

An order can move behind the walk, so the walk goes round until the count of unwritten orders is 0. The bytes are those of the last release, so mixed releases still exchange books.
The taker enters each part as it comes, into books beside its own. Its packets wait meanwhile, and it goes on from the middle of them.

## Snapshots

The handler speaks GLIMPSE 5.0 over SoupBinTCP. Only the first pages of Nasdaq's specification could be read. The end of a snapshot (`G`, and the next message's number in 20 characters) follows two independent public descriptions. No real server was tried.

**When.** A snapshot costs strategies a gap, so it is the last resort. A handler asks for one if its books are partial, if its waiting packets fill 192 MB, or if it has been behind for 1.5 s. It never asks while the other site's books are whole and current.
Time in a pause of the process does not count, nor does time in which it gains ground fast. If the server fails, the handler goes on with partial books as before, and asks again after 0.25 s, doubling up to 8 s.

**The numbers after it.** Two sites seldom get the same snapshot.

| Option | Verdict |
|---|---|
| Leap at the next message, as after a loss | No, on paper. Two leaps a millisecond apart are 31,250 numbers apart, so within 15 ms the sites would use the same numbers for other ticks. A lane that changed sites would miss ticks untold. |
| Let one site take the snapshot, and the other copy it | No. It needs an election, and fails in a split. |
| **Resume at the next multiple of 250 ms in the messages' time** | Chosen. Books that are whole at that time are equal, whichever snapshot they came from. Sites that resume at different times are 7.8 million numbers apart, and the later one's books win within a second. |

A heartbeat can also show that the round time has passed, so a quiet feed gets its quotes back too.

## What failed

The comparison with plain reference books got a GLIMPSE server. Its first 20 seeds held, and 9 of the first 500 did not.

- **A snapshot of the next session was taken for one of the present.** A snapshot names no MoldUDP64 session. Its number must now lie in what the lines have brought in the last second, and a line must show afterwards that its session still runs.
- **Waiting for a snapshot delayed the end of a session** that had ended with messages missing. It no longer does.
- [Five flaws](bugs/what-snapshots-found-in-the-feed.md) had needed a longer wait, or books that become whole again, to show.

Of 1,000 seeds, only 352 then differed from the reference. Partial books missed the trade of an order that had replaced an unseen one 108 ms after the gap. No message had named its locate code by then, so no reader could have told the symbol.
The reference had excused any order of the first 100 ms. It now excuses one only if it, or the last message that named its symbol, is from before the gap. Seed 352 holds under that rule, and runs in CI.

## On real processes

The lab ran 8,000 symbols, a million resting orders and 40 strategies through FIX, on 11 crowded cores. The rate went from 0.5 to 7 million messages a second for 10 s, which was over twice what a handler took there.
In that one run, each handler took a snapshot about once a second, and orders flowed again within 2 s of the overload's end. All promises but P9 held, which broke since 1,495 intents expired in a run with no fault.
At that rate, reading the sockets took nearly all of the thread, so the books hardly moved between two snapshots.

In another run, at a million messages a second, South's log node was killed, and later both. Every promise held. South had North's books 2.3 s after its handler started. After the death of both, the handlers had snapshots in 2.7 and 4.5 s.
But South took North's books once or twice too often. A copy took 2 s with cold code, and South gave up after 1 s of catching up from there. A slower handler might have done so for good, so gaining ground now counts.

In a third run the lab's lines to North were up to 1.6 s late. North could not follow 2 million messages a second through South alone, and took South's books 25 times in 8 s. A site without punctual lines now waits 5 s between copies.
These two changes were tested only with the fakes.
