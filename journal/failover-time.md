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
