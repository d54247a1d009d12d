# A price parameter was rounded in silence

A tester's lead: `Parameters.price` read 0.00004 as 0.

**Cause.** A price has 4 decimals, and nothing compared it with the text.

**Fix.** The trial before a deployment or a change refuses a new value that the code reads as a price and that no price equals. So do the harness and a backtest.
The call itself returns what it did, so old logs replay as before.

**Test.** `HarnessTest.aPriceThatWouldBeRoundedIsRefused`.

**Cost.** None. A value that is first read in a later callback is still rounded.
