# Processes and faults in the lab

**No process may outlive the lab.** A child that exits when its standard input closes covers most
deaths of the lab, but not a child that is stopped by SIGSTOP at that moment. The options were:

| Option | Why not, or why |
|---|---|
| A shutdown hook | Does not run on SIGKILL |
| `setpriv --pdeathsig` | Linux only, and fires when the *thread* that started the child ends |
| A small `sh` that reads the children's ids and kills them when its input ends | Chosen. It also sends SIGSTOP and SIGCONT, which Java cannot, with no fork for each |

**Overlapping faults.** Counting references for each effect needs an undo for each, and every pair of
faults is a new case: a pause that ends while the node is dead, a restart inside a clock jump. The lab
instead keeps only the list of active faults, derives from it the state of every node and link, and
moves them there. No fault has an undo of its own.

**Ports.** Asking the system for a free port gives one from the range of outgoing connections, and
any connection on the machine may take it while its node is dead. The lab takes ports below that
range, in blocks that it claims by listening on the first.

**Homes.** The first placement alternated homes. On the reference load that left the busiest of
eight replay threads with 27% more ticks than the idlest, since a lane follows its home and a few
symbols carry most ticks. Giving the heavier of each pair to the lighter site brought that under 10%.
