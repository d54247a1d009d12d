# An order got its gross and net shares in turns

**Found by.** A model testing the firm's book, on real processes.

**How it showed.** A buy of half the limit in an empty group was denied 20 times of 20.

**Cause.** The wish for a measure was dropped once the order fitted it, though another measure denied the order. The
allotter then took that share back.

**Fix.** A denied request wants all its measures, until one passes.

**Test.** `EvasionTest.anOrderThatOneShareDeniesStillWantsTheOthers`.

**Cost.** None.
