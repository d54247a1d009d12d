# OP8: two equal fleet entries traded different symbols

Found by a review. After an edit of `symbols`, one entry's symbol 1 was S1, and the other's S2.

**Cause.** A fleet file listed only the subscribed symbols, while dropped ones kept their indexes.

**Fix.** A symbol's place in the list is its index, or the entry is refused. `dropped` names those that get no ticks, and `fleet` and `show` print it.

**Test.** `FleetTest.mistakesAreRefusedWholeHoweverAFileNamesItsJar`. The first case, `apply-shifts-symbols.sh`, now passes.

**Cost.** A file that leaves out a dropped symbol before a subscribed one is refused until it is printed again.
