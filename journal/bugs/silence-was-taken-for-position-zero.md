# A command was refused for a false reason when a lane was silent

**Found by** a model reading the code, after `RollbackTest` had failed on a machine short of memory with "one was deployed meanwhile by admin".

**Cause.** A command notes how far each lane's log goes, and undoes nothing that comes later. If no log node answered within 2 s, it noted position 0. Every change in that lane then looked newer than the command.

**Fix.** Position 0 means unknown. Where it would decide, in the client or at the leader, the command ends with exit code 1 and says that the lane did not answer. Lanes that a command does not concern may still be silent.

**Not chosen.** Asking again until the timeout. A late answer can hold a halt that was given after the command, which a `lift` would then end. Only the second half of an `apply`, which chooses its own moment, asks again.

**Other queries with a default.**

| Query | Now |
|---|---|
| The result of a request from before a change of lanes gave up after 2 s, and called it forgotten. | It asks until the timeout, and then says that no replica answers. |
| A command with no desk waited 1 s for the symbols, and then went by the configured names. A ticker may be another symbol's by then. | `order` and `adjust` wait for the answer. Commands of the fleet wait 5 s, and then go on, since a tighter limit must not need the venue. |
| Whether a key is known, and how the logins stand | See [the refused adjustment](rk2-a-refused-adjustment-counted.md) and [unread fills](a-correction-counted-unread-fills-twice.md). |
| A move goes on without the latest symbols, and a command without its turn if lane 0 has no leader. | Unchanged. A desk spreads the symbols, and the leader still checks each change's number. |

**Test.** `SilenceTest`.
