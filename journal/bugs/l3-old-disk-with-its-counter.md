# L3: an old log disk passed as current

Found by a review. A log node went back to a machine that it had left, and that had not been rebooted. Its old disk passed as
current, committed entries were lost, and the lane halted for good.

**Cause.** The sync counter proves only that a disk is as one machine left it.

**Fix.** Each recovery takes a new generation, which both other members save. A member whose counter fits its disk still hears one of them before it
serves, and recovers if that one knows a later generation.

**Test.** `BadDiskTest`: `oldDiskThatComesBackWithItsOldCounterLosesNoCommit` and `diskLeftBehindCannotBeVouchedForAfterAReboot`. Both fail before the
fix. On real processes the node now raises "this member has since run on another", and the pause that was confirmed meanwhile stands.

**Cost.** One small file a lane, and one heartbeat's wait at each start.

## NC11: the same, with a stalled peer

The tester of the core found that the first fix lost the same data if one peer's disk hung during the move. Waiting for such a peer would keep the two sound members
from a majority, so it held the new generation only in memory. Once restarted, it confirmed the old disk.

A peer now also writes the generation to its scratch directory before it answers. That lasts as long as its sync counter, without which it must hear both others.
`peerWhoseDiskHungDuringTheMoveStillTellsTheOldDisk` and `peerWhoseDiskWasFullDuringTheMoveStillTellsTheOldDisk` fail without this, and so does the model `generations.pml`.

## The same, after a vouch

A `vouch` on the new machine tells only the peer that is in touch. When the node went back to its old disk, the other peer confirmed it, and both led one term twice.

Those two cannot tell this from two plain crashes, after which they must serve with no third member. So the vouch has to be what gives way.

**Fix.** `LastService` records on the disk where, and in which generation, it last served. On another machine a vouch is refused, and names the old one. Once that is emptied or
rebooted, `vouch --moved` is taken.

Extending `generations.pml` to copies and vouches showed two more ways to the same loss:

| Way | Rule |
|---|---|
| A copy of the newer disk goes back to the first machine, whose counter fits it. Two machines then hold one generation. | A counter speaks only for a disk that last served there, in the generation that it has now. |
| No peer hears of a vouch, so the next recovery elsewhere takes the same generation. | The counter is kept only once a peer has saved the generation. |

A vouch is also refused until one peer has answered, or an empty disk would take a generation that the peers know as current. The script of the tester who found that (NB4) now exits with 0 on real processes.

**Test.** The three `diskLeftBehind…LosesNoCommit` and `diskThatHasMovedIsVouchedFor…` in `BadDiskTest` fail without their rules, as does the model. On real processes, with a second scratch directory
for the second machine, the vouch was refused, `--moved` was taken, and a pause confirmed afterwards stood.

**Not taken.** Making two crashed members wait for the third, or for an operator.

**Cost.** One more small file a lane. A new host name, machine ID or scratch path counts as a move.

## A vouch for a member that had only crashed

A member whose counter fitted its disk took a vouch before any peer had answered. With a disk that was left behind, that lost no entry in the test below. The first peer to be heard named the later
generation, and the process stopped. The vouch gained nothing either, since a member that hears nobody is in no majority.

It is now refused, as for any other member that no peer has answered. `diskLeftBehindCannotBeVouchedForBeforeAPeerHasAnswered` fails without that. It was not run on real processes.

## What is left, and why

A machine that is restored from an image of its memory, taken before a reboot and a vouch, looks like one that never left
(`machineRestoredWithItsMemoryToBeforeAVouchLosesNoCommit`, expected to fail). So does one for which `--moved` was untrue.

Take two histories that begin with both sites' log nodes crashing, and end with both restarting while the witness is silent. In one, nothing happens between. In the other, South is rebooted, vouched for,
commits with the witness, and is put back from the image. North was down throughout, and the image undoes all that South could have noted, so both hold the same bytes in either history.
They must serve in the first, and so they serve in the second. Each way out needs a third party, or gives up the first history:

| Way | Price |
|---|---|
| Wait for the witness | Two crashes beside a silent witness stop trading until an operator vouches, who may know no more than the nodes. |
| Wait only after a long absence | The same for any long outage, and it rests on wall clocks, which may jump and which an image can set back. |
| Ask the exchange | It knows only of entries that led to a fence or an order. The lane already halts when a report shows such a loss. |
| Refuse every vouch while a peer is down | That is all that a vouch is for. |
