# The layout and the names

A review of `451312d` found 26 folders at the root, four packages too flat to browse, crossed names in the log, and nodes that ran with the lab on their class path.

The modules moved into five folders by purpose, and the operator's clients left `server` for `ops/admin`. The review also proposed merging
`state` into `engine`, `trail` into `node` and `evidence` into `lab`. They stay modules, since Maven then keeps their boundaries for free.

Splitting a Java package makes public whatever crosses the new border. The first split widened about 600 classes and members, which is its real cost.
The borders were chosen where the fewest calls cross: the log's files, the sandbox, a replica's orders, and a lane's state.

A node's class path could have been a folder `lib/node`. Scripts name `lib/twinlane-api-*.jar`, so `lib/` stays flat, and a node runs the server's jar
alone, whose manifest lists what it needs. Maven writes that list from the module's dependencies, so it cannot drift.

The runtime no longer depends on the simulated exchange: `cluster.json` holds its settings as unread JSON, and the node named "exchange" finds it as a service.
`ops/admin` still does, for symbols' names and the market's bell, and the one command still holds the lab's subcommands.
