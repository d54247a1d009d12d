# A refusal of market data showed the password

**Found by** a model testing the product's guards.

**Seen.** The venue quoted the password, which reached the node's output and `/api/events`.

**Cause.** That alarm did not pass the masking.

**Fix.** Every alarm of a data connection's mapping is masked.

**Test.** `DataRefusalTest`.

**Cost.** None.
