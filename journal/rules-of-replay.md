# Changing what replay computes

## The problem

Four fixes (B2, B4, B5, B6) change what a replica decides or stores. A log of `451312d` must still give its hashes and orders, and a strategy
that was deployed then must come under the fixes with no operator's step. Three of the fixes also need memory that the old layout lacks: both quotes of
each symbol, today's fills, and later the table of linked groups.

## Options

Only the third was built. The first two were ruled out by reading the code.

| Option | Why not, or why |
|---|---|
| A version in each `Deployment`, raised by a `Change` that the leader logs | A change runs the strategy's own code and can fail, and a failed change leaves the old deployment in force. So the unsafe rules would stay exactly where code is broken. It also copies the state while the strategy trades, and takes a change number from under the operator. |
| A new layout version, converted when a snapshot is loaded | A word's hash depends on its offset. Moving the strategy's state changes every hash, at a position that differs between twins. |
| **`Entry.Rules` in the log, and a tail behind the strategy's state** | A zero word adds nothing to the hash. So a memory with a zeroed tail hashes as the old one did, and nothing is written there before the entry. Adopting runs no strategy code, moves nothing and cannot fail. |

Each leader logs `Rules` when its term begins. That needs no state in the log node, and a repeat changes nothing. It is logged again behind each
deployment, in the same batch, since a new replica sees nothing from before its start. The entry carries log time, which is also the fix for B4.

An old snapshot is too short for the tail, so it is copied once into a larger memory as it is loaded, before the replica trades.

## What nearly went wrong

- A replica that replayed from its start knows the quotes before the entry, and a twin that resumed from an old snapshot does not. They would deny different
  orders. Adoption therefore forgets the quotes. `BooksTest` has both twins.
- A deployment's bytes are in the hashed memory. When `Deployment` gained `instruments`, the codec would have written old ones as version 2, and changed every old hash.
  One with no instruments is still written as version 1.
- The simulator planted divergence in a memory's last word, taking it to be unused. That word is now the runtime's, and seed 1 failed at once.
- Version 0 counts writes that change nothing towards a change's budget, so its path keeps those writes.

## Evidence

The first kept cluster has one market maker, deployed before the open, whose positions were never set. `0.1.0-first-rules.zip` was made by a build of
`451312d` with a second strategy that meets the old faults: deployed during the day, with its open's order cancelled unsent, 173 of 346 requests denied by a band of 1 bp, and its
position set twice. `KeptFormatsTest` replays it to the same orders, state and hashes, starts it from its snapshots, trades a second day, and then replays across the entry.
The old overflow is in no fixture.

## Tests that changed with it

| Change | As strict? |
|---|---|
| The simulator lets the open repeat straight after `Rules`, in place of straight after a deployment | Looser by one case: the start of a term |
| Divergence is planted in the last word of the strategy's state | Yes |
| A small replica may take 10,000 bytes beside its state, up from 5,500 | No. The tail is new memory. |
