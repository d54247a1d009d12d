# A repeated restart set a login's numbers back

**Found by** a model checking the record of requests.

**How it showed.** After the repeat, the venue refused every Logon as too low.

**Cause.** A restart renumbered even a login that was open.

**Fix.** From version 4 that is refused, since the venue agrees with the numbers of an open login. A repeat that meets
the login between two connections still renumbers it.

**Test.** `SessionQuirksTest.aRepeatedRestartDoesNotRenumberALoginThatIsOpen`

**Cost.** None.
