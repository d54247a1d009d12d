# Choose the leader by what it delivers

**Problem (E5, E7).** A site was fit or unfit by one threshold on the exchange's echo. At an echo of 200 to 207 ms both
sites flickered across it, and each handed the lane to the other: 2,500 terms in 10 s. Below the threshold nothing moved,
however much better the other site was. No test held a delay near the threshold.

**Options.**

| Rule | Verdict |
|---|---|
| The threshold, with hysteresis | Ends the storm, but a feed that is 190 ms late still keeps the lane. |
| Compare smoothed delays | One time constant cannot both leave a stalled feed in 30 ms and ignore 3 ms of noise. |
| Add up the time lost against the other site, and move when it exceeds what a handover costs | One rule for steady, rising and intermittent slowness. **Chosen.** |

Each site estimates its time from tick to commit as the exchange's echo plus the second fastest of the three copies.
With the exchange's link to one log node slow in 48 ways (simulated, 5 ms to 1 s), p99 was within 5 ms of the best way in
all, and the longest wait 45 ms. `election-storm.toml` on real processes logged 8 starts and ends of terms, with nothing expired.

**What went wrong on the way.**

- The first handover for speed made a storm of its own: 1,615 terms in 20 s. The invited site stood, and at its next poll
  gave way to the preferred site, as it does when nobody leads. Until then a lane had only ever been handed to the
  preferred site or away from an unfit one. An invited candidate now does not give way.
- I priced a handover by the slow site's links. On a link that kept getting slower the price rose faster than the loss, and
  the lane never moved. The price is now that of the other site's commits.
- After one pause of its own, a leader saw all its timings spike, and left. The pause was over, so the move only added to
  it. Answers that waited during a pause are now ignored, and it takes four pauses to move.
- When the exchange slowed down for both sites at once, the leader saw its own delay before it heard of the other's. No
  difference now counts for more than the time it has lasted.
- A leader with 700 ms syncs lost its term to a short stall, stood again with the better log, and held the lane for the
  2.1 s that its own vote took. This showed only on separate machines. A much slower disk now gives way in an election.
- On an overloaded machine a lane changed sides every 100 to 500 ms. My reading is that the echo waits behind the ticks, which only
  the leader takes, so the other site always looked better. A lane that bounces is now kept for 8 s. A test shows
  that in simulated time; I did not run the overloaded machine again.
- The simulator's random links make one site really nearer the exchange, so lanes rightly left their preferred site, and
  scripted tests that name the leader failed. Those scripts now give both sites the same links.

**Stepping down.** A leader without a majority stepped down after 80 ms. With a site down, a stall of the witness's link
then cost an election on top. Nothing safe rests on that step, so it now waits 1 s.
