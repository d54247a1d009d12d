# SR9: one desk's full disk failed commands at random

Found by a review. Two of ten commands failed with `not done, since it cannot be recorded`, beside a healthy desk.

**Cause.** A command tried only the desk that answered first.

**Fix.** An action that a desk did not start for that reason goes to the next best (`Detour`). No other failure is repeated, since the action may have been done.

**Test.** `DetourTest` fails whichever desk is asked first, so it needs no luck. It fails without the detour. The case `full-desk-disk-blocks-commands.sh` passes.

**Cost.** None while the desks are well.
