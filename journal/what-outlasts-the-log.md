# What outlasts the log, and checking a copy of it

## The problem

Orders are kept for good, but three things that explain them were not (Z11): old jars went with the expired log, who ran `vouch` or `site-gone` was on one desk's disk, and denials were nowhere.
And `log verify` passed a copy that `restore` could not use (LD10, NO40). All were found by reading.

## Choices

| What | Chosen | Not chosen, and why |
|---|---|---|
| Jars | The lane's state lists every replaced jar, so a site that has lost one fetches it again. | Merely not deleting them leaves one copy after an archive is replaced. Counting them among a strategy's files would let a lost old jar say that it cannot start. |
| `site-gone` | The entry names its operator. | |
| `vouch` | The desk logs `Vouched` afterwards, and keeps trying until a lane has a leader. A desk that dies before that leaves it in its own record only. | A vouch is given when nothing can commit, and the witness can propose nothing. |
| Denials | Each replica counts by cause outside its hashed state, and logs its running counts at most every 10 s. The hashed total numbers each denial, which shows those of an undone or repeated callback. | Hashed counters for each cause need a new rule of replay and a word each. An entry for each denial lets a runaway fill the log. |
| Checking a copy | `log verify` finds jars, data sets and snapshots with `restore`'s own classes. A log node lists its lanes in both of its directories. | The cluster's configuration knows the lanes too, but is often not in the copy. |

A replica that is loaded from a snapshot counts from there, so the causes of up to 10 s before both twins die at once can be missing. The total is not.

## Archiving across mounts (Z5)

Java calls two mounts of one file system one `FileStore`, but no hard link crosses them, and systemd's `StateDirectory` makes such a mount. The link is now tried, and the file is copied if it is refused.
The unit stays as it is, since any other bind mount would have done the same.

## Foreseeing a small or far witness (AR16, SR10, ST4, P9)

A site keeps the witness's size on disk, which ends AR16. The status says that a site cannot be lost if three round trips to the witness exceed the shortest age limit, or if the witness would be full within 5 s.
`LogHeld` and the doctor say when copies of snapshots would not fit. P9 stays: with the witness full, only the slow disk can be an entry's second, and only `site-gone` may give that up.
