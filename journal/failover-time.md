# A failover in one timeout and two round trips to the witness

**Problem.** When a site died, the lane that it led waited 94 to 111 ms. The steps ran one after another: 40 ms of
silence, a round trip to the witness for the vote, a second for the term's first entry, the feed's resumption, and a
third for the first ticks. With a witness 150 ms away the same chain outlasted the 500 ms that an order may wait.

**Options for the round trips.**

| Design | Verdict |
|---|---|
| The witness votes as soon as it misses the leader, on a standing request | No gain. The witness hears of the silence 5 ms later and its vote takes 5 ms back, as the request and its answer do now. |
| The candidate sends its first ticks with its request for votes | Saves a round trip, but needs terms that only one site can lead, and entries that a candidate must not count. Not built. |
| The new leader sequences on top of an uncommitted tail | It would need a second, tentative state of the lane. Not built. |
| The follower commits the old tail with the witness while it waits | The commit rule already allows it, and the relay already exists. **Chosen.** |

After two missed heartbeats the follower passes the leader's last batches to the witness, and the two commit them in the
old term. At its election the new leader has nothing uncommitted, so ticks and renewals go into its first commit. The
witness has also opened its segment by then.

**Detection.** A leader that has been heard without a break is given half the failure timeout. Each silence that it comes
back from raises that to twice the silence, up to the whole timeout, and fades in a few seconds. So a quiet network gets
20 ms and a noisy one the 40 ms that it had. Both other members must miss the leader.

Simulated, on the reference links (`sim --seeds 2..3 --slow outage`), the longest wait of any order in ms. The "before"
of the first row already has the saved round trip, and a fixed 40 ms of detection.

| | Before | After |
|---|---|---|
| A site dies or pauses | 56 to 63 | 42.5 to 47.6 |
| A site dies, with the witness 150 ms away | about 600, and intents expired | 475 to 478 |

**False failovers against failover time.** With repeated pauses of one log node (simulated, `--slow 'process north.log hiccup'`),
the longest wait was 14 ms for pauses of 12 ms, 27 ms for 25 ms, and 62 to 63 ms for 60 ms, 200 ms and 1 s. So in these runs no
failover cost more than about 2 ms over the pause itself. I have no count of false failovers on quiet real machines.

**On real processes** there is one run, on a busy machine: 4 strategies, 1,000,000 ticks a second, North killed. The longest wait
was 59.5 ms in the lane that lost its leader, and 63.3 ms in the lane that lost its emitters. At the reference load the
machines that I measured on were overloaded before the fault.

## Where the time goes at the peak

`site-loss.toml` waited about 106 ms at the reference load, against 43 to 63 in the simulator. I took one shortened run apart by its fences and stages.

The four surviving workers fenced 43, 55, 55 and 62 ms after the fault's recorded time, although their twins had fallen silent together. Workers renew at different moments, so their leases end
up to 10 ms apart. After the first grants the leader decided nothing more until those were committed, and with a site down a commit takes 11 ms. The simulator's timed trials have one worker a site, and could not show this.
Now only a strategy's own last decision holds it up. No rule of commit or takeover changed: each grant still waits for its holder's lease.

| Shortened `site-loss.toml`, 32 cores, one run each | Before | After |
|---|---|---|
| From the first fence to the last | 21 ms | 5 ms |
| Longest wait in the lane that lost its emitters | about 85 | about 65 |
| Longest wait in the whole run | not reported | 88 |

The second run also has the JVM's newer options. With 100 strategies, two workers a site and 300,000 ticks/s, ten runs on one virtual machine of 8 cores waited 59.4 to 66.7 ms, where `451312d` waited 90 and 94.
On a slower one, seven runs waited 73 to 119 ms, and `451312d` let intents expire. So the aim of 60 ms is not met.

What is left, as far as I traced it:

- In the lane that lost its leader, the first ticks were sequenced 45 to 48 ms after the last one that committed. That is the detection and the vote. The commit, the backlog and replay add about 17 ms.
- The first grant came about as late, though the earliest lease should have ended 30 to 40 ms after the death. I did not find out why.
- On a loaded machine leases had grown, and a new leader waits out the logged limit. In two such runs the grant came 137 to 145 ms after the holder was last heard.
- In neither run at the peak did a closed socket shorten the detection. A lease has to run out in any case.

## Two changes that showed no gain

A series of a development build waited 104, 124 and 163 ms, where `d0432f56` had waited 63 to 80 in other series. That looked like a regression, and two changes were made for it.

- **Wait for no hiccup of a holder whose site is down** (`88df69f0`). A twin that lagged, or had lately stalled, could wait for its grant for up to 200 ms, although the witness had lost the holder's log node too.
- **Pack a peak's ordinary batches on the lane's own thread** (`272db453`). Nearly every batch went to another thread three times on its way to the witness. `1fe73dc7` put one of the three back, since smaller frames took more bytes on a thin link.

Other things were tried and left out: short scheduler slices for the log's members, waking no more threads for standbys than there are free cores, other sizes of nursery, and prepared segments at the witness. **Their figures were not kept,** so they count neither for nor against those designs.

`site-loss.toml`, cut to 6 s of calm and 12 s of peak, on 32 threads of an AMD EPYC of family 25. Each pair of rows ran in turn on one machine. Every run passed, and nothing expired.

