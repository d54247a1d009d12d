# Bugs found in the log

| Symptom | Found by | Cause | Fix |
|---|---|---|---|
| Both sites recovered for ever, behind a witness that had dropped what they lacked | The random-fault test, in 2 of its first 1,500 seeds | With South down, North trimmed entries that South lacked, so the witness had to skip them. North's disk was then wiped, and it had the only copy. | The log never trims past the floor, whatever its owner asks. |
| No leader for over 20 s, with round trips of 600 ms | `electsAndRecoversWhenRoundTripsTakeSixTimeouts` | A pull brought one frame for each round trip. | A pull streams a whole window. |
| The witness raised each quota alarm several times | The quota test | A write in flight was counted twice, so usage went back and forth over the threshold. | Only bytes not yet handed to the writer are added to the segments' size. |
| `log verify` found damaged segments in the archive | A `corrupt` fault on real processes | Old segments were read only once, after a start, and trimming did not wait even for that. A peer that had trimmed the positions answered with its summary, so the damage was forgotten and archived. | `ExitCheck` reads each segment before it goes. That alone would repair little, since both sites trim at about the same time, so a peer now supplies copies from its archive too. What cannot be repaired is archived with an alert, since holding it would fill the disk. |

## Do the tests see a dropped rule?

Fourteen mutants were made by editing a copy of the source: one for each rule of the commit model that has a
counterpart here (acknowledging and deciding while recovering share one check), and one for a leader that commits an
older term's entry. The random-fault test, at 150 seeds, caught only four. `RulesTest` and the scripted tests caught
thirteen. The survivor, announcing before the sync, showed only when a second batch waited behind a write;
`leaderAnnouncesOnlyWhatItHasSynced` now catches it.

## An acknowledgement that had no link

Seed 2014472, one of 50,000, stopped a lane for good. A follower synced a new leader's first entry while its link was down, and counted the
acknowledgement as sent. Usually the next batch brings another, but a leader appends nothing until that entry commits. Nothing now counts as told without a link.
The fix shifts the seed's course, so the proof is `followerAcknowledgesOnANewLinkWhatItSyncedWithoutOne`. The scripted tests had never broken a link between a write and its sync.
