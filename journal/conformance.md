# Reading the code against what it relies on

The simulator's disk and network are our own model, so they cannot show where the real ones differ. A model that wrote
none of the code read it against descriptions of `fsync`, direct I/O, TLS 1.3, ITCH 5.0 and LOBSTER, and fuzzed the
readers. The two market specifications were seen only as other projects restate them, and Netty was judged from its API.

## Mismatches

| Relied on | What was wrong | Now |
|---|---|---|
| A new name is durable only once its directory is synced | Certificates, keys and `cluster.json` were not, so a power loss could undo a revocation. A certificate was deleted before it was written again. | `WholeFiles.replace` |
| `Files.exists` and `isRegularFile` also say no on an error | A ballot or segment that could not be examined counted as missing. | The node stops, and names the file. |
| The JDK aligns direct I/O to the file system's block, 128 KiB on ZFS | The doctor only opened a file, so it would pass a disk on which every write is refused. | Opening names the block size. Not tried on such a disk. |
| `GZIPInputStream` ends quietly at a bad header of a later part | A damaged file of several parts gave a backtest of its first part. | Commons Compress, which refuses it |
| The stream of `Files.newInputStream` seeks | A pipe failed with "Illegal seek". | It is read. |
| ITCH's printable flag is Y or N | Any other byte dropped the trade. | Refused |
| A cross can have no shares | ITCH's was skipped, and LOBSTER's refused. | Skipped. Our sample has none. |
| TLS 1.3 advises new AES-GCM keys after 2^24.5 full records | Nothing here asks for them. | **Not fixed**; a stated limit. Closing a busy link to get them would cost a failover. |

ITCH's offsets and lengths, the order of syncs and renames in the log, snapshots and archive, and the transport's framing
and backlog count were found right.

## Fuzzing

Seeded mutation was chosen over a coverage-guided fuzzer: the readers that matter sit behind sessions and checksums, and
a simulated cluster reaches them with a seed that repeats. [Testing](../testing/README.md#fuzzing) has the command.

| Reader | Found | Now |
|---|---|---|
| Frames | An empty forward stopped the leader: 61 of 3,000 seeds. | The link closes. |
| Frames | An unreadable summary from the other site was stored, and stopped the node that read it back: 1 of 3,000. | It is read before it is stored. |
| Market data | A first row of thousands of cells overflowed the stack in a pattern: 13 of 6,000. | Read |
| Market data | Such a heading made 2 GB of garbage, by compiling patterns for each cell. Skipping blank lines, the first guess, did not cure it. | Compiled once |
| Stored files | Nothing | |

Spoiled files keep their old checksums, so the fuzzer shows that damage is noticed and repaired, not what a forged file
would do. Memory outside the heap is not capped, and data sets and operators' changes are not among the frames.

## Files as people save them

299 resaved forms of four market data files, a cluster file and a scenario were read. None was misread in silence: each gave
the same result, a refusal that names the cause, or a note that two symbols look alike.
