# NO22: `restore` refused a fleet of over 8 MiB

Found by the tester of the operator's tools, with 52 strategies of 20,000 symbols each.

**Cause.** All strategies went to the desk in one request.

**Fix.** They go in requests of up to 4 MiB.

**Test.** `RestoreTest.aFleetThatNoSingleRequestHoldsIsRestored`.

**Cost.** For such a fleet, the check that the workers have room is made for each request, so a lack of room can show after the first have started. The same command then finishes the job.
