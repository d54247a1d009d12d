# Judging a run from its files

## When was an order sent?

P5 and P7 are promises about sending, but the only witness that the runtime cannot influence is the
exchange, and it sees arrivals. A silent link, a paused worker or a paused exchange delivers a
lawful order seconds late.

| Option | Why not, or why |
|---|---|
| Have the worker record its send times | The accused would write the evidence, and a pause between the record and the send is the very hazard under test. |
| Skip every order that arrives near a fault | Stale decisions and late orders happen only near faults, so the check would be empty. |
| Subtract every fault between cause and arrival | It excuses a successor that sends a stale intent once a cut heals: the cut lay between the two, though the order was not on the link. |
| Subtract only what can have held this order | Chosen. |

The chosen rule starts the clock at the later of the order's cause and its epoch's fence, since no
order can leave before either. It counts only faults on the sender, the way from it to the exchange,
and the exchange. A pause counts only if it began after that moment: a stopped process decides
nothing. `TimeBreachTest` has a case for each fault that must not excuse an order, and
`SoundEvidenceTest` one for each that must.

The 100 ms allowed for scheduling is a judgement, not a measurement. It has to cover a whole cluster
on two cores, and is a fifth of the default age limit. The report gives the worst overshoot, so a
creep toward the allowance shows.

## Hashes against a replay, not only each other

Comparing the sites misses the hashes of a lone survivor, which are the ones that a failover relies
on. It also misses two replicas restored from one bad snapshot. The replay that finds the intents
passes every checkpoint anyway, so it notes its hashes and each live one is held against them.

A settled replica stands at no checkpoint. Waiting for the next one would add a timing assumption
to the lab. Instead the replay notes a hash at each position where a live replica ended.

## Infinity in JSON

A cancelled intent is infinitely late. `Infinity` is not JSON, a string breaks numeric readers, and
`null` compares as zero or as "absent" in several languages, which would make the worst run look the
best. `1.0E300` is valid and loses every comparison that it should.

## Replaying in parallel

One reader fills a 4 MB chunk while the groups of strategies apply the one before. Each batch is read
and checked once, the heap holds two chunks and the intents still awaiting an outcome, and rows are
written between chunks in strategy order, so the files do not depend on the number of cores. A reader
for each group would be simpler but would read the log once a group. Lanes go one after another, which
needs one lane's memory instead of all.
