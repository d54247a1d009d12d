# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. An entry describes its own time,
so it may name classes and figures that have since changed. [The manual](../README.md#documentation) describes today's product.

## The log

- [Crossed lanes, or leaders at the emitting site](crossed-lanes.md)
- [Sending when the cause commits, or after a record of the intent](intent-records.md)
- [Elections from heartbeats, with no requests](log-elections.md)
- [Commit on any two of three, and go round a slow link](any-two-of-three.md)
- [Choose the leader by what it delivers](choosing-the-leader.md)
- [The witness is fed only when it is needed](log-witness.md)
- [Name ticks between the sites, and pack them for the witness](carrying-ticks-once.md)
- [Segments hold batches and nothing else](log-storage.md)
- [The disk holds most of what is above the floor](disk-tail.md)
- [Shortening the sync](sync-designs.md)
- [Keeping the log for a replica that is not there](retention.md)
- [Rebuilding from the other site's archive](other-archive.md)
- [Several log nodes a site](several-log-nodes.md)
- [One thread for an agent and its sockets](links.md)
- [Renewing a link's TLS keys](renewing-tls-keys.md)
- [Two copies before anything is deleted](two-copies-before-deleting.md)
- [What outlasts the log, and checking a copy of it](what-outlasts-the-log.md)
- [Foreseeing a link to the witness that is too thin](forecasting-the-witness-link.md)
- [Frames through shared memory, and fewer for standbys](frames-through-shared-memory.md)

## Emitting and failover

- [Leases leave the log, and follow the round trip](leases.md)
- [The emitter is chosen by the measured time from tick to order](choosing-the-emitter.md)
- [A failover in one timeout and two round trips to the witness](failover-time.md)
- [The length of the failure timeout](failure-timeout.md)
- [The present is taken from the last echo, not the greatest heartbeat](staleness-clock.md)
- [Workers are told their standing, not the entries that made it](control-as-state.md)
- [Restarting with no order cancelled](planned-restarts.md)
- [A worker reads from the other site's log node](guest-workers.md)
- [One judge of where things run](one-judge.md)

## Replay and state

- [The strategy is the unit that is scheduled](replay-on-every-core.md)
- [A slow strategy is found by sampling, and replays on a siding](slow-strategies.md)
- [A replica's state, and the cost of a delivery](replica-state.md)
- [The cost of one delivery on an uneven mix](delivery-cost.md)
- [Strategies hint at the state that coming ticks will use](prefetch-hints.md)
- [Snapshots without a pause](snapshots-without-a-pause.md)
- [Stopping a runaway strategy at the same place twice](strategy-budgets.md)
- [Changing what replay computes](rules-of-replay.md)
- [Letting stored records gain fields](stored-records.md)
- [Day after day](trading-days.md)
- [Log time goes on without the feed](time-without-the-feed.md)
- [A faulted or suspended strategy's orders](orders-of-a-stopped-strategy.md)
- [Hidden state is found when it changes, and a replica can be adopted](hidden-state.md)
- [A strategy that falls behind](falling-behind.md)
- [Ten thousand resting orders, and thousands of requests on one tick](large-books.md)
- [Small snapshots are fetched first](small-snapshots-first.md)
- [One model of a position](one-start-of-day.md)

## Formats and upgrades

- [One table of the kinds of entry](kinds-of-entry.md)
- [Letting orders and reports gain fields](fields-of-orders-and-reports.md)
- [Upgrading the runtime while it trades](cluster-version.md)
- [Changing a running cluster's settings and lanes](growing-a-cluster.md)
- [Upgrading from 0.4.0](upgrading-from-0.4.0.md)
- [Clearing the ground for cluster version 5](clearing-the-ground.md)
- [Confining release 0.4 in the gateway](confining-release-0-4.md)

## A real venue

- [The gateway to a FIX venue is a replicated state machine that numbers every message](fix-gateway.md)
- [The FIX test venue, and reading market data](fix-test-venue.md)
- [The gateway at venues that it was not built against](second-fix-engine.md)
- [Queues, late data, the clock, resends, the throttle and the calendar](fix-sessions.md)
- [Busts, and fills that follow their order's end](busts-and-late-fills.md)
- [Dialects, raw messages and certification](dialects.md)
- [The simulator trades at a FIX venue](fix-in-the-simulator.md)
- [The feed handler](feed-handler.md)
- [The gateway's price](gateway-price.md)
- [Several venues, and answers that are late](several-venues.md)
- [The gateway's warm-up](gateway-warm-up.md)
- [Cancelling an unlogged order with no emitter](unlogged-orders-at-a-halt.md)
- [Moving a login, a first leadership, and silent links](moving-a-login.md)
- [Log, then send](log-then-send.md)
- [Reading a venue's reports](reading-a-venues-reports.md)
- [Reading FIX books without guessing](reading-fix-books.md)
- [Connecting to real venues](connecting-to-real-venues.md)
- [Evicting a crashed site early](evicting-a-crashed-site.md)
- [Holding back a burst](holding-back-a-burst.md)
- [Summaries of a large book](summaries-of-a-large-book.md)
- [What proves an order's end](what-proves-an-orders-end.md)
- [Judging drop copies in the log](judging-copies-in-the-log.md)
- [A FIX venue for high rates](a-fix-venue-for-high-rates.md)
- [Whole books after an overload, a loss or a restart](feed-recovery.md)
- [A firm's own feed, and FIX market data](feeds-without-shared-numbers.md)
- [Several feeds in one lane](several-feeds.md)
- [Trading on when a site falls silent at a FIX venue](trading-on-at-a-silent-site.md)

## Speed

- [The baseline](baseline.md)
- [Aeron Cluster as the peer](aeron-peer.md)
- [Finding where an order's time goes](stages.md)
- [Blocking against spinning](own-cores.md)
- [Warm code and warm memory at the open](warm-code.md)
- [Pauses of the JVM, and the 1 ms limit on a snapshot's stall](jvm-pauses.md)
- [The compiler took the cores that orders needed](compiler-load.md)
- [Two lanes in one cache line](false-sharing.md)
- [Ten times the strategies](headroom.md)
- [Bottlenecks on many machines](many-machines.md)
- [Figures of the first release](release-1-figures.md)
- [The layers of a delivery](layers-of-a-delivery.md)
- [One batch for each sync, cheaper passes over ticks, and packing on another thread](log-lane.md)
- [The time of a restore and of a busy backtest](restore-and-backtest-speed.md)
- [The trail's deletions stalled the log](appending-to-the-trail.md)
- [Judging by busy time and by cause](busy-time-and-causes.md)
- [A concurrent collector for the log, and a serial one for workers](choosing-the-collector.md)
- [Why a cluster gains less than one thread](cores-of-a-cluster.md)
- [Thousands of light strategies](crowded-lanes.md)
- [One subscription for each log node, and one copy for the witness](partitioned-feed.md)
- [A cold open on crowded cores](crowded-cores.md)
- [The next size, on separate machines](next-size.md)
- [Pages, instructions and pauses of a worker](pages-and-pauses.md)
- [The start of a command](start-of-a-command.md)
- [The baseline of the FIX path, and where its time goes](baseline-of-the-fix-path.md)
- [Cheap deliveries](cheap-deliveries.md)
- [A faster feed handler](feed-speed.md)
- [Resting orders as records](orders-as-records.md)
- [The gateway's thread](the-gateways-thread.md)
- [Turns under overload](turns-under-overload.md)

## Operating

- [Where the API runs, and who may use it](desk.md)
- [The desk's HTTP server is Jetty, and it drops the oldest silent client](desk-server.md)
- [The dashboard's figures and page](dashboard.md)
- [The desk decides what is an alert, and Prometheus passes it on](alerts.md)
- [Answering while a site is silent, and telling of a stop within 2 s](silent-sites.md)
- [Books and exports go by the exchange's reports, not by log time](report-watermark.md)
- [No listing is held whole at a desk](large-listings.md)
- [A halt is a latch that proposes itself](halt.md)
- [Whatever ends a restraint names what it saw](naming-what-was-seen.md)
- [The price band's reference, and what counts as a runaway](risk-limits.md)
- [Reduce-only, and finding a pair's lone leg](exposure.md)
- [What counts as a hedge](what-counts-as-a-hedge.md)
- [Restating and limiting positions](restating-positions.md)
- [Changing a strategy at one position](changing-strategies.md)
- [The log holds each change's outcome](outcomes-of-changes.md)
- [Changes that take long to make](slow-changes.md)
- [Commands that take several entries say how far they got](half-done-commands.md)
- [Deploying and changing 400 strategies while the market runs](changing-a-fleet-at-the-peak.md)
- [A strategy moves by running twice for a while](moving-strategies.md)
- [The audit trail is written as the log commits](audit-trail.md)
- [Starting again from a copy](backup.md)
- [One file for a cluster](cluster-file.md)
- [Starting and stopping a node](node-processes.md)
- [Limits over groups, and self-trade prevention](group-limits.md)
- [A stream of orders and fills](stream-of-fills.md)
- [Manual control](manual-control.md)
- [Signals](signals.md)
- [Instruments: a multiplier, a scale, and changes with no restart](instruments.md)
- [Judging a group's loss](judging-a-groups-loss.md)
- [Sharing a desk between its users](sharing-a-desk.md)
- [What follows a strategy to another lane, or through a split](what-follows-a-move-or-a-split.md)
- [A wish outlives its dialog (WB13, WB14, WB16, WB18)](a-wish-outlives-its-dialog.md)
- [Positions in the stream](positions-in-the-stream.md)

## Authors, and the simulated exchange

- [The starter project, the harness and the backtest](strategy-tools.md)
- [Backtests over several files, with fees and queues](honest-backtests.md)
- [Market data is checked once, into a temporary file](market-data-files.md)
- [Holding the examples to an order rate](example-pacing.md)
- [A feed that keeps no history](exchange-feed.md)
- [An exchange that does not forget](exchange-journal.md)
- [Baskets of 1,000 legs](baskets.md)
- [Trying a new jar beside a live strategy](shadows.md)

## Structure and testing

- [The layout and the names](layout.md)
- [Whole nodes are I/O-free, not only their protocol cores](whole-nodes-as-agents.md)
- [A simulator of whole clusters](simulator.md)
- [Showing that each rule is tested](mutants.md)
- [Tests with real processes on a shared machine](steady-ci.md)
- [One build and one queue for CI](short-ci.md)
- [Processes and faults in the lab](lab-processes.md)
- [The link shaper](link-shaper.md)
- [Judging a run from its files](judging-from-files.md)
- [Judging P9](judging-p9.md)
- [A run's report is static SVG, drawn from buckets](run-report.md)
- [Testing power loss on real machines](power-loss.md)
- [What "flat" and "bounded" mean](soak.md)
- [Reading the code against what it relies on](conformance.md)
- [Switches that are off by default](switches.md)
- [What the fixes since 0.2.0 cost](cost-of-the-fixes.md)
- [Tests that were changed](changed-tests.md)
- [Judging a FIX run as strictly as its promises](strict-fix-checks.md)
- [Auditing what strategies hear](auditing-inputs.md)
- [Names, and the review's five worst](names.md)
- [Making the checks of real processes strict](strict-real-checks.md)
- [Making the simulator's checks strict](strict-simulator.md)
- [The lab's ITCH has real books](lab-itch.md)

## Checks

[The folder `checks`](checks/README.md) has the report of each independent round of testing.

## Bugs

[The state of the bugs of 0.6.0](bug-round-of-0-7.md) says what is fixed, and what to take first.
[The folder `bugs`](bugs/README.md) tells of each bug that was found: how it showed, its cause, its fix and its test.
