# Starting and stopping a node

## Stopping is crashing

A node must survive `SIGKILL` at any moment, so an orderly shutdown would be a second, less tested way to stop. There is none.
Any exception in an agent or a job halts the whole process. Carrying on with the other lanes was rejected: they share the disk
that has just failed, and a half-alive node is harder to read than a dead one.

## Directories

- **The lock lies beside the data directory.** A lock file inside it disappears when the directory is wiped or replaced by a copy,
  and a second process could then start while the first still runs.
- **A damaged owner's mark is rewritten, not refused.** Refusing would keep a node with a damaged disk from starting its repair.
  The log carries the cluster's id as well.
- **Scratch space is named after the kernel's boot id.** The restart shortcut is safe only if the sync counter dies with the
  machine. A path in `/dev/shm` does that, until someone points it at a real disk; the boot id makes that mistake harmless.

## The `twinlane` script

- It compares a checksum of the sources' names and contents. File times miss a deleted file.
- Each build is copied to a directory named after that checksum. The JVM loads classes lazily, so running from Maven's own
  output would let `status`, after an edit, rewrite the jars under a running cluster.
- Maven runs without the optimizing JIT compiler. On 32 cores a build took about 75 s of CPU with it (three builds, which
  stopped in the last module) and 21 s without (one complete build), in about the same 13 s.
- `twinlane node` replaces the shell with the node's JVM. A parent JVM would hold memory, and killing it would leave the node running.
- A class-data archive cut the time of `status` from 1.6 s to 1.0 s (three runs each, on a busy machine). It is not used: it needs a
  training run in each build, and is tied to one JDK. Nodes would gain about as much at each start.
