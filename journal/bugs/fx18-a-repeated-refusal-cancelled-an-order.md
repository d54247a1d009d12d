# FX18: the second copy of a refusal cancelled its order

**Found by** a model testing the gateway.

**Seen.** A venue refused a replace with 150=8 and 39=8 on two logins. If the second copy came while the next replace was unanswered, the gateway cancelled the order unasked.

**Cause.** A rejection that answered no open request was taken for one that refuses a change under the order's own ID, though it bore the refused replace's.

**Fix.** From cluster version 6 that reading needs one of the order's own IDs. Any other rejection only brings a question.

**Test.** `ProvenEndsTest.theSecondCopyOfARefusalCancelsNothing`.
