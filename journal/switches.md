# Switches that are off by default

Each has a comment beside it that says what it gains, why it is off and when to turn it on. These have an entry with figures or a run:

| Switch | Entry |
|---|---|
| `stream_rate` | [Bottlenecks on many machines](many-machines.md) |
| `--cores` | [Blocking against spinning](own-cores.md) |
| `leaders = "home"` | [Crossed lanes](crossed-lanes.md) |
| `archive_limit`, `witness_quota` | [Bugs of disks](bugs/bugs-disks.md) |
| `twinlane.offHeap` | [The desk](desk.md) |
| `closes`, the lab's `--writes` | [Power loss](power-loss.md) |

These were never measured:

| Switch | Why it is off |
|---|---|
| `--one-site` | The files would have one copy. |
| `doctor --strict` | A warning names a host that is slow or short of room, and can still trade. |
| `twinlane.crowded` | It lengthens the lab's timeouts and stops its spinning, so a run says nothing of speed. |

Options that choose what one command does, such as `--dry-run`, `--prune` and `--cancel-orders`, are not switches in this sense. Their help says what they do.
