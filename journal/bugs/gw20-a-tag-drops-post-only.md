# A configured tag dropped post-only

**Found by** a model testing the gateway.

**How it showed.** With `tags = ["18=1"]`, a post-only order could take.

**Cause.** A configured field replaced the order's own, though ExecInst is a list.

**Fix.** Both values are sent.

**Test.** `SessionQuirksTest.aConfiguredExecInstKeepsAnOrderPostOnly`

**Cost.** None.
