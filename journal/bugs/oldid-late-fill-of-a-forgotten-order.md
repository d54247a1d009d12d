# A late fill did not find its order

**Found by** a model reading the gateway.

**Seen.** Over 1,024 orders after an order's end, its fill lost its tag. Under a replace's ID it was booked to that ID, and under the gateway's own it stopped the login.

**Cause.** Nothing kept the IDs of a forgotten order.

**Fix.** From version 4 each ID that leaves memory goes to the archive disk with its order's terms. The search for old fills finds it there. If no disk does within 3 s, the fill is booked as before.

**Test.** The four tests of late fills in `CheckedReportsTest`.

**Cost.** Up to 1 GB of each archive, at about 150 bytes an ID.

**Other ways.** One file for fills and orders would let quotes displace the fills that busts need. A replace's ClOrdID cannot name its order, since users and checkers know it as the intent's ID.
