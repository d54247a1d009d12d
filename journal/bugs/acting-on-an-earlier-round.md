# Acting on an earlier round

Three procedures were right when run once, and wrong when a second run began before the first had ended. Each was found by reading, and reproduced by a test before it was mended. None was seen on real processes.

## A second lost connection sent an order twice

A count ends once the venue has named as many requests as it consumed. It took every strategy that had last traded at the lost site, and had not been fenced since, for a suspect.
One that was revoked at an earlier loss and still had no emitter was thus a suspect again. A fill of its old unlogged order balanced the new count, and another strategy's unanswered order was taken for dead and sent again.

`counting.pml` had one lost holder, and shows this only with `-DTWICE -DM_SUSPECT_AGAIN`. A reign now stores where it was revoked, and is a suspect only if the holder may not have seen that. Passing over parked IDs would have missed an answer that is still on its way.
`EarlyWritesTest` has the story. A second guess was wrong: the refusal of an OrderStatusRequest balances no count, since `ReportMapping` drops its ID.

## A longer timeout dropped an inherited lease limit

A leader removed a holder's limit once its own usual lease covered the rest, but logged that usual length only at its first confirmation. If it confirmed nothing for 100 ms, the log allowed 50 ms while a lease had 100 ms to run.
A next leader with the shorter timeout would have granted too soon. The usual length is now logged before any limit is removed (`GranterTest`).

## A redirected move arrived in the wrong lane

`LaneMove` logs `Leave`, and then reads its position. If another operator called the move off and named a third lane in between, it went on under that other `Leave`. The strategy arrived in one lane while its old lane's log named another,
where a repeat of the second command would have looked for it in vain. The move now stops if the lane that it reads is not its own (`LaneChangeScriptsTest`).
