# A repeated flatten said "is flat" with shares held

**Found by** a model testing the firm's book.

**How it showed.** A flatten failed, and was repeated under its key after a change of lanes, or 100 other requests. It exited with 0, with 1,000 shares held.

**Cause.** The replica had forgotten the first request, and gave an empty list of what was left. The desk took that for flat.

**Fix.** A repeat is answered from the present books, of a replica that has come as far as the lane had when the repeat began. The old result only supplies the causes.

**Test.** `RepeatedRequestsTest.aForgottenFlattenAnswersFromThePresentBooks`.

**Cost.** Two more questions to the cluster for each repeat.
