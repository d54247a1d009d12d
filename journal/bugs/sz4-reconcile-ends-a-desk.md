# One file for reconcile ended a desk

**Found by** a model testing sizes and stress.

**How it showed.** A file of 16 MiB with 8 million empty rows stopped the desk, out of memory.

**Cause.** The reader made a string of every line, and then an object of every row. One of its patterns also took quadratic time on a long cell.

**Fix.** The reader holds one row at a time, and adds rows up as it goes. Rows, names and the number of positions that the books lack are bounded.

**Test.** `OverloadTest.aBrokersFileOfTheFullSizeIsReadOrRefused` and `BrokerFileTest.whatWouldFillTheMemoryIsRefused`.

**Cost.** A file with over 100,000 more positions than the books is refused.