| ms | The longest wait | p50 with North down | p99 with North down | p99 before | CPU seconds withheld |
|---|---|---|---|---|---|
| Before the changes, `cee920e6` | 76, 73, 110 | 14.6, 14.9, 14.3 | 21.7, 21.5, 21.9 | 14.4, 5.2, 5.6 | 18.5, 1.9, 7.8 |
| After, `76e9875a` | 75, 82, 92 | 14.5, 14.7, 14.8 | 22.6, 21.4, 23.2 | 6.2, 5.3, 11.3 | 1.7, 5.2, 21.5 |
| The last release, `d0432f56` | 66, 116, 81 | 13.6, 14.6, 14.1 | 20.3, 23.2, 20.7 | 15.4, 11.8, 9.0 | 2.6, 2.5, 5.3 |
| After | 80, 82, 123 | 14.3, 14.3, 14.3 | 22.3, 23.1, 22.9 | 7.4, 5.4, 4.7 | 1.2, 1.2, 9.2 |
| After, alone on a crowded host | 86 | 15.9 | 24.0 | 8.1 | 39.8 |

Neither a gain nor the regression shows in the longest wait: each of the three builds had a run of 110 ms or more. Three runs cannot show a difference of 10 ms. `tools/speed/timeline.py` took the runs apart:

- **The lane that loses its emitters mostly sets the wait.** Its workers' first fences came 35 to 60 ms after the fault, and one worker's fences were spread over up to 45 ms. In the run of 123 ms, two workers fenced all at once after 99 and 103 ms. That would fit leases that had grown, but it was not traced.
- **The other lane misses 50 ms by itself.** Its longest wait was 61 to 87 ms after the changes.
- **With a site down, the tail is the witness's copy.** On a round trip of 10 ms it takes 11.8 to 12.1 at the median and 17.4 to 19.6 at p99, leaving out the crowded run. `d0432f56` took 10.8 to 11.2 and 16.1 to 17.8, though its sync took 0.3 ms longer. It sent the witness whole batches, which the witness now builds from one copy of the ticks. The witness's unpacking and its sync were not timed apart.
- **Bursts are not that tail's cause.** The worst 25 ms of each second held 20 to 37% of the slowest orders, and p99 without them was still over 22 ms.

The open was to be compared in the same way, cut to 6 and 10 s, but the host was crowded. These runs say nothing about the changes. They do show that intents expire when the host withholds 850 CPU seconds or more in a run.

| | `cee920e6` | `76e9875a` | The same, with groups and a reader |
|---|---|---|---|
| CPU seconds withheld | 1,225; 478; 57 | 922; 0.4; 88 | 854 |
| Intents expired, which failed the run | 24,928; 0; 0 | 11,230; 0; 0 | 18,238 |
| p50 of the runs that passed, ms | 47, 5.8 | 3.1, 7.6 | |
| Their p99 | 189, 13.8 | 4.3, 20.7 | |

A later series at `de957c56` was to show what groups and one reader cost the open. Its host was as crowded, so it shows only that seven of eight runs failed there. The lab's shaper was 7 to 19 ms late at p99.

| In turn | Plain | With groups and one reader |
|---|---|---|
| CPU seconds withheld | 594; 847; 589; 515 | 823; 873; 867; 541 |
| Intents expired, of about 37,900 | 1,229; 14,230; 428; 4 | 16,271; 139; 4,021; 0 |
| p50, ms | 24, 377, 46, 34 | 455, 48, 103, 22 |

## The wait that seemed to grow from 65 to 89 ms

**It had not grown.** In turn on one noisy host, `98c6137b` waited 84, 88 and 89 ms, and `54e8b31e` 87, 101 and 93. The simulator gave `cfd86d8e` and `54e8b31e` the same 44 to 53 ms. The wait depends on the state that the fault meets, and on the host.

I then had every process note its grants, fences, long rounds and long jobs in three runs. The lab records the fault up to 20 ms after it has cut the links, so earlier tables show fences that much too early. Two causes were in the rules, and the simulator shows both:

| `sim --slow` | Cause | Before, ms | After |
|---|---|---|---|
| `outage of all emitters`, 6 seeds | A lane lost its leader and its emitters together, as after any earlier move. The new leader waited a whole lease from its election. | 80 to 87 | 45 to 53 |
| `outage after a hiccup`, 12 seeds | A twin had lately stalled, so the holder was given as long. That ended only with the witness's word that the site was down, 10 ms after the lease. | 43 to 62; mean 55 | 42 to 53; mean 46 |

- A lease is confirmed behind an entry, and the next leader has that entry. So it may count every lease from when it got the last one, as it already did for long leases. `lease.pml` holds with that (8.9 and 20.3 million states). It does so only while the other site seems down, so that a holder still has time to find a new leader after a restart.
- A site now seems down once it has been silent for half the timeout, and the witness's heartbeats show it to be overdue. No message or timer was added.

**The rest was waiting for a core.** The lab's witness and standbys share about ten cores with all compilers, and with the kernel that is freeing the killed processes.

| Seen | |
|---|---|
| The witness's thread | Off its core for 7 ms, and its disk jobs took 4 to 9 ms. A vote took 18 to 29 ms on a round trip of 10. |
| A standby's turn on a thread of nice 10 | 20 to 191 ms, in the two runs with the most time withheld. Those standbys were 400 ms behind. |
| From a grant's arrival to the last fence, in the quietest run | 5 to 20 ms |

Short scheduler slices do not cure that. Beside three to six busy threads on three cores, a small job's p99 fell by about half, but a job of 1.5 ms was 2.9 ms late at the median, where it had been 0.06.

**The floor is near 60 ms.** The last of four leases ends about 39 ms after the death. The grant's commit takes 12, the fence 2, and the oldest tick is 3 ms older than the death. Logging the grant early would overlap that commit, but the other lane needs 57 to 62 ms anyway.
