# Names, and the review's five worst

A review of `d0432f56` found renames that had stopped at the class: variables still said `hosted`, `seats` and `spine`. Four classes were called `Relay`, and many
others were named by a metaphor, such as `Rift`, `Guesses`, `Luggage` or `Heritage`. A reader had to open each to learn what it was for.

About 80 classes were renamed in one commit. A name that the manual also uses was qualified and not replaced, so `Licence` became `EarlyWriteLicence` and `Track`
became `StrategyTrack`. Entries kept their names, since `log dump` prints them.

The renames were made on the text, and not by a compiler. That went wrong once in a way that still compiled: `hosted` became `strategy` in a method whose parameter
had that name, so a record was compared with a string. Error Prone's `EqualsIncompatibleType` caught it before it was merged.

## The five worst

The review does not list all its classes, so the first two rows count one choice of classes, with their successors, at both commits.

| Subject | Lines at `d0432f56` | Lines after the renames | |
|---|---|---|---|
| Choosing the better site | 1,902 | 1,956 | See [one judge](one-judge.md). The witness's `TieBreak` remains. |
| Deciding what may be deleted | 2,857 | 2,660 | The rule itself, `LastStarts`, went from 135 lines to 50. |
| Whether a change failed (`ChangeHistory`) | 100 | 183 | The log [now says so](outcomes-of-changes.md). |
| The sandbox | 4,056 | 4,261 | See [hidden state](hidden-state.md). |
| The report of unhedged legs | 637 | 885 | 643 of those lines only replay older logs, in `engine/former`. |

So only one of the five is smaller than it was.
