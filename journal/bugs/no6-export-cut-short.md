# NO6: an export that broke off looked whole

Found by the tester of the operator's tools. A client that sends `Connection: close`, as Python's `urllib` does, got part of the rows and no error.

**Cause.** Such an answer had no chunks, so the connection's end marked the body's.

**Fix.** Exports are always chunked. Over HTTP/1.0 the connection is reset unless the body is whole.

**Test.** `BrokenExportTest`.

**Cost.** None.
