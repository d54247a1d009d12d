# No listing is held whole at a desk

## Problem

`orders --json` with 280,000 open orders ended a desk of 512 MB, and a repeat ended the other (Z23). Each row was held as cells, as a map, as text and as bytes.
`orders --recent` took 24 s among 2.5 million, since every order was sent to the desk and spelt out to keep 100.

## Options

| Option | Against |
|---|---|
| Pages with a cursor | Programs that follow the released API would silently get the first page alone. |
| Spool the books to the desk's disk | Positions are most wanted when disks are full. |
| Stream straight from the workers | The age and the gaps must be known before the first byte, and every reader would cost the workers a pass. |
| **Take stock as before, keep what fits, and ask again for the rest** | Some rows are newer than others, and a worker that dies breaks the answer off. |

Only the last was built. A stocktaking keeps rows up to a thirty-second of the heap, behind soft references so that slow readers pin nothing. Any answer is first written to a buffer of 256 KiB, and written again as a
stream if it overflows, so the status and the board gain too.

For recent orders, keeping the newest at the log node would make garbage on a heap that must not pause. Instead the node counts each volume's matches, and the desk reads only the last volumes.
Cancellations are still all sent, because only the reader can tell which are void.

## Measured

`LargeListingTest` lists 28,000 open orders through a desk with a heap of 40 MB.

These are single runs on 32 cores that other work kept busy, so they are upper bounds. The figures before the change are from the bug's report.

| Listing | Before | After |
|---|---|---|
| `orders --json`, 280,000 open orders, twice | The desk ended | 3.3 and 3.1 s |
| The last 100 of 2.4 to 2.5 million orders, three times | 24 s | 2.7, 2.6 and 2.2 s |

The count still reads every report of the window at the log node, one lane after another. Counts in each volume's header would remove that, at the price of a new format.
