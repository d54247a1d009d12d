# Whatever ends a restraint names what it saw

## Problem

A request without `seen` could end a later halt (NK10, NK44). The desk guessed what its sender had seen from its own pauses, in 132 lines that three testers in turn got past, and could not see a delay on a link at all.
A halt with a key but no `newKey` was given again under a second ID. The dashboard sent nothing with Halt or Hand over, so a frozen desk carried them out on waking (Z9).

## Decision

`seen` is required wherever a restraint can end, and the guessing is gone. That breaks programs, but no other fix exists. `set` and the like need it too: it was optional for them at first, but a stale `set` can loosen a limit that was tightened since.
A resume used to end a fault that it did not name if there was nothing else to end. One that was given for a running strategy, and held up, could so end a later fault, and it is now refused.
A key that the log has had counts as confirmed only by a leader's word, so one halt has one ID.

## A halt that is late

| Rule | Against |
|---|---|
| One key for a dialog, carried to the other desk | An operator who opens the other desk by hand draws another key. |
| Drop a halt after a deadline | A desk that pauses for a moment would drop the only halt. |
| Drop a halt if a lifting is newer than `seen` | A page is up to 2 s old, and asking the log first would slow every halt. |
| **Drop it only if it is late, and all that it would stop was lifted since** | A halt that is repeated and lifted within the page's 0.2 s of grace still binds, which is the safe side. |

A halt in time takes no extra step, and any doubt carries it out.

## Old news (Z12)

A lane remembered 1,024 halts, and a node that returned with an older one had it logged again. Dating a latch cannot fix that: a node that knows nothing of the log must be able to latch a new halt, and dropping by age would lose one that
was confirmed and never logged. Looking IDs up in the audit trail would be exact, but makes a halt wait for a disk. So a lane remembers 65,536, which is 512 KiB of its summary at most. Workers are told the latest 1,024, and any other when they propose it.
This is a limit, not a proof.

Alarms that a node meets while it catches up after a start are printed as notes. One that both sites first meet then has only its note and its alert.

## What the log now keeps

- The witness's maintenance, which an empty disk lost (NO23). Its own file and message are gone.
- Why an intent was cancelled, in a field that cancellations did not use. Times alone could not tell an order that was held back from one that the exchange refused as too late (LD12).

`explain` had its own copy of the rules for halts, which erred past eight (NO50). It now replays them through `HaltState`.

## What failed

The first version took any number as `seen`. A huge one, which is the obvious way for a script to get past the refusal, ended every later halt again. The desk now asks how far the log goes, and refuses a position beyond it.
