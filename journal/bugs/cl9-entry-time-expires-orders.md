# A quote's own time made orders expire

**Found by** a model testing the clients and feeds.

**Seen.** The next best offer took the top with the time at which it was made. Every order on it expired.

**Cause.** A refresh gave each quote its MDEntryTime.

**Fix.** A quote that was made over 5 ms before its message bears the message's time.

**Test.** `FixMarketDataTest.aQuoteThatWasMadeLongAgoHoldsAsItIsSent`.

**Cost.** A delay inside the venue, before it stamps the message, no longer counts towards a quote's age.
