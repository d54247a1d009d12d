# Bugs

Each file describes its own time, so it may name classes and figures that have since changed. [The design decisions](../README.md) are one folder up.

## Faults that were found, and why the tests had missed them

- [Faults in deploying and configuring](bugs-admission.md)
- [Bugs found by the audit](bugs-audit.md)
- [Wrong orders and wrong books](bugs-books.md)
- [Faults in which the operator was told something false](bugs-desk.md)
- [Full disks, full archives and read errors](bugs-disks.md)
- [Bugs found by the hazard tests](bugs-hazards.md)
- [Bugs found by the lab's first fault runs](bugs-lab.md)
- [A replica that failed to load was never tried again](bugs-loading.md)
- [Bugs found in the log](bugs-log.md)
- [Market files that were misread without a word](bugs-market-files.md)
- [Bugs found while running mutants](bugs-mutants.md)
- [Bugs that the simulator found](bugs-simulator.md)
- [A monotonic clock that stands still](bugs-standing-clock.md)
- [Bugs in memory and snapshots](bugs-state.md)

## Bugs by ID

Each tells how the bug showed, who found it, its cause, the fix, its test and its cost. The reviews and the testers were models.

- [AR1, AR2: a retired strategy's position was dropped unseen, or could not be corrected](ar1-ar2-retired-positions.md)
- [AR3, AR4: `maintenance` trusted archived segments that were rotten or gone](ar3-ar4-archived-segments.md)
- [AR5: an archive with slow syncs failed for good](ar5-slow-archive.md)
- [AR6: an empty `last` cell traded the old price again](ar6-empty-last-price.md)
- [AR7: the exchange stopped when its archive was full or failed](ar7-exchange-archive-fails.md)
- [AR8: a second `rollback` undid a later setting](ar8-second-rollback.md)
- [AR10: a site that caught up filled its disk for good](ar10-no-room-for-the-summary-again.md)
- [AR12: `maintenance` was refused for an hour after an archive had been full](ar12-maintenance-after-a-full-archive.md)
- [AR13: a site that left its log to the other never got the causes that were found later](ar13-causes-that-come-late.md)
- [AR14: `orders --recent` and `cancelled` missed late outcomes](ar14-recent-outcomes.md)
- [AR15: an operator's cancels were exported with the cause `timer`](ar15-cancels-blamed-on-a-timer.md)
- [AR16: a site that starts while the witness is down does not know its size](ar16-a-witness-not-yet-heard.md)
- [COPY: a change that copied a large state let intents expire](copy-stopped-both-twins.md)
- [D8: a witness that was vouched for while behind elected a site that lacked commits](d8-vouch-while-behind.md)
- [DB1: one halt hid another](db1-one-halt-hid-another.md)
- [DB3 to DB6: the dashboard misled](db3-db6-the-page-misled.md)
- [EM1, TS4: both sites traded in a split](em1-both-sites-in-a-split.md)
- [EM2: an exchange with an old journal halted nothing](em2-exchange-with-an-old-journal.md)
- [EM3: an order resent from `onCancelledUnsent` counted as fresh](em3-resent-on-old-prices.md)
- [EM4: an order that was held up traded past its age limit](em4-late-orders.md)
- [EM5: a new strategy never traded if its home could not load it](em5-first-grant.md)
- [EM6, PR7: a split went to a site whose workers were too slow](em6-pr7-split-to-slow-workers.md)
- [EM7: a slow twin never took over from a dead emitter](em7-slow-twin.md)
- [EM8: a halt that only a worker held stayed on its side of a split](em8-halt-at-a-worker.md)
- [EM10: a slow clock voided every lease](em10-slow-clock.md)
- [EM11: a repeated cancellation counted twice](em11-cancellation-counted-twice.md)
- [EM20, EM22: full collections moved every emitter](em20-em22-full-collections.md)
- [EM21: a standby was said to be 13 days behind](em21-lag-of-13-days.md)
- [G1, ST5: jars filled the workers' heaps](g1-st5-jars.md)
- [G2: `explain` stopped both log nodes](g2-explain-stops-nodes.md)
- [G3: requests within the limits ran a desk out of memory](g3-desk-memory.md)
- [G4, NC4: an archive that was read-only, failed or hung](g4-nc4-archive-away.md)
- [G5: commands sent the operator's secret to a revoked certificate](g5-revoked-desk.md)
- [G6: a late mount left the node down](g6-late-mount.md)
- [K1: one strategy traded with another's size](k1-shared-statics.md)
- [K2: patterns that read nothing, and texts that multiply, escaped the budgets](k2-patterns-and-texts.md)
- [K2: runaway code inside a library call hung the lane](k2-unmetered-libraries.md)
- [K3, ST6: a full heap became a strategy's fault](k3-st6-machine-errors.md)
- [K4: state in a lambda's captured array passed the check](k4-state-behind-lambdas.md)
- [K5: limits failed in a symbol that was dropped](k5-dropped-symbols.md)
- [K6: `set-positions` gave false profits](k6-set-positions.md)
- [K8: three layouts of market data gave false fills](k8-market-layouts.md)
- [K9: the harness sent other orders than a cluster](k9-one-rule-for-sending.md)
- [L1, L2, L5, L9, EM9: two sound members elected nobody](l1-l2-l5-l9-lasting-faults.md)
- [L3: an old log disk passed as current](l3-old-disk-with-its-counter.md)
- [L4: a summary over 16 MiB stopped the only good log node](l4-large-summary.md)
- [L6: a lost segment file let uncommitted batches through](l6-lost-segment-file.md)
- [L7: a log that was not yet read back passed for sound](l7-unread-log.md)
- [L8: `vouch` took a disk that was known to be bad](l8-vouch-for-a-bad-disk.md)
- [LD1: after the close, books that lacked their last reports passed for whole](ld1-close-without-reports.md)
- [LD2: `replay` failed when a running node moved a segment](ld2-replay-of-a-live-log.md)
- [LD3, NX3: a cluster that lost all its disks sent its order IDs again](ld3-empty-disks-reuse-ids.md)
- [LD4: a strategy with a hidden counter did not load after a restart](ld4-hidden-state-at-the-upgrade.md)
- [LD10 to LD14, NY21, NK54: wrong answers that were left open](ld10-ld14-wrong-answers.md)
- [LH1: `LogHeld` said "no time is left" after a restart](lh1-no-time-is-left-after-a-restart.md)
- [NA1: an export passed for whole while its lane was late](na1-export-behind-the-exchange.md)
- [NA2: six more market files gave false fills](na2-more-market-layouts.md)
- [NA3: `strategies` gave a profit at a frozen price, unmarked](na3-frozen-profit.md)
- [NA4: a rollback that failed could not be repeated](na4-failed-rollback.md)
- [NA5: `positions` gave a flipped bit as the position](na5-flipped-bit-in-an-answer.md)
- [NC1, NC2: a full witness could not be freed](nc1-nc2-freeing-the-witness.md)
- [NC3: an old tie-break shut out a lane's majority](nc3-choice-shut-out-a-lane.md)
- [NC5: the exchange's archive hung, and trading stopped](nc5-exchange-archive-hangs.md)
- [NC6: both sites traded in a split that left no lane with both log nodes](nc6-split-with-no-whole-lane.md)
- [NC12, NC15: in a split, the choice passed to a site that was far behind](nc12-nc15-choice-and-backlog.md)
- [NC14: an export passed for whole while the exchange was unheard](nc14-exchange-unheard.md)
- [NC20: a site that is handed over steps in, against C10](nc20-handover-answer.md)
- [NC30: a member whose scratch files were deleted stopped at a peer's recovery](nc30-cleared-scratch.md)
- [NC31: a worker that took no snapshots got no second copy](nc31-twin-without-snapshots.md)
- [NC32: `rebuild` stopped a strategy for as long as one worker's disk hung](nc32-rebuild-beside-a-hung-disk.md)
- [NC33: a warning of the JVM kept a node from starting](nc33-a-jvms-warning.md)
- [NC34: after a standstill in a split, the choice passed to the other site](nc34-choice-after-a-standstill.md)
- [NC35: intents expired when a split's chosen site stuttered](nc35-a-stutter-in-a-split.md)
- [NC36: a worker stopped on a full disk](nc36-a-mark-on-a-full-disk.md)
- [NC50: with late reports, a new emitter was shown as not trading](nc50-waiting-while-reports-are-late.md)
- [NC51: after a split had healed, one sick part stopped all trading](nc51-a-healed-split-shut-out-the-sound-site.md)
- [NK1, NK2: after an outage, reports overtook the backlog of ticks](nk1-reports-overtook-ticks.md)
- [NK3: a ticker of digits bought another company's shares](nk3-digits-as-rank.md)
- [NK4: two routes answered 200 and did nothing](nk4-routes-that-did-nothing.md)
- [NK5: a strategy that was resumed on a later day traded before it heard `onOpen`](nk5-ticks-before-the-open.md)
- [NK6: a replaced market file swapped symbols' names](nk6-replaced-market-file.md)
- [NK8: the timers of a missed night fired after the next open](nk8-timers-of-a-missed-night.md)
- [NK10: a command that a paused desk held ended a later halt](nk10-commands-held-at-a-desk.md)
- [NK11: strategies still shared a static table](nk11-statics-behind-copies.md)
- [NK12 and NK13: the check missed hidden state, and refused sound lambdas](nk12-nk13-check-of-lambdas.md)
- [NK14: a stalled feed still latched a sound strategy as a runaway](nk14-runaway-after-a-stalled-feed.md)
- [NK15: a method reference to a library was not charged](nk15-method-references.md)
- [NK20, NK21: a replica waited for memory that its own worker could have freed](nk20-nk21-stuck-for-memory.md)
- [NK22 and NK24: an old price passed for the market's](nk22-nk24-old-marks.md)
- [NK23: a Resume dialog that was left open cleared a later fault](nk23-resume-clears-later-fault.md)
- [NK25: the limit on the heap held the wrong things](nk25-heap-and-room.md)
- [NK30: a command that was done exited with 2](nk30-an-action-sent-twice.md)
- [NK32: with no locale, a parameter was stored garbled](nk32-arguments-with-no-locale.md)
- [NK40: prices from before a feed gap passed for the market's](nk40-prices-across-a-feed-gap.md)
- [NK41: `unhedged` hid a naked leg when the other leg was a few units](nk41-a-part-of-one-unit.md)
- [NK42: limits went by yesterday's quote after today's trades](nk42-yesterdays-quotes.md)
- [NK43: an empty list of halts ended every halt](nk43-empty-lists.md)
- [NK44: `"halts": null` ended every halt](nk44-blank-values.md)
- [NK50: one silent worker made the books seconds old, unsaid](nk50-books-behind-a-silent-worker.md)
- [NK51: `unhedged` dropped a hedge that filled late](nk51-a-hedge-that-fills-late.md)
- [NK52: a withdrawn bid was skipped](nk52-a-withdrawn-bid.md)
- [NK53: immediate orders never ended within one `advance`](nk53-immediate-orders-of-timers.md)
- [NO1: a strategy stayed paused while the status said that it trades](no1-hidden-pause.md)
- [NO2: `rollback` went back two upgrades](no2-rollback-too-far.md)
- [NO3: `rollback` started code that had failed and never ran](no3-failed-code-in-force.md)
- [NO4: a live backup lacked the newest orders](no4-live-backup-lacked-trail.md)
- [NO5: an export ended where a stale node did](no5-export-from-a-stale-node.md)
- [NO6: an export that broke off looked whole](no6-export-cut-short.md)
- [NO10: `rollback` started parameters that had failed](no10-rollback-to-failed-parameters.md)
- [NO11, NC13: the witness dropped what the survivor's archive had lost](no11-witness-dropped-last-copy.md)
- [NO12: maintenance let the last sound copy of a data set go](no12-unread-files.md)
- [NO13: `retire` booked positions that had failed](no13-retire-booked-failed-positions.md)
- [NO14: `maintenance end` said "back at work" and ended nothing](no14-maintenance-of-an-older-release.md)
- [NO20: `maintenance` let the last sound snapshots go](no20-lost-snapshots.md)
- [NO21: after a failed `subscribe --add`, `resume` could fail for ever](no21-resume-after-failed-addition.md)
- [NO22: `restore` refused a fleet of over 8 MiB](no22-restore-of-a-large-fleet.md)
- [NO23: two members of a lane were both "safe to stop"](no23-two-members-in-maintenance.md)
- [NO24: `restore` scrambled a state after a change of tick size](no24-restore-with-other-sizes.md)
- [NO25: "safe to stop" ignored a witness that stalls now and then](no25-stalling-witness.md)
- [NO26: a desk whose disk hung failed commands at random](no26-desk-disk-hangs.md)
- [NO27, AR9: full archives lost the causes of late outcomes](no27-late-outcomes.md)
- [NO30: `export`, `explain` and `replay` crashed on the witness's files](no30-witness-files.md)
- [NO31, AR11: `log verify` missed lost files, and called a gap damage](no31-ar11-log-verify.md)
- [NO32: `restore` took state that no twin had checked, and did not say so](no32-unchecked-copy.md)
- [NO33: `maintenance begin witness` said "safe to stop" and began nothing](no33-maintenance-of-an-absent-witness.md)
- [NO34: both sites were handed over at once](no34-two-handovers-at-once.md)
- [NO40, NO41: files that lacked a part were taken as whole](no40-no41-files-that-lack-a-part.md)
- [NO42: a setting after a failed rollback lost the way back](no42-rollback-after-a-setting.md)
- [NO50: `explain` named a halt that had ended](no50-a-halt-that-had-ended.md)
- [NO51: after the upgrade the exchange never started on its market file](no51-a-market-file-after-the-upgrade.md)
- [NO52: the steps of the upgrade left strategies suspended](no52-steps-of-the-upgrade.md)
- [NO54: a 0.1.0 cluster's exchange never started on its market file](no54-a-market-file-of-the-first-release.md)
- [A log that filled its disk left no room for its summary](no-room-for-the-summary.md)
- [NR2: zeros and long gaps in a market file gave false ticks](nr2-zeros-in-market-files.md)
- [NT1: a table that is only read was copied for each strategy](nt1-tables-copied.md)
- [NT2: one overloaded strategy moved the choice in a split](nt2-overloaded-strategy-in-a-split.md)
- [NW2: a strategy of 0.2.0 was lost at its first restart after the upgrade](nw2-declare-at-a-restart.md)
- [NW4: calls of the JDK that outlasted the budget](nw4-calls-that-outlast-the-budget.md)
- [NW5: a pattern or a prime could part the twins](nw5-pattern-overflows-the-stack.md)
- [NW6 to NW8, NK31, NK33: ways in which a command misjudged a change](nw6-misjudged-changes.md)
- [NW9: changes and moves could overfill a worker's heap together](nw9-heap-of-changes-and-moves.md)
- [NW10: a cancel after a failed upgrade was exported with the failed jar](nw10-cancel-under-a-failed-jar.md)
- [NX10: a refused handover stood in some lanes](nx10-a-refused-handover-in-some-lanes.md)
- [NY2: `rebuild` suspended a strategy while a log node was down](ny2-rebuild-beside-a-dead-log-node.md)
- [NY10 to NY12: what the first fixes of NK40 and NK41 missed](ny10-ny12-first-forms-of-nk40-and-nk41.md)
- [NY13: rounding added up, and `unhedged` listed a flat book](ny13-rounding-that-adds-up.md)
- [NY14: `set-positions` hid a naked leg](ny14-set-positions-hid-a-naked-leg.md)
- [NY20: a strategy that compared comparators with `==` traded the other way](ny20-comparators-lost-their-identity.md)
- [NZ3: an ordinary power faulted a strategy](nz3-a-rounded-power.md)
- [NZ4: a move to an empty worker was refused](nz4-an-old-measure-of-the-heap.md)
- [OP1, PR4: a lagging replica's books passed for the present](op1-pr4-old-books.md)
- [OP2, K7: `unhedged` missed a naked leg, and listed flat books](op2-k7-unhedged.md)
- [OP3: "yes" to `apply` did more than it had shown](op3-apply-did-more-than-shown.md)
- [OP5: `restore` reused order IDs](op5-restore-reuses-ids.md)
- [OP6: a new `archive` halted every lane](op6-archive-moved.md)
- [OP7: a fleet entry that named its jar by hash was never tried](op7-untried-starts.md)
- [OP8: two equal fleet entries traded different symbols](op8-hidden-indexes.md)
- [OP10: `restore` freed restrained strategies](op10-restore-frees.md)
- [OP11: snapshots stopped while the twin was down](op11-backups-froze.md)
- [OP12: a restored strategy heard `onReconfigure`](op12-restore-reconfigures.md)
- [OP13: `deploy` of a retired or changed strategy said "is deployed"](op13-deploy-again.md)
- [OP14: an entry that was too large left `apply` partly done](op14-apply-half-done.md)
- [OP15: exposure used a frozen price](op15-frozen-mark.md)
- [OP16: a full witness blamed a missing site](op16-full-witness.md)
- [OP16: `restore` refused a retired strategy's positions](op16-restore-of-retired.md)
- [`operated-9017`: an order arrived 115 ms after a link healed](operated-9017.md)
- [Under overload, lanes and emitters went back and forth](overload-passed-lanes-back-and-forth.md)
- [PR1: a lifting ended a halt that came after it](pr1-lifting-ended-a-later-halt.md)
- [PR2, DB2: an old command was logged over a newer one](pr2-db2-old-commands.md)
- [PR5: "safe to stop" ignored a slow witness](pr5-slow-witness.md)
- [PR6: READY, while every intent expired](pr6-ready-while-all-expire.md)
- [PR8: a lane that had bounced stayed at a late site](pr8-bounced-lane.md)
- [PR9: one long lease delayed every takeover](pr9-long-lease-limit.md)
- [Restore: a second `onOpen`, and a position that could not be closed](restore-within-the-day.md)
- [A price parameter was rounded in silence](rounded-price-parameters.md)
- [S11: the audit trail filled the data disks](s11-packed-trail.md)
- [SE1: both sites traded when the witness came back into a split](se1-witness-returns-into-a-split.md)
- [SE2: an unreadable block on a full disk was never repaired](se2-unreadable-block-on-a-full-disk.md)
- [SE3: drift between two echoes let a stale order leave](se3-drift-between-echoes.md)
- [SE4: `site-gone` could not free a small witness after a new term](se4-tail-larger-than-the-witness.md)
- [SE5: the choice passed to a site that could never lead](se5-stale-tail-hid-a-gap.md)
- [SE6: a chosen site that kept lapsing stopped all trading](se6-a-chosen-site-that-keeps-lapsing.md)
- [SE7: a witness that started on a disk of no size stopped](se7-a-witness-on-a-disk-of-no-size.md)
- [SE8: one halt stood under two IDs](se8-one-halt-with-two-ids.md)
- [SE9: a candidate that always gave way](se9-a-candidate-that-always-gave-way.md)
- [SE10: the log of a suspended strategy was left to one site](se10-log-left-to-one-site.md)
- [SE11: a site that started again deleted the only copy of some history](se11-log-discarded-on-starting-again.md)
- [SE12: with a long failure timeout, both sites traded for over 3 s of a split](se12-a-split-with-a-long-timeout.md)
- [SE13: a log node on a full disk never caught up](se13-catching-up-on-a-full-disk.md)
- [Seeds 200001 to 240047](seeds-from-200001.md)
- [Seeds 700001 to 722339](seeds-from-700001.md)
- [The seventh check of the promises](seventh-check-of-the-promises.md)
- [A slow log disk, and a witness that lost touch](slow-disk-and-lost-touch.md)
- [A slow disk filled the witness, and `site-gone` did not last](slow-site-fills-the-witness.md)
- [`snapshot` failed with both log nodes down](snapshot-without-the-log.md)
- [SR1: a rebooted site never caught up with a backlog larger than its disk](sr1-backlog-larger-than-the-disk.md)
- [SR2, PR3: the survivor's disk filled beside an empty archive](sr2-pr3-survivor-fills.md)
- [SR4: a segment that failed to expire counted as lost](sr4-failed-expiry.md)
- [SR5: a replica far behind held the log](sr5-replica-far-behind.md)
- [SR6: the right went to replicas that were seconds behind](sr6-right-to-a-replica-behind.md)
- [SR7, PR10, NC7, NC10: a full data disk stopped a log node or the witness](sr7-nc7-disk-kept-full.md)
- [SR8: a failed snapshot waited for the next interval](sr8-failed-snapshot.md)
- [SR9: one desk's full disk failed commands at random](sr9-full-desk.md)
- [SR10: with a far witness, a site's loss let intents expire](sr10-far-witness.md)
- [ST1: a flipped bit sent wrong orders, and ended the strategy](st1-flipped-bit.md)
- [ST2: a diverged twin declared too little](a-diverged-twin-declared-too-little.md)
- [ST2, OP4: replacing both log machines lost the audit trail](st2-op4-trail-on-one-site.md)
- [ST3, SR3: full archives lost the record of orders](st3-sr3-full-archives.md)
- [ST4: state on one disk after TrustAlone](st4-state-on-one-disk.md)
- [ST7, OP9: a change that did not fit was logged](st7-op9-growth.md)
- [ST8: a lone replica's divergence became trusted](st8-lone-trust.md)
- [ST9: a replica known to differ got the right to emit](st9-replica-known-to-differ.md)
- [ST10: a rebuild without twice the memory never ended](st10-rebuild-lacks-memory.md)
- [ST11: an emptied archive went unnoticed](st11-lost-jar.md)
- [ST12: a flipped bit in a data set suspended its readers](st12-flipped-data-set.md)
- [ST13: a data set that did not fit blocked all later ones](st13-data-set-blocks-others.md)
- [Commands took a suspended strategy for a running one](suspended-but-said-to-run.md)
- [T2: a desk showed strategies as waiting while they traded](t2-waiting-while-trading.md)
- [T3, NX4: the status believed a log node that was cut off](t3-a-cut-off-log-nodes-view.md)
- [TS1: scripts held only on their own seeds](ts1-scripts-on-other-seeds.md)
- [TS2, TS3: the random seeds asked too little](ts2-ts3-harder-seeds.md)
- [TS3: memory never failed in the random seeds](ts3-memory-in-the-seeds.md)
- [TS5: P9 was excused too easily](ts5-excuses-of-p9.md)
- [TS6, TS7, TS9: what CI's audit missed, and what failed by chance](ts6-ts9-the-audit-in-ci.md)
- [TS8: tests excused lost halts and hid alerts](ts8-excused-halts.md)
- [The tests on 2 cores](two-cores.md)
- [Why uneven loads let intents expire with no fault](uneven-loads.md)
- [Runs that were not explained](unexplained-runs.md)
- [W37: the check missed state that was changed by a roundabout way](w37-hidden-state.md)
- [Z18, NR2: backtests gave wrong figures without a word](z18-backtests-with-wrong-figures.md)
- [Z22: a sick leader made its successor wait](z22-a-sick-leader-lengthened-leases.md)
- [A move copied state that no twin had checked](a-move-copied-unchecked-state.md)
- [An intent that only one of two differing replicas made](one-sided-intents.md)
- [What an event or a status is about](status-by-outcomes.md)
- [A bust that crosses a replace](bust-crosses-replace.md)
- [A handover early in a silence started its count again](silence-across-a-handover.md)
- [Acting on an earlier round](acting-on-an-earlier-round.md)
- [`site-gone` never reached a gateway that waited for the witness](site-gone-at-a-silent-gateway.md)
- [A command was called refused, and took effect](a-refusal-after-a-change.md)
- [A deployment in a split passed trading to the other site](deployment-turned-a-split.md)
- [Orders passed a confirmed halt at a FIX venue](orders-passed-a-confirmed-halt.md)
- [Withdrawals in single file](withdrawals-in-single-file.md)
- [A suspended gateway wrote late](a-suspended-gateway-wrote-late.md)
- [The bugs that were known at `d0432f56`, and their tests](the-tests-of-the-last-list.md)
- [Handovers that came straight back](handovers-that-came-back.md)
- [A message from the future, read later](a-message-from-the-future-read-later.md)
- [What ten thousand FIX seeds found](ten-thousand-fix-seeds.md)

## Bugs of release 0.4.0, and of their fixes

- [A change of lanes refilled reduce-only's allowance](a-change-of-lanes-refills-the-hedges.md)
- [A closed dialog closed the next](a-closed-dialog-closed-the-next.md)
- [A corrected split lost the profit of an earlier fraction](a-correction-after-a-bust-loses-profit.md)
- [A deployment after the close left a run that could not be judged](a-deployment-after-the-close.md)
- [A flatten traded until its timeout](a-flatten-traded-until-its-timeout.md)
- [A lane with full disks waited for a checkpoint that no longer fitted](a-full-lane-waited-for-a-checkpoint.md)
- [A group's flatten and `apply` overlooked a strategy between lanes](a-group-flatten-missed-a-mover.md)
- [A group that was made at night counted an old loss](a-group-made-at-night-counted-an-old-loss.md)
- [A rebuild renumbered denials](a-rebuild-renumbered-denials.md)
- [A repeat after a change of lanes could not say how it stood](a-repeat-after-a-change-of-lanes.md)
- [A restore loosened a limit that a split had converted](a-restore-loosens-a-split-limit.md)
- [A shadow traded an auction's order at once](a-shadow-forgot-an-orders-terms.md)
- [A stub stopped a newcomer's group](a-stub-stopped-a-newcomers-group.md)
- [A command printed a stack trace as it exited](a-trace-as-a-command-exits.md)
- [The benchmark's client of Aeron waited for a reply that could not come](aerons-client-waited-for-ever.md)
- [A stopped group could not close its hedged books](bk1-stopped-group-cannot-close.md)
- [A repeated flatten said "is flat" with shares held](bk2-repeated-flatten-says-flat.md)
- [A flatten under a cancel's key said "is flat"](bk3-flatten-with-a-cancels-key.md)
- [A change of lanes counted a loss twice](bk4-lane-move-doubles-loss.md)
- [A retired strategy's position escaped its group](bk5-frozen-position-escapes-group.md)
- [A flat reduce-only strategy grew to 27,000 shares](bk6-reduce-only-grows.md)
- [A position with no price could not be closed](bk7-unpriced-position-cannot-close.md)
- [A hedged group was stopped for a loss that it never had](bk8-hedged-group-stopped.md)
- [A key counted twice under another --operator](bk9-key-counts-twice.md)
- [A low bid opened a group's limit](bk10-low-bid-opens-group-limit.md)
- [A missed fill was heard in old shares after a split](bk11-missed-fill-after-a-split.md)
- [Positions set after a split were split again in a retired strategy](bk12-retired-split-twice.md)
- [Hedges sent together each got the whole allowance](bk13-hedge-allowance-passed.md)
- [Hedges that named joined groups counted for none](bk14-named-hedges-not-counted.md)
- [A leg that was sent anew did not count for its pair](bk15-resent-leg-not-counted.md)
- [After a flatten, unhedged listed shares that were not held](bk16-phantom-unhedged-after-flatten.md)
- [After a change of lanes, a closing order from onOpen was denied](bk17-lane-move-denies-open.md)
- [The pattern maker-*? missed maker-12](bk18-pattern-misses-member.md)
- [A delisted symbol's price passed for live](bk19-delisted-price-passes-for-live.md)
- [An order got its gross and net shares in turns](bk20-shares-take-turns.md)
- [A slow member hid its loss](bk21-slow-member-hides-loss.md)
- [A corrected split hid an unhedged pair](bk22-corrected-split-hides-unhedged.md)
- [A corrected split booked a profit](bk23-corrected-split-books-profit.md)
- [A reused ticker meant its first holder again](bk24-reused-ticker.md)
- [A repeated flatten said "stays paused" of a running strategy](bk25-repeated-flatten-says-paused.md)
- [A correction outlived set-positions](bk26-adjustment-outlives-set-positions.md)
- [A busted manual order was still called filled](bk27-busted-order-still-filled.md)
- [CI1: a starved seed passed for a hang](ci1-a-starved-seed-passed-for-a-hang.md)
- [CL1: a replay repeated the day's ticks](cl1-a-replay-repeated-ticks.md)
- [CL2, OU9: a loss kept the trading status](cl2-a-loss-kept-the-trading-status.md)
- [CL3: yesterday's quotes stood after the open](cl3-yesterdays-quotes-stood.md)
- [CL4: the close dropped the day's last ticks](cl4-the-close-dropped-ticks.md)
- [CL5: a dead ITCH feed was told after 3 s](cl5-a-dead-feed-was-told-late.md)
- [A snapshot repeated a refresh's trade](cl6-snapshot-repeats-a-trade.md)
- [A book by position lost levels](cl7-positions-lose-levels.md)
- [Yesterday's trade was heard as new](cl8-snapshot-of-a-trade-alone.md)
- [A quote's own time made orders expire](cl9-entry-time-expires-orders.md)
- [One refused symbol stopped all market data](cl10-business-reject-stops-data.md)
- [A repeated signal was heard twice after a change of lanes](cl11-signal-twice-after-a-change-of-lanes.md)
- [Signals were refused for good during a change of lanes](cl12-signal-refused-in-a-change-of-lanes.md)
- [A stream from now left out rows while no desk answered](cl13-follow-from-now-skips-rows.md)
- [The stream's reader missed splits and renames](cl14-stream-reader-misses-a-split.md)
- [CL15: an old ITCH session came back](cl15-an-old-session-came-back.md)
- [CO1: a lifted halt cancelled live orders](co1-a-lifted-halt-cancelled-live-orders.md)
- [CO2: pulling quotes took a pair's hedge](co2-pulled-quotes-took-a-hedge-leg.md)
- [A mended strategy lost ticks with no word](co3-mended-strategy-stays-deaf.md)
- [CO4: expired intents stalled a lane](co4-expired-intents-stalled-a-lane.md)
- [CO5: yesterday's timer traded today](co5-yesterdays-timer-traded-today.md)
- [`site-gone` stopped the worker that traded](co6-site-gone-stopped-the-guest.md)
- [A stale quote rested while its strategy replayed](co7-quotes-rested-after-a-restart.md)
- [Orders that answered missed reports had a wrong cause](co8-wrong-cause-after-a-fault.md)
- [DEPTH: a level that had fallen off stood as the best](depth-a-dead-level-stood.md)
- [`explain` said that a FIX venue had been sent an order which it never saw](explain-said-sent-at-a-fix-venue.md)
- [FAR: a stalled disk in a split let intents expire (narrowed)](far-a-stalled-disk-in-a-split.md)
- [A site with a full disk kept the venue from the other](full-site-keeps-its-logins.md)
- [A refusal of market data showed the password](gd1-password-in-a-data-refusal.md)
- [GD2: a shadow that replaced another order showed no difference](gd2-a-shadow-missed-another-replace.md)
- [A full archive lost old fills](gd3-full-archives-forget-fills.md)
- [A flatten that failed was recorded as done](gd4-failed-flatten-recorded-as-done.md)
- [GD5: a backtest lost quotes that were repeated all night](gd5-a-backtest-lost-unchanged-quotes.md)
- [GD6: with negative prices, a stub quote moved the mark](gd6-negative-prices-marked-a-stub-quote.md)
- [An error printed a secret](gd7-secret-in-an-error.md)
- [`groups` failed now and then in a sound cluster](groups-met-a-handover.md)
- [A replace opened a filled order again, unseen](gw1-replace-reopens-filled-order.md)
- [A replace that ended its order had no outcome](gw2-replace-answered-by-cancel.md)
- [Cancels met a throttle that no setting names](gw3-own-cancel-refused-once.md)
- [A bust after a late fill stopped the login](gw4-bust-after-late-fill.md)
- [A bust of yesterday's fill took today's](gw5-bust-of-yesterdays-fill.md)
- [Questions and repeats passed the throttle](gw6-status-requests-pass-the-throttle.md)
- [A bust named a correction that still waited](gw7-two-corrections-of-an-old-fill.md)
- [A new fill was taken for a repeat](gw8-fill-taken-for-a-repeat.md)
- [Orders outlived their venue's close](gw9-first-venue-closes.md)
- [A TestRequest behind the Logon got no answer](gw10-test-request-behind-logon.md)
- [A pending replace blocked its strategy](gw11-pending-replace-blocks-the-strategy.md)
- [Restarts lost up to 511 old fills](gw12-rolling-restart-forgets-fills.md)
- [One early timestamp made every order expire](gw13-one-timestamp-ahead.md)
- [The runbook doubled a fill](gw14-runbook-counts-a-fill-twice.md)
- [A late fill was too old to book](gw15-late-fill-with-its-true-time.md)
- [A rejection after a replace was ignored](gw16-reject-after-a-replace.md)
- [An order went out without its profile](gw17-profile-unknown-to-the-holder.md)
- [Repeated reports stopped the login](gw18-repeated-reports-stop-the-login.md)
- [The other login's copy of a fill counted again](gw19-fill-repeated-on-the-other-login.md)
- [A configured tag dropped post-only](gw20-a-tag-drops-post-only.md)
- [A skipped fill hid behind a replace](gw21-skipped-fill-behind-a-replace.md)
- [An order was accepted after it was settled](gw22-accepted-after-settle.md)
- [A bust between the Logout and the reset was lost](gw23-bust-between-logout-and-reset.md)
- [A jump of the wall clock let orders with tight limits expire](jump-doubt-expires-tight-orders.md)
- [Both sites sent orders while a log node was cut off](k101-both-sites-sent.md)
- [A twin's cancel bore the terms of a spoiled emitter's order](k102-cancel-of-a-spoiled-order.md)
- [An unlogged order outlasted a halt](k103-unlogged-order-outlasts-a-halt.md)
- [A bust made room that a replace then used again](k104-bust-makes-room-for-an-excess.md)
- [Orders grew old behind the check of their age](k105-orders-wait-behind-the-check.md)
- [A gateway that heard nobody on waking wrote old orders](k106-deaf-after-a-suspension.md)
- [A bust after a change of lanes never reached the strategy](k108-bust-after-a-change-of-lanes.md)
- [A bust after a split counted in old shares, and limits were not split](k109-bust-after-a-split.md)
- [A corrected split lost the fraction that the first had closed](k110-fraction-lost-before-a-correction.md)
- [Without one lane, no group was stopped for its loss](k111-no-loss-stop-without-a-lane.md)
- [A backup could lack a group that had just been set](k112-backup-lacks-a-new-group.md)
- [An intent that only the standby had left no record (K113)](k113-standbys-intent-left-no-record.md)
- [A strategy that traded at night was listed as closed](k201-closed-strategy-trades.md)
- [A change of the groups that took effect was called refused](k202-repeat-of-a-change-refused.md)
- [A halt that was logged just before its strategy's deployment stopped nothing](k203-halt-races-a-deployment.md)
- [An order that the venue dropped stayed in the books](k204-silently-dropped-order.md)
- [K205: books that lacked orders gave false quotes](k205-partial-books-gave-false-quotes.md)
- [K206: a deeper level passed for the best](k206-depth-read-as-the-top.md)
- [Whole seconds hid a delay of market data](k207-whole-seconds-hide-a-delay.md)
- [K208: a worker whose wall clock was behind understated the age of its books](k208-old-books-seemed-young.md)
- [A retired strategy was listed as away](k209-retired-strategy-is-away.md)
- [Finalize did not check the other desk](k210-finalize-misses-a-desk.md)
- [In a backtest, a quote that was used up counted as an unknown queue](k211-used-up-quote-counts-as-unknown.md)
- [A takeover waited 3 s for one report](k401-a-replay-left-out-a-report.md)
- [One late order cost its strategy the epoch](k401-lateness-revokes-the-epoch.md)
- [A burst made a site lose its proposals again and again](k401-proposals-lost-at-a-full-link.md)
- [A burst made the leader drop proposals again and again](k401-proposals-lost-at-a-full-log.md)
- [A strategy with orders on two logins fell behind](k402-orders-on-two-logins.md)
- [A standby that was behind took over late (K403, K416, open)](k403-k416-a-standby-that-is-behind.md)
- [A cancel on a slow login held up its strategy](k404-cancel-on-a-slow-login.md)
- [A hedge waited three heartbeats for a lost login](k405-hedge-waits-for-a-lost-login.md)
- [K407 and K412 to K415: waits and expiries for want of CPU time](k407-k412-k415-short-of-time.md)
- [One site's full disks stopped the sound site](k408-one-full-site-stopped-the-other.md)
- [K409: the replay of a busy session never caught up](k409-a-replay-never-caught-up.md)
- [K417: a feed that fell behind never counted as silent](k417-a-trickling-feed-was-never-silent.md)
- [A strategy that sent rarely stayed `trading` while all its intents expired](k418-rare-sender-stays-trading.md)
- [An open order, or one strategy, held up a split](k419-a-split-is-held-up.md)
- [A standby behind a slow link was called ready](lagging-a-late-standby-was-ready.md)
- [A slow member's gross and net values stood still](late-member-hides-its-value.md)
- [The log kept one twin's outcome of a change (LD11)](ld11-one-twins-outcome.md)
- [LISTED: a desk listed positions that the venue did not have](listed-positions-that-the-venue-lacked.md)
- [A limit in shares removed the usual limit on value](max-position-removes-value-limit.md)
- [NIGHT: ticks that were served past an unheard close came again](night-ticks-past-an-unheard-close.md)
- [NX10: overlapping commands overfilled a worker, or left `apply` half done (partly open)](nx10-commands-that-overlap.md)
- [An old price valued an order for its group](old-price-values-an-order-for-a-group.md)
- [A late fill did not find its order](oldid-late-fill-of-a-forgotten-order.md)
- [The record that a change of lanes left behind blocked new limits](ot1-vacated-record-blocks-a-group.md)
- [A record left by a change of lanes held the log for good](ot2-drained-worker-holds-the-log.md)
- [A restored strategy traded at the wrong venue](ot3-restore-at-the-wrong-venue.md)
- [Restore swapped two positions](ot4-restore-swaps-positions.md)
- [A group's symbol made a backup useless](ot5-restore-fails-at-a-groups-symbol.md)
- [A replay with a position took the old lane](ot6-replay-after-a-change-of-lanes.md)
- [Log verify passed a backup that lacked a log node](ot7-verify-misses-a-log-node.md)
- [Log verify skipped folders that restore read](ot8-verify-skips-deep-folders.md)
- [An export gave old fills today's tickers](ot9-export-renames-old-fills.md)
- [An export gave old fills a later multiplier](ot10-export-with-a-later-multiplier.md)
- [A halt after a change of lanes went to the old lane](ot11-halt-after-a-change-of-lanes.md)
- [Restore freed a runaway](ot12-restore-frees-a-runaway.md)
- [Restore forgot the night's split](ot13-restore-forgets-a-split.md)
- [Unacknowledged intents were not listed after a change of lanes](ot14-cancelled-after-a-change-of-lanes.md)
- [A flat retired strategy still owed a finished split](ot15-split-after-set-positions.md)
- [A fill after a replace was dropped](ou1-fill-after-a-replace-dropped.md)
- [A spread's legs were booked as the spread](ou2-legs-booked-as-the-spread.md)
- [A ticker that was listed anew scaled a fill](ou3-relisted-ticker-scales-a-fill.md)
- [A refused duplicate ended a live order](ou4-refused-duplicate-ends-a-live-order.md)
- [A needless stop, and then a doubled fill](ou5-runbook-doubles-a-fill.md)
- [Restore turned a short into a long](ou6-restore-turns-a-short-long.md)
- [Reconcile called a long equal to a short](ou7-reconcile-agrees-with-the-opposite-side.md)
- [OU8: a feed that restarted under its name froze all quotes](ou8-a-feed-restarted-under-its-name.md)
- [An emptied book kept its quotes](ou10-emptied-book-keeps-its-quotes.md)
- [A growing book lost a level](ou11-growing-book-loses-a-level.md)
- [One symbol's snapshot kept other bids from falling](ou12-one-snapshot-freezes-other-symbols.md)
- [A cancel was confirmed under its order's ID](ou13-cancel-confirmed-under-the-orders-id.md)
- [The rest of an immediate order got no `onCancelled`](ou14-rest-of-an-ioc-never-cancelled.md)
- [A long notice kept a login reconnecting](ou15-long-notice-blocks-the-login.md)
- [A listing with a tick size lost its venue's decimals](ou16-listing-loses-decimals.md)
- [Two fills came in swapped order](ou17-swapped-fills.md)
- [Reconcile misread subtotals, titles and stray quotes](ou18-subtotals-and-stray-quotes.md)
- [An entry that is never used ended the data connection](ou19-unused-entry-ends-the-data.md)
- [A ResendRequest before the Logon counted as a refusal](ou20-resend-request-before-logon.md)
- [OU21: a file of signals passed doubtful values in silence](ou21-signals-passed-as-text.md)
- [A refused cancel outlived the close](rc1-refused-cancel-outlives-the-close.md)
- [A repeated restart set a login's numbers back](rc2-login-restart-comes-back.md)
- [The books lacked a fill and called themselves complete](rc3-books-complete-without-a-fill.md)
- [Status requests passed the throttle](rc4-status-requests-pass-the-throttle.md)
- [A repeat told an old state as the present one](rc5-repeated-key-tells-an-old-state.md)
- [A second cancel of an unanswered order blocked its strategy](rc6-second-cancel-stops-all.md)
- [A paused strategy's cancels starved the others](rc7-cancel-storm-starves-others.md)
- [A refused cancel outlived a halt](rc8-refused-cancel-outlives-a-halt.md)
- [A repeated cancel was refused during a suspension](rc9-repeated-cancel-is-refused.md)
- [`restore` announced groups that it did not bring back](restore-announced-groups-that-it-skipped.md)
- [A resume of several strategies freed a runaway that nobody had seen](resume-frees-an-unseen-runaway.md)
- [Settling a later order cancelled a hedge](rv2-settle-cancels-a-hedge.md)
- [A refused settle changed the state](rv3-refused-settle-changes-state.md)
- [A slow deployment kept a symbol's old terms](rv4-deployment-keeps-old-terms.md)
- [One strategy between lanes kept the market closed](rv5-one-strategy-blocks-the-open.md)
- [A moving strategy escaped a new reduce-only of all](rv6-moving-strategy-escapes-reduce-only.md)
- [Busy strategies passed the cap on reports](rv7-busy-strategies-pass-the-cap.md)
- [S11 and SE14: one site's archive and data disk are both full (open)](s11-se14-one-full-site.md)
- [SETPOS: a repeat after the close replaced the day's fills](setpos-a-repeat-after-the-close.md)
- [Setting a position moved its accounts](setting-a-position-moved-its-accounts.md)
- [Settling an unlogged intent cancelled earlier ones](settle-passes-over-earlier-intents.md)
- [The late refusal of a settled replace was ignored](settled-replace-refused-late.md)
- [A fill's copy stopped a login in its takeover](sim1-copy-overtakes-the-cut.md)
- [A fill's copy overtook a correction](sim2-copy-overtakes-a-correction.md)
- [SIM3: a witness whose disk had grown stored nothing](sim3-a-witness-whose-disk-grew.md)
- [A paused holder and its successor passed the rate](sim4-paused-holder-passes-the-rate.md)
- [SIM5: a slow way to a FIX venue lets intents expire](sim5-slow-way-to-a-fix-venue.md)
- [A rejected order rested in the books for good](sim6-a-rejected-order-rested-for-good.md)
- [A late fill was booked to a replace, and not to its order](sim7-late-fill-of-an-emptied-replace.md)
- [A clock that was 30 ms ahead voided the other site's leases](sim8-unequal-clocks-voided-leases.md)
- [Two orders went out under one ID](st2-two-orders-under-one-id.md)
- [An old reading set a gateway's clock](stale-reading-sets-the-clock.md)
- [A stub quote could stop a group for its loss](stub-quote-stops-a-group.md)
- [Swapping members stopped a group](swapping-members-stopped-a-group.md)
- [The close of many orders sent no cancel](sz1-close-of-many-orders.md)
- [A halt of many orders froze the gateway](sz2-halt-of-many-orders.md)
- [A publisher's slow posts kept all large requests out](sz3-publisher-blocks-large-requests.md)
- [One file for reconcile ended a desk](sz4-reconcile-ends-a-desk.md)
- [A publisher could end both desks](sz5-publisher-ends-both-desks.md)
- [A cluster file could not hold the stated number of symbols](sz6-stated-symbols-are-refused.md)
- [A log node in maintenance never led, though the other could not](ta1-maintenance-kept-a-sound-site-out.md)
- [A gateway with a low disk kept its logins](ta2-low-disk-keeps-its-logins.md)
- [Code with hidden state was not halted again after a rollback](ta3-rollback-to-hidden-state.md)
- [A log node with a full disk stranded its worker](ta4-a-full-log-node-stranded-its-worker.md)
- [A split chose the site that was handed over](ta5-a-split-chose-the-handed-over-site.md)
- [A dialect's Error ended both log nodes](tb1-dialect-error-ends-both-log-nodes.md)
- [A symbol that was listed again had each trade twice](tb2-relisted-symbol-trades-twice.md)
- [Explain denied an order that was still waiting](tb3-explain-denies-a-live-order.md)
- [One venue's close undid `close-market`](tb4-one-venues-close-turns-the-day.md)
- [Flatten closed a position in another account](tb5-flatten-uses-another-account.md)
- [A late fill lost its time](tb6-late-fill-loses-its-time.md)
- [Explain called a cancelled order filled](tb7-late-fill-makes-an-order-filled.md)
- [TB8: a quiet ITCH feed repeated no status](tb8-a-quiet-feed-repeats-no-status.md)
- [A snapshot's level was never deleted](tb9-snapshot-level-never-deleted.md)
- [A day opened on yesterday's orders](tb10-day-opens-on-yesterdays-orders.md)
- [A leader with a stalled disk gave up the sound site](tc5-a-sick-leader-gave-up-the-sound-site.md)
- [A resumed group kept a leaver's loss as room](td1-resumed-group-keeps-leavers-loss.md)
- [Restore freed strategies whose restraints lay in a damaged file](td2-restore-skips-a-damaged-trail.md)
- [`apply --prune` freed the strategy that it was to retire](td3-prune-frees-a-stopped-strategy.md)
- [TD5: the day turned in another venue's session](td5-the-day-turns-in-mid-session.md)
- [Two nodes that cover each other went into maintenance](td6-two-maintenances-at-once.md)
- [A stored data set could not be used in another lane](td7-data-set-only-in-its-lane.md)
- [A desk with an old `cluster.json` left out the new lanes](td8-stale-desk-omits-lanes.md)
- [A move lost a strategy's last denials](td9-move-loses-denials.md)
- [Restore brought back a halt that had been lifted](td10-restore-revives-a-lifted-halt.md)
- [Log verify passed a backup without a retired strategy's snapshots](td11-verify-misses-a-retired-holder.md)
- [An incomplete export wrote its file](td12-export-writes-a-part.md)
- [Orders at the best price were lost](te1-orders-at-the-top-lost.md)
- [A trade like the last emptied the quotes](te2-like-trade-empties-the-quotes.md)
- [A shallower book kept a dead bid](te3-shallower-book-keeps-a-dead-bid.md)
- [TE4: one late message silenced a quiet feed](te4-one-late-message-silenced-a-quiet-feed.md)
- [A bust under an order's last IDs was lost](te5-bust-under-the-last-ids.md)
- [TE6: the bust of an old fill waited for two minutes](te6-an-old-bust-waited-for-a-replace.md)
- [The last Logon of a day met an early reset](te7-last-call-meets-an-early-reset.md)
- [Slow echoes made punctual ticks look late](te8-slow-echoes-drop-ticks.md)
- [Each withdrawal brought on the next](tf1-withdrawals-feed-each-other.md)
- [A replace behind a burst cancelled its order](tf2-replace-cancels-its-order.md)
- [A pending cancel on an older login held every hedge](tf3-pending-cancel-holds-a-hedge.md)
- [TF4: guests never gave way](tf4-guests-never-gave-way.md)
- [TF5: a cancel behind a pending one held a hedge](tf5-a-cancel-behind-a-pending-one-held-a-hedge.md)
- [A stub quote counted as a loss](tg1-closing-stub-stops-group-at-night.md)
- [A stub quote that opened a day stopped a group](tg2-opening-stub-stops-group.md)
- [An apply stopped a resumed group again](tg3-apply-stops-resumed-group.md)
- [A bust after a split stopped a group](tg4-bust-after-split-stops-group.md)
- [A split that was undone loosened a group's limit](tg5-undone-split-loosens-a-group.md)
- [TG6: a stub quote after a split stopped a group](tg6-a-stub-after-a-split-stopped-a-group.md)
- [Reconcile refused files that it had read rightly](th1-signed-files-refused.md)
- [Restore still forgot some splits](th2-restore-still-forgets-a-split.md)
- [One odd cell hid a column of sides](th3-short-read-as-long.md)
- [Three leads of the connectors](three-leads-of-the-connectors.md)
- [TI1 and TI4: a mass cancel was dated too late](ti1-ti4-a-mass-cancel-was-dated-too-late.md)
- [TI2: a halt said that the exchange was asked, though orders rested](ti2-a-halt-hid-resting-orders.md)
- [A halt's late recall cancelled later hedges](ti3-late-recall.md)
- [A cancel named the wrong operator](ti5-a-cancel-names-the-wrong-operator.md)
- [TI6: a retired strategy kept a live one from its guest](ti6-a-retired-strategy-chose-the-side.md)
- [TI7: a witness that crashed with no inodes called its disk old](ti7-a-full-witness-condemned-its-disk.md)
- [TIGHT: quotes outlast a tight age limit](tight-quotes-outlast-a-tight-age-limit.md)
- [An order that its cancel had missed rested unseen](tj1-order-accepted-after-unknown.md)
- [A cancel of a part hid the rest](tj2-partial-cancel.md)
- [An order rested at a venue that had closed](tj3-order-after-one-venues-close.md)
- [A rejected order stayed in the books](tj4-rejection-after-a-question.md)
- [A cancel waited for another login for good](tj5-lone-cancel-never-goes.md)
- [A held rejection blocked a flatten](tj6-held-refusal-blocks-flatten.md)
- [A venue that counts anew got too large a replace](tj7-oversized-replace.md)
- [A halt's cancels took the whole rate](tj8-halt-takes-the-whole-rate.md)
- [A hedge waited to leave a slow login](tj9-hedge-waits-to-leave.md)
- [TJ10 in the engine: a late report dated today's decisions](tj10-a-late-report-dated-todays-decisions.md)
- [Yesterday's fill voided today's hedge](tj10-late-fill-dates-decisions.md)
- [The close passed over an order with a pending replace](tj11-close-skips-a-pending-replace.md)
- [A group's limit was split twice](tk1-tk2-a-groups-limit-is-split-twice.md)
- [An old loss counted as today's](tk3-an-old-loss-counts-today.md)
- [A corrected split gave shares to a strategy that had left its lane](tk4-a-correction-fills-the-old-lanes-books.md)
- [Restore forgot a multiplier](tk5-restore-forgets-a-multiplier.md)
- [Undoing a split across an upgrade raised a limit](tk6-undoing-a-split-across-finalize.md)
- [TL1, TL2, TL7: flaws in deciding FIX books by a snapshot](tl1-tl2-tl7-snapshots-and-makers.md)
- [TL3, TL6: old quotes stood after both feed handlers restarted](tl3-tl6-old-quotes-after-a-restart.md)
- [One bust made other replaces too small](tl4-a-bust-teaches-recounting.md)
- [Orders at a closed venue stopped its login at the reset](tl5-orders-at-a-closed-venue.md)
- [TM2: shares that no fill explains had no account](tm2-unexplained-shares-have-no-account.md)
- [A signal that was called missed was heard (TN1)](tn1-a-missed-signal-was-heard.md)
- [An order that the venue called rejected stayed open](to1-cancel-refused-with-no-reason.md)
- [An order was listed at a price that the venue had not accepted](to2-accepted-at-another-price.md)
- [Undoing a split multiplied a newer limit (TP1)](tp1-undoing-a-split-multiplied-a-new-limit.md)
- [A trade between a replace and a bust made other replaces too small](tq1-a-trade-hid-the-bust.md)
- [The books missed what followed a replace](tq3-reports-after-a-replace.md)
- [A strategy missed ticks, and heard of no gap (TR1, TR2)](tr1-ticks-missed-with-no-gap.md)
- [A strategy's time was 0 after a change of lanes (TR3)](tr3-time-went-back-in-another-lane.md)
- [TT1, TT2: a flatten slipped further than was allowed](tt1-tt2-flatten-slipped-too-far.md)
- [TT3, TT8: undoing a split still multiplied newer limits](tt3-tt8-undoing-a-split-multiplied-limits.md)
- [TT4: a pattern missed a strategy between lanes](tt4-a-pattern-missed-a-mover.md)
- [TT5: a lifted halt came back in another lane](tt5-a-lifted-halt-came-back.md)
- [TT6: a restore lost the restraints of a strategy's new lane](tt6-a-restore-missed-the-new-lane.md)
- [TT7: retire left two accounts open](tt7-retire-left-offsetting-accounts.md)
- [A deployment after the close left its group unjudged](tt9-night-deployment-unjudges-its-group.md)
- [TU1: a bust put a position's account in doubt](tu1-a-bust-put-an-account-in-doubt.md)
- [TU2: an order that still rested was ended in the books](tu2-a-resting-order-was-ended.md)
- [TV1: a split leaves a share with no account](tv1-a-split-leaves-a-share-in-doubt.md)
- [TW1: a backtest kept a session that had closed](tw1-a-backtest-kept-an-old-session.md)
- [TW2: depth never returned after a backtest lost its feed](tw2-depth-never-returned-in-a-backtest.md)
- [TW3: the harness cancelled a market order for a far order of its own](tw3-the-harness-cancelled-a-market-order.md)
- [Three legal FIX messages were misread](tw6-tw8-legal-messages-misread.md)
- [TW9: Python 3.13 refused the desks' certificates](tw9-strict-clients-refused-the-certificates.md)
- [A trade from before the open voided today's hedge (TW11)](tw11-late-print-dated-a-hedge.md)
- [TW12: the trades of a renamed symbol were heard twice](tw12-a-renamed-symbol-traded-twice.md)
- [UNLOGGED: log time passed an open that was not logged](unlogged-time-passes-an-open.md)
- [WAITING: a desk showed trading strategies as waiting for the venue](waiting-while-a-login-moved.md)
- [A flatten that was pressed again sold later shares](wb1-flatten-pressed-twice.md)
- [An order traded twice by way of the other desk](wb2-order-at-the-other-desk.md)
- [A dialog dropped its key while a try was in doubt](wb3-key-changes-after-a-refusal.md)
- [A dialog replaced another operator's change of a symbol](wb4-symbol-change-replaced.md)
- [One venue's loss blanked every strategy's figures](wb5-one-venue-blanks-all-figures.md)
- [A number in place of a ticker bought another symbol](wb6-number-taken-for-a-symbol.md)
- [A cancel dialog could be for another order than was meant](wb7-cancel-of-another-row.md)
- [The dashboard told of orders what was not, or no longer, so](wb8-orders-told-wrongly.md)
- [An old filter hid cancelled intents](wb9-old-filter-hides-rows.md)
- [Parts of the dashboard could not be seen](wb10-parts-out-of-sight.md)
- [The dashboard refused plain input, and did not say why](wb11-forms-refuse-plain-input.md)
- [What a comparison with a plain book found in the ITCH handler](what-a-plain-book-found.md)
- [What CI found in the fixes of guests and of queues](what-ci-found-in-the-fixes-of-guests.md)
- [Z11: the causes of denials died with both twins](z11-denials-died-with-both-twins.md)
- [Z12: a very old halt came back](z12-a-very-old-halt-came-back.md)
- [A poller of exports missed intents that were cancelled unsent](z15-poller-misses-cancelled-intents.md)
- [Z16: a thin link that allows bursts passes for a wide one (open)](z16-a-link-that-allows-bursts.md)

## Bugs of release 0.5.0, and of their fixes

- [A burst of cancels froze both gateways](a-burst-froze-both-gateways.md)
- [A correction counted a stopped login's fills twice](a-correction-counted-unread-fills-twice.md)
- [A crowded login starved the gateway's own cancels](a-crowded-login-starved-a-halt.md)
- [A dead order's question made the sites number differently](a-dead-orders-question-outlived-it.md)
- [A halt looked every order up at each clock entry](a-halt-scanned-every-order-at-each-clock.md)
- [A hidden trade passed for proof of the best price](a-hidden-trade-passed-for-proof.md)
- [A large lane's stakes stopped both log nodes](a-large-lanes-stakes-stopped-both-log-nodes.md)
- [A venue's limit on replays kept the login down](a-limit-on-replays-kept-the-login-down.md)
- [A silent lane's leases could outlast a change of sides](a-silent-lanes-leases-outlasted-a-change-of-sides.md)
- [A weekly reset at the close stopped the login](a-weekly-reset-at-the-close.md)
- [FD1: restated quotes stopped both log nodes](fd1-restated-quotes-stopped-both-log-nodes.md)
- [Ticks that a ration held were lost untold](held-ticks-were-lost-untold.md)
- [No order could rest for the opening auction (US1, US2)](no-order-could-rest-for-the-opening-auction.md)
- [Only the first address of a venue's name was dialled](only-the-first-address-was-dialled.md)
- [OS1, OS5, OS6, OS9 to OS11: legal reports were misread, dropped or stopped the login](os1-os11-unusual-reports.md)
- [OS2: one symbol's quotes went to another](os2-quotes-went-to-another-symbol.md)
- [OS8: an old print, and other entries that were misread](os8-what-becomes-a-tick.md)
- [PC1, PC2, PC4, PC5, US4: accounts, splits and repeats disagreed on a position](pc1-pc2-pc4-pc5-us4-ideas-of-a-position.md)
- [PC3, OS8: flatten sold into a stub, and one odd trade stopped a group](pc3-os8-stubs-and-odd-trades.md)
- [Exports lacked an order of the day, and terms of every order (PC6, US3)](pc6-exports-lacked-orders-and-terms.md)
- [A session's own messages passed the throttle](session-messages-passed-the-throttle.md)
- [Statements were misread in three more ways, and a halt was refused for one letter](statements-misread-in-three-more-ways.md)
- [The gateway's lead went to and fro beside a node in maintenance](the-lead-flapped-beside-maintenance.md)
- [US5: a loss limit on stale books passed for sound](us5-a-loss-limit-on-stale-books.md)
- [`resume '*'` waited for each strategy in turn (US6)](us6-resume-waited-for-each-strategy.md)
- [Unseen intents were acknowledged, and four smaller slips (WB12, WB15, WB17, WB19)](wb12-the-dashboards-other-slips.md)
- [The lab took the venue's record too early](the-lab-took-the-record-too-early.md)
- [A long replay used up a low disk's reserve](a-long-replay-used-up-the-reserve.md)
- [The checker dated a rejection by a request at another venue](a-rejection-dated-by-another-venue.md)
- [Old quotes were dated as new after a loss](quotes-redated-after-a-loss.md)
- [A feed that came back left emptied sides standing](rejoined-feed-kept-emptied-sides.md)
- [Rights bounced between the sites after the close](rights-bounced-after-the-close.md)
- [The audit cut off a reader of the stream that was catching up](the-audit-cut-off-a-reader-that-was-catching-up.md)
- [Five flaws that showed once a feed handler waited for snapshots](what-snapshots-found-in-the-feed.md)
- [The checker missed a fill that bore the same time as a replace](a-fill-at-the-same-time-as-a-replace.md)
- [A fill that only another login told stopped its order's login](a-fill-that-only-another-login-tells.md)
- [A lagging clock made FIX market data look late for 10 s](a-lagging-clock-made-fix-data-late.md)
- [720,000 shares of position limits stalled the log nodes (partly open)](a-million-shares.md)
- [A poller missed busts after the close (TC1)](a-poller-missed-busts-at-night.md)
- [A repeated cancellation lost its reason](a-repeated-cancellation-lost-its-reason.md)
- [The audit took a restatement for a replace, and saw a self-trade](a-restatement-passed-for-a-replace.md)
- [`resume '*'` filled both workers' heaps (CR1)](a-resume-filled-the-heap.md)
- [`reconcile` agreed with a statement of the opposite side (DK8)](a-sign-in-its-own-column.md)
- [A slow disk lost a halt's outcome](a-slow-disk-lost-a-halts-outcome.md)
- [A stale copy of a fill brought its order back](a-stale-copy-brought-an-order-back.md)
- [An export lacked adjustments that were confirmed (OP3)](adjustments-were-logged-slowly.md)
- [An adjustment fell between an export and the stream (DK6)](an-adjustment-between-export-and-stream.md)
- [A fill in the opening auction counted to yesterday (DK4, DK5, DK9)](an-auction-fill-counted-to-yesterday.md)
- [An order just after the close was not shown as after hours](an-order-just-after-the-close-was-not-shown.md)
- [An uneven split over two accounts left the books a share off (KN11)](an-uneven-split-over-two-accounts.md)
- [CK1, CK2: a pause let a wrong wall clock into the log's time](ck1-ck2-a-pause-let-a-wrong-clock-in.md)
- [One site's wrong date moved log time](ck3-a-wrong-date-moved-log-time.md)
- [Commands failed when they met a change of lanes](commands-met-a-change-of-lanes.md)
- [DK3: a split was cut off between two venues](dk3-a-split-was-cut-off-between-venues.md)
- [Explain failed for an order with many FIX reports](explain-of-a-long-lived-fix-order.md)
- [Exports kept a multiplier after it was corrected (OP2)](exports-kept-a-corrected-multiplier.md)
- [`flatten` opened positions and said flat (DK1, DK2)](flatten-traded-in-the-wrong-account.md)
- [FX1: a bust that only the drop copy told was dropped in silence](fx1-a-bust-on-the-drop-copy-was-dropped.md)
- [FX9, FX10 and RK5: any failed Logon was the venue's verdict on the heartbeat](fx10-a-failed-logon-cost-the-short-heartbeat.md)
- [FX12: a stranger's fill stopped the drop copies](fx12-a-strangers-fill-stopped-the-drop-copy.md)
- [FX13: each new connection of a drop copy asked for the whole day again](fx13-a-drop-copy-asked-for-the-whole-day.md)
- [FX14: `logon_tags` put a header field into the body](fx14-a-header-field-in-the-logons-body.md)
- [FX15: `settle` refused an order whose cancel the venue ignored](fx15-settle-refused-a-dropped-order.md)
- [FX16: maintenance logged out of a login that nobody could take](fx16-maintenance-logged-out-within-the-gap.md)
- [FX18: the second copy of a refusal cancelled its order](fx18-a-repeated-refusal-cancelled-an-order.md)
- [FX19, RK4, LM3, T20: a drop copy called the cluster's own fills foreign](fx19-own-fills-were-called-foreign.md)
- [FX2: the confirmation of a replace ended a live order](fx2-a-replace-ended-a-live-order.md)
- [FX3, FX4: a copy was matched by its ExecID alone](fx3-a-copied-fill-counted-twice.md)
- [FX5: the copies from the first second of a cut were thrown away](fx5-the-first-copies-were-thrown-away.md)
- [FX6: a cancel that was on its way took no other login](fx6-a-cancel-in-doubt-took-no-other-login.md)
- [FX7: a cancel through another login named a replace that never arrived](fx7-a-cross-cancel-named-an-unsent-id.md)
- [FX8: a retired login kept the status at `NOT READY`](fx8-a-retired-login-kept-the-cluster-unready.md)
- [The jar check admitted members that split the twins (CR2, CR3)](jdk-members-that-split-the-twins.md)
- [KN13: one refused symbol stopped all of a venue's market data](kn13-one-refused-symbol-stopped-all-data.md)
- [KN4: two doubtful signs ended a live order](kn4-signs-added-up-to-an-end.md)
- [Late heartbeats made trades come twice](late-heartbeats-repeated-trades.md)
- [Trades came twice after a feed was added](md1-a-feed-was-known-by-its-place.md)
- [Datagrams were thrown away after a long silence](md10-a-udp-feed-was-deaf.md)
- [A publisher's new count passed for repeats](md11-a-new-count-passed-the-old.md)
- [With one connection, a hung server kept its site's turn](md12-a-hung-server-kept-its-turn.md)
- [Borrowed prices stood after a rename](md13-borrowed-prices-froze.md)
- [One dead feed made both sites unfit to lead](md14-a-dead-feed-unfitted-both-sites.md)
- [MD2, MD3: one bad message in a firm's decoder stopped both log nodes](md2-md3-a-decoder-stopped-both-sites.md)
- [An open restated quotes from before a split](md4-quotes-from-before-a-split.md)
- [Quotes froze at the serving site](md5-quotes-froze-at-the-serving-site.md)
- [A late heartbeat proved a close or an open](md6-a-heartbeat-proved-a-close.md)
- [Trades were dropped untold after a gap](md7-trades-dropped-after-a-gap.md)
- [MD8: maintenance called the only node that heard a feed safe to stop](md8-maintenance-ignored-named-feeds.md)
- [A feed that was given up showed nowhere](md9-a-lost-feed-was-not-in-the-status.md)
- [OP1: a restored strategy traded with an old multiplier](op1-a-restore-kept-an-old-multiplier.md)
- [RK1: a late fill after a cancel through another login was lost](rk1-a-fill-under-a-cross-cancels-id.md)
- [RK2, DK7: an adjustment was refused, and counted](rk2-a-refused-adjustment-counted.md)
- [RK6: the confirmation of a cancel through another login was dropped](rk6-a-cross-cancels-confirmation-was-dropped.md)
- [A command was refused for a false reason when a lane was silent](silence-was-taken-for-position-zero.md)
- [A gateway's clock stayed slow after a suspension](slow-after-a-suspension.md)
- [More statements were misread (OP4, OP5)](statements-that-were-misread.md)
- [T12: a denied dashboard order stayed "may have been done"](t12-a-lost-denial-stayed-unsure.md)
- [A false `FeedTimeWrong` never cleared](t22-a-wrong-time-outlived-its-source.md)
- [TC2: the hedge of one session traded in the next](tc2-a-hedge-outlived-a-missed-close.md)
- [TC3: a dialect failed on a bust, and the login went on](tc3-a-dialect-failed-and-the-login-went-on.md)
- [TC4: a dialect's TransactTime was ignored](tc4-a-dialects-transact-time-was-ignored.md)
- [TC5: the gateway let orders rest at the venue's reset](tc5-orders-rested-at-the-reset.md)
- [TC6: a bust is lost if the last call before a reset fails (open)](tc6-a-missed-last-call.md)
- [WB20: a dashboard order traded twice by way of the other desk](wb20-an-order-traded-twice-by-the-other-desk.md)
- [WB21: an old dialog overwrote a newer decision on a group](wb21-an-old-dialog-undid-a-newer-limit.md)
- [CK4: two fast clocks outvote the venue (open)](ck4-two-fast-clocks-outvote-the-venue.md)
- [T25: a login is handed back to a site that is still cut off from the venue (open)](t25-a-login-goes-back-to-a-cut-off-site.md)
- [TC7: the stream gives a strategy's rows out of order after a change of lanes (open)](tc7-the-stream-mixes-a-strategys-lanes.md)
- [A lease that lapsed for a moment, and a click that was lost](two-races-on-crowded-cores.md)
