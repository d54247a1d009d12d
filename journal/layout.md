# The layout and the names

A review of `451312d` found 26 folders at the root, four packages too flat to browse, crossed names in the log, and nodes that ran with the lab on their class path.

The modules moved into five folders by purpose, and the operator's clients left `server` for `ops/admin`. The review also proposed merging
`state` into `engine`, `trail` into `node` and `evidence` into `lab`. They stay modules, since Maven then keeps their boundaries for free.

Splitting a Java package makes public whatever crosses the new border. The first split widened about 600 classes and members, which is its real cost.
The borders were chosen where the fewest calls cross: the log's files, the sandbox, a replica's orders, and a lane's state.

A node's class path could have been a folder `lib/node`. Scripts name `lib/twinlane-api-*.jar`, so `lib/` stays flat, and a node runs the server's jar
alone, whose manifest lists what it needs. Maven writes that list from the module's dependencies, so it cannot drift.

The runtime no longer depends on the simulated exchange: `cluster.json` holds its settings as unread JSON, and the node named "exchange" finds it as a service.

## The operator's tools

`admin`, `desk` and `cli` still imported the simulated exchange, the lab and the simulator.

| Option | Verdict |
|---|---|
| A module above `cli` that holds the lab's commands | Not built. `cli`'s tests start clusters through those commands, so they would all have had to move. |
| Move the exchange's control messages into `wire` | Not built. It would only have hidden the dependency in the runtime. |
| **Services on the class path** | Chosen. `HostedVenue` gives symbols and opens the market, `ClusterToml.Markets` reads a scenario's market, and `CommandProvider` adds `demo`, `lab` and `sim`. |

`cli` names the lab and the simulator only in Maven's runtime scope, so that they are packed beside it. The price is three small modules: `market`, `output` and `replay` hold what the
backtest and `replay` shared with the rigs. The backtest still uses the exchange's matcher, on purpose. The archive still ships the lab, since `demo` is its first check.

## A first reading

A model that had not seen the code was given the README, and followed a tick, a takeover and the steps for a new risk limit. This is a model-made review. It found all three, with these troubles.

| Trouble | Mended by |
|---|---|
| The page said to start at `LogLane.poll` and then named `Sequencer`, which that class never mentions. | Naming `Leadership`, which lies between them |
| `SimulatedSource` and `SimulatedVenue` looked like test code. | Saying why they are so named |
| A takeover had six steps in one page, and one unnumbered paragraph of classes in another. | Giving both the same numbers |
| "Slot" and "standing" were used without a meaning. | Defining each where it first appears |
| Classes had been renamed, but their fields were still the `brake`, `chronicle`, `homecoming`, `halter` and `crewAble`. | Renaming the fields |
| The steps for a new limit were wrong. `RiskLimits` never sees a `Deployment`, and `toBytes` would have left the new component out of the hashed bytes without a word. | Rewriting the step |

The last was "standing", which meant both the log's view of a strategy (`Control.Standing`) and a replica's own epoch and fault. The second is now its condition (`onCondition`).

## Settings

The review proposed dropping `stream_rate`, `spin` and `leaders = "home"`. All three stay. Release 0.1.0 documents them, so each key must still be read, and a key that is read and then ignored
misleads. `stream_rate` was also set in the runs with 64 workers a site, and `spin = false` is the only way to have a core of one's own without keeping it busy.

## The manual

`docs/` had 48,400 words by `wc -w`. It now has under 25,000. About 15,000 words describe the test rigs and the examples, and were moved beside their code, not cut. About 8,500 were cut: a table that repeated the mutants' files,
past runs, tables that restated the runbook or `--help`, and messages that explain themselves.

## Repeated code

A search for runs of six equal lines found 13 pairs, and 449 more that had only the same shape. The 13 and the file names of the longest 150 were gone through. Nearly all are option declarations, field lists and
constructors. Two held logic, and are now written once: the artifact stores' delegation to their clients, and the start of a cluster in five tests. A search by name found no dead method.
`LogLane` still both runs a lane and answers the operator, in 460 lines. Its requests touch a dozen of its parts, so a split would only have passed them all on.
