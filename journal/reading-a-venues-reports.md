# Reading a venue's reports

The gateway read a report by what it expected, and dropped the rest. Models testing it found over twenty ways in which a legal or common report was lost, doubled or taken for a contradiction.
Now `Reading` and `Trades` take each report to one of three ends: it is booked, it is shown to be a repeat, or its login stops. These choices were reasoned, and none was measured.

## A total that runs ahead of the fills

| Option | Verdict |
|---|---|
| Stop at once, as before | Reports do overtake each other, and the stop then lost the fill. |
| Hold the report until the gap is filled | All later reports of the order must wait too, and the strategy hears of a real fill late. |
| Book it, note what is owed, and stop after 2 s | Built. The late fill changes the position, and not what rests. |

The answer to a status request gets 10 s and changes nothing, since it may come by a quicker way than the reports.

## What a fill is known by

The day cannot be part of the name, since a bust does not say on which day its fill was. The order can: it lasts one day, and the bust bears one of its IDs.
If the order is forgotten and that ID is a replace's, the fill belongs to the strategy's last order before that ID which has used the ExecID, since IDs grow.
Keeping every finished order on disk would be exact, but orders far outnumber fills and would displace them.

## Showing that a disk does not have a fill

A site that was down has a gap in its files, so its "not found" proved nothing. Forgotten fills now have numbers. A member says how far down it has read without a gap, and the other goes on from there.
Busted and corrected fills go to the disks too. Before, 10,000 corrections made every older fill impossible to bust.

To make fills durable before they are forgotten, the state could keep them until each member has logged that it has them. That needs a new input, and lets the summary grow sixfold while an archive is full.
Instead each member puts off its own trim, which also works before `cluster finalize`.

## Refused cancels

Sending them all again after the throttle's pause takes a number of messages that grows with the square of the orders. So only 16 repeats are on their way at a time.
An order that was refused four times goes at most every 8 s, and all such orders of a login share ten messages a second.

## The former release

`FormerReading` is the old reading, kept for logs at version 3. It shares the steps of an order and the store of fills with the new one, and can go when version 3 does.
