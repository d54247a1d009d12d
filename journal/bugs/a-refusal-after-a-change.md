# A command was called refused, and took effect

Exit code 2 and HTTP 400 promise that nothing has changed. In `--fix --itch --operated 997055..997055`, `halt Rogue-late` exited with 2 and "no strategy is named Rogue-late", yet the halt was logged. The strategy was deployed during the 6.5 s that the command took.

## The root

A refusal was passed up as it came, by code that did not know what else the request had sent. Reading for that found these ways:

| Where | How |
|---|---|
| `HaltCall` | It sends three copies. One refusal decided the answer while another copy was unanswered. |
| `Halting` | The leaders' word decided while a worker was unanswered, or after nodes had latched the name on trust. |
| `Commander` | A command of over 128 entries goes in parts, and a later part could be refused. |
| `drain`, `move --lane`, `pause --cancel-orders`, `retire`, `acknowledge`, `cluster finalize` | Each takes several steps, and a later one could be refused. |
| `signal` | It exited with 2 for a signal that was logged and missed, even one that had faulted its strategy. That is now 1. |

## The fix

A halt is refused only if every copy was refused or never left the process. If any node knows the name, the leader is asked again, so a strategy that is deployed meanwhile is halted.

For all else, `Effects` notes each command that is logged or unanswered, and the router turns a later refusal into a 503. A catch at each step was the old way, and each new step could forget it.
A claim of a name, a manual request that a replica denies, and a handover or a change of lanes that is taken back leave nothing, so they do not count.

A misspelt name now exits with 1 while a node is silent, after the timeout. A node that refuses the connection still allows a 2. Only a position in each halt, before which the strategy must exist, could do better, and the kill switch would have to ask for that first.

`TrueRefusalsTest` and `HaltCallTest` hold the cases.

## A halt that came too early was called lifted

After that fix, 14 halts raced their deployments on real nodes. One exited with 1 and said that an operator had lifted it. Nobody had, and the strategy traded.

A lane had changed its leader just then, so the nodes latched the name on trust, and the log took the halt before the deployment. That stops nothing. The command's last copy then found the ID in the log and the strategy free, which a node calls lifted.
Reading showed a worse end: if only a worker said so, and the leader's answer was older, the halt was confirmed.

`Halting` now asks whether the strategy has ever been freed. If not, it gives the halt again under the next ID, on which all copies agree. Having the log keep halts of unknown names would need a new rule of replay, and a misspelt name would lie in wait for good.
