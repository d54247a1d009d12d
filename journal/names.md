# Names, and the review's five worst

A review of `d0432f56` found renames that had stopped at the class: variables still said `hosted`, `seats` and `spine`. Four classes were called `Relay`, and many
others were named by a metaphor, such as `Rift`, `Guesses`, `Luggage` or `Heritage`. A reader had to open each to learn what it was for.

About 80 classes were renamed in one commit. A name that the manual also uses was qualified and not replaced, so `Licence` became `EarlyWriteLicence` and `Track`
became `StrategyTrack`. Entries kept their names, since `log dump` prints them.

The renames were made on the text, and not by a compiler. That went wrong once in a way that still compiled: `hosted` became `strategy` in a method whose parameter
had that name, so a record was compared with a string. Error Prone's `EqualsIncompatibleType` caught it before it was merged.

A second pass found the same fault again: the classes had their new names, but variables still said `materials`, `shipment`, `family`, `shelf` and `almanac`. They were found by comparing each variable's name
with its type's names in the history. `baggage` stays, since it is a field of a logged entry.

## Files with two jobs

| File | Lines before | After | What moved out |
|---|---|---|---|
| `Harness` | 673 | 519 | The deployment's terms, to `DeploymentTerms`. `Harness.Builder` extends that class, because users' tests name it. |
| `AdminMessage` | 646 | 105 | Six subjects, such as `StatusMessage` and `HaltMessage` |
| `Replica` | 610 | 558 | Throwaway replicas, to `Trials`; reading a snapshot's deployment, to `DeploymentRecord` |
| `OrderDesk` | 573 | 400 | The order that a strategy fills in, to `OrderTicket` |
| `ArchiveKeeper` | 516 | 459 | Which positions can be read, to `ArchivedSpans` |

`Entry` was not split. A trial with a file each for twins, for hosts and for entries that only stored logs hold left it at 390 lines, but touched 83 files that other changes were using.

Splitting adds imports and headings, so the total grew. Tags and encodings did not change, and the traces of 12 seeds, and of 6 at a FIX venue, were the same before and after.

A search for runs of six repeated lines found 807 pairs, of which 32 were the same to the letter. Those that were read were declarations of options, lists of fields and interface methods,
except one: the exchange and `StreamService` both parsed a subscriber's requests, which `StreamDemand` now does.

## The five worst

The review does not list all its classes, so the first two rows count one choice of classes, with their successors, at both commits. They were counted right after the renames.

| Subject | Lines at `d0432f56` | Lines later | |
|---|---|---|---|
| Choosing the better site | 1,902 | 1,956 | See [one judge](one-judge.md). The witness's `TieBreak` remains. |
| Deciding what may be deleted | 2,857 | 2,660 | The rule itself, `LastStarts`, went from 135 lines to 50. |
| Whether a change failed (`ChangeHistory`) | 100 | 186 | The log [now says so](outcomes-of-changes.md). |
| The sandbox | 4,056 | 4,268 | See [hidden state](hidden-state.md). |
| The report of unhedged legs | 637 | 1,284 | 643 lines only replay older logs, in `engine/former`. `GroupTable` has 396, and `Unhedged` 245. |

So only one of the five is smaller than it was. An earlier count gave 885 for the last row, because it left out `GroupTable`.

The last three were read again for something that could go without changing behaviour. Nothing of any size could:

- **Outcomes of changes.** `ChangeHistory` is stored in summaries, and must read the logs and summaries from before outcomes as well as today's. Moving the old form behind `@Formerly` would change what is written, and need a full stop at the upgrade.
- **The sandbox.** Each of its two analyses refuses jars that the other admits, and each price of the JDK's work is a rule of replay.
- **Unhedged legs.** Nearly all of `engine/former` decides hashed words of older logs. `GroupTable` cannot leave the replica, since reduce-only asks it whether an order is a hedge.

The review's savings assumed that the old mechanism could be deleted. While stored logs must replay to the same hashes, a new mechanism comes on top of the old one.
