# The close of many orders sent no cancel

**Found by** a model testing sizes.

**How it showed.** With 110,000 resting orders, the gateway logged on again and again, and the venue got no cancel.

**Cause.** All cancels were numbered and written at once, and the socket drops a queue of 16 MiB.

**Fix.** A connection writes only while its backlog is under 256 KB. From version 4, cancels in bulk also keep to a
window of 512 numbers.

**Test.** `WithdrawalTest.moreThanTheSocketCanQueueIsWrittenOnOneConnection`,
`RouterTest.manyCancelsGoAtTheVenuesPaceUnderOneEpoch`

**Cost.** A login cancels at most 512 orders in a round trip, or 250 to 1,000 a second if the venue is slower.
