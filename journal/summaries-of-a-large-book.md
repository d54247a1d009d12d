# Summaries of a large book

**Problem.** Every 5 s the gateway's thread copied each order for its summary, and a status walked the book twice. At 200,000 resting orders that stopped orders for 300 to 450 ms. At 260,000 the fixed heap had no room for the encoding's buffers, the collector stopped the node, and the venue cancelled the book (F2).

| Option | Outcome |
|---|---|
| A second state on another thread, which applies the same log | No pause, but twice the heap and twice the work of every input. |
| Copy an order just before its first change after the summary began | It needs a barrier before each write to some 30 fields, in five classes. |
| Orders in flat pages of bytes, copied on write | The best for speed, and a rewrite of all that reads reports. |
| **Keep each order's saved form in pages, and renew it after a change** | Chosen. A mark at any time within the input will do, so the book sets it wherever it hands an order out. |

A missed mark would lose a change at a restart. So with assertions on, each summary of a small book compares every order with its saved form. That found one at once, in the renumbering behind an early write.

The same marks keep the counts and indexes. [Records](orders-as-records.md) have since replaced the saved form.

These figures are for 500,000 orders, in memory, from one run on a busy machine.

| Step | ms |
|---|---|
| Saving all orders, spread over rounds | 300 |
| Taking the summary, on the gateway's thread | 3 to 7 |
| Encoding it as a stream, on another thread (7.5 MB) | 4,300 |
| Loading it | 2,500 |
| A halt in one step | 790 |

**A wrong guess.** A halt in one step was expected to take 150 ms, once the orders that await a cancel lay in a heap. On real processes it ended both tenures in all three runs. So from cluster version 5 a halt or a close is a `Sweep`, which the summary stores and each pulse carries on.

**The heap.** A log node that held 500,000 orders had 1,100 MB live, or 1.5 KB an order. The limit is 600,000, and the heap may grow by 1.5 GB for it.

**On real processes,** with 500,000 orders resting and 2,000 requests a second, the longest wait was 20 to 115 ms in eight runs. On hosts that withheld 5 to 15% of the CPU time, most runs never built so large a book, and some lost a tenure. The book outlasted the loss of a site in all three tries.

**What remains.** Of two halts of 500,000 orders with sweeps, one kept its logins. In the other, a member stood still for 1.2 s, six seconds into the halt, and a login dropped; nothing was lost. On starved cores, two smaller halts dropped logins too. 35 thread dumps of one showed no hot spot, and the cause is unknown.

A summary still copies each strategy's queue, the reports that a lane has yet to log, and 40,000 fills. Loading one takes the gateway's thread, but only in a member that has no tenure.
