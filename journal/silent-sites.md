# Answering while a site is silent, and telling of a stop within 2 s

## Problem

With North stopped by SIGSTOP, `pause` took 10 s, `set` 8.5 s and `halt` 4 s. Each step of a command waited out its own timeout for the silent site. Separately, a
strategy that could not trade raised its alert only after a hold of 5 s, and a lost site raised one alert for each of its nodes and none that said "North".

## Not waiting

| Option | Why not, or why |
|---|---|
| Shorter timeouts | On two busy cores a first TLS handshake can outlast any timeout that is short enough, and the status would call a sound node unreachable. |
| Stop at a majority | A status must list every node that answers. |
| **Stop waiting for those that the other nodes miss too** | The members of the log, and the leader's view of its workers, already say who is silent. Such a node gets as long again as the others took, and 100 ms. |

A command now goes to both log nodes at once, since only the leader acts. A halt returns soon after the log holds it.

That was not all. On a machine with a load of about 30 on its 32 cores, one run each, in ms from the shell, with the JVM's start:

| | `status` | `halt` | `lift` | `positions` | `snapshot` |
|---|---|---|---|---|---|
| All up | 804 | 827 | 858 | 778 | 888 |
| North silent, after the changes above | 1,328 | 1,953 | 1,491 | 1,400 | 1,530 |
| North silent, after those below | 978 | 870 | 819 | 843 | 836 |

The remaining half second was in the command. It gave the silent desk 200 ms for a second opinion. And a thread that is blocked on a socket delays the JVM's exit by about
300 ms, so the command now closes its connections first. The halt had also waited long enough for its fallback to start, with a TLS stack of its own.

## Two seconds

The time is the nodes' own detection, the desk's period, and the hold. A hold of 0 would raise a critical alert for each failover that a poll happens to meet. Polling four
times a second would put that much more work on the lanes' threads all day. So the desk polls every 0.75 s, and looks again after 0.25 s only when it has seen a new stop.
`SiteLost` was raised 0.46 s after a SIGSTOP of North, and `LaneWithoutLeader` 0.83 s after one of the remaining log node (one run each).

That still missed the 2 s in the independent check when several nodes fell silent together, by 0.35 to 0.4 s. Nobody was left to miss them, so the survey sat out its 1.5 s.
A desk now gives up after 0.6 s, or the failure timeout if that is longer. The first version scaled this by what its surveys usually took. At a load of 170 on 32 cores, whole lanes
then dropped out of the desk's view though their log node ran. So once a node answers after it was given up on, the desk waits in full for the next 30 s, and may then take 2.5 s to tell of such a stop.

A short hold would make every deployment of a large state critical while it loads. A strategy that has never had a grant has a warning of its own.

## Which part

A late process makes its disk and every round trip through it look slow, at both ends. `SlowParts` names the process alone in that case. A mean must be 10 ms, or a quarter of the
failure timeout, above its normal.

## The other desk

The desks cannot ask each other, since each listens on its own loopback address by default. Each node tells who has asked for its telemetry in the last 5 s.
