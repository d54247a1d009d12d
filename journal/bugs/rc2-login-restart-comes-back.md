# A repeated restart set a login's numbers back

**Found by** a model checking the record of requests.

**How it showed.** After the repeat, the venue refused every Logon as too low.

**Cause.** A restart renumbered even a login that was open.

**Fix.** From version 4 that is refused, since the venue agrees with the numbers of an open login. So is a repeat of the
same outgoing number within an hour, between two connections, unless the login has stopped.

**Test.** `SessionQuirksTest.aRepeatedRestartDoesNotRenumberALoginThatIsOpen`

**Cost.** None.
