# A missed fill was heard in old shares after a split

**Found by** a model testing the books.

**How it showed.** A strategy was faulted over a 1:10 split. It then heard a fill of 10, held 1, offset the fill and ended 9 short.

**Cause.** The split left the missed reports as they were.

**Fix.** It converts them. Each trade becomes the step that it makes in the split position, so they add up to the books. Telling the fill before `onSplit` would not help, since the offsetting order is sent in today's shares.

**Test.** `ContractsTest`.

**Cost.** A trade that changes no whole share is not heard.
