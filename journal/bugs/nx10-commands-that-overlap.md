# NX10: overlapping commands overfilled a worker, or left `apply` half done (partly open)

**Found by** a model reading the code of the fleet.

**Seen.** A command checked the room and its strategies, rehearsed for seconds or minutes, and then logged lane by lane. Whatever another operator did meanwhile was seen only by the lane that it touched.

**Cause.** No lane sees all of a worker or of a fleet file, and nothing put the commands in an order.

**Fix.** Lane 0's leader hands out one turn at a time. A command takes it after its rehearsals, checks the room and tries its changes in all lanes again, logs, and gives it back. So a race during the rehearsals refuses the whole command. The turn is not logged and lapses after 3 s of silence, so that a dead desk blocks nobody. Logging it would gain little, since the other lanes could not fence a holder that has lost it.

**A pause in between.** A pause, a flatten or a resume takes a change's number and leaves the deployment alone, and no step ends a pause. So a step that is refused for that is given the next number, and the `apply` finishes.

**The turn outlived its command.** A thread gave it back, and a command with no desk could exit first. The next one then waited 3 s. The command now waits for that thread.

**Open.** A retirement, a change of lanes, a change of a symbol, or one small change that has waited 5 s takes no turn, and can still come between two entries of an `apply`. Making a pause or a flatten wait would delay a stop behind a rollout, and a change that may have traded cannot be taken back. A commit in two phases has the same choice, once a stop meets a held strategy. The answer says how far it got, and a repeat finishes it. Two commands can also both hold the turn if its leader changes, or a desk stands still, just then.

**Test.** `RolloutTest.aChangeDuringTheRehearsalsLeavesAllUndone`, the case after it, `GrowthCheckTest` and `TurnsTest`. On real processes, an `apply` waited for a turn that was held, and a `pause` did not. No real worker was filled. `RolloutTest.aRivalChangeAfterTheLastCheckLeavesAllDoneOrAllUndone` is marked.

**Cost.** A few requests for each change, and a survey for one that takes room. Turns begin with cluster version 4.
