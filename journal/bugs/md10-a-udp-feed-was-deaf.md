# Datagrams were thrown away after a long silence

**Found by** a model testing market data, on real processes.

**Seen.** A firm's UDP feed came back after 33 s, and both sites discarded it for almost 5 s.

**Cause.** Each silence counted as a failed logon, and the wait before the next decoder doubled.

**Fix.** On lines, a silence starts the next decoder at once. One that throws still waits.

**Test.** `OwnFeedTest.datagramsAreTakenAtOnceAfterALongSilence`.
