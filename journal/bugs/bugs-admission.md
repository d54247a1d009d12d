# Faults in deploying and configuring

Found from outside at `451312d`: rows A3, A9, A10 and B7 of the list of known faults, and a race in `HaltingTest`.

## Deployments that stopped both log nodes (A3)

A lane's summary holds each strategy's first deployment and its last change. It went to the other site in one frame of at most
16 MiB, and `trim` threw past that. The entries were committed already, so both nodes threw again at every start. The tests had missed it
because the limits were tested one at a time: a command's size, and the number of strategies. Nothing tested their product.

| Option | Why not |
|---|---|
| Refuse at admission, keeping room for the worst later pause, halt and retirement | The reserve is about three times a deployment, so a lane would take a third of what it took before. A cluster that is past the limit already would still not open. |
| Compress the summary | It gives no bound. |
| **Send the summary in pieces, and bound growth at admission** | Chosen. The log has no limit to pass, and the bound only protects memory. |

A change that makes a deployment no larger is never refused. Retiring used to copy every symbol into the list of dropped ones, which doubled
the entry and made a strategy of 70,000 symbols impossible to retire. Now a retired strategy simply subscribes to nothing. Old entries replay as before.

The same search found that the client packed 128 entries into a command whatever their size, which could pass a frame. It now packs by bytes too.

## One name twice, and clashing numbers (B7)

The client chose a number from a survey, and only each lane's leader checked it, and checked no names at all. Two lanes cannot see each
other, so no check inside a lane can make names unique. No test had run two deployments at once.

Deploying and then looking for a twin in the other lane was rejected, since the loser may have traded by then. Deriving the lane from
the name was rejected, since the lane follows from the home site. So names and numbers are claimed in lane 0, whose leader picks the number. It
costs a deployment two more commits. A claim is made last, after all checks.

At first a claim fixed its name's lane for good, so a deployment that its lane refused could never go to the other site. A test even expected that. A claim cannot simply be dropped,
since its deployment may still be on the way to another lane. So a claim for another lane supersedes it under a new number, and is copied to every lane before it is used. Each lane's log
then decides which came first, the old deployment or the copy, and refuses the other.

## Settings (A9)

The simulated exchange's configuration holds copies of two cluster settings, and `configure` compared all of it. The test's change of a setting
had happened to use one that is not copied. The test now goes through the changeable settings and checks who is told to restart.

## Starting after a power cut (A10)

Exit code 2 meant "the user's mistake", and the unit never restarted it. But a name server or a clock that is late is nobody's mistake. Both now
exit with 1. Sorting causes into two kinds was the error, so the unit now restarts after any exit. `configure` writes each node's
`RequiresMountsFor`, which the guide had left to the reader. No test has systemd start a node. `NodeProcessTest` starts one whose certificates are 55 years off either way, and
`StandingClockTest` boots a simulated cluster with every clock wrong by 300 days, and then sets them. Neither showed a new fault.

## `deploy` on a starting cluster

It took one survey and gave up if a lane had no leader, whatever its timeout. It now surveys until the timeout. `FleetTest` deploys without waiting for the cluster.
