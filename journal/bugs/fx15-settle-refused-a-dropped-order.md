# FX15: `settle` refused an order whose cancel the venue ignored

**Found by** a model testing the gateway.

**Seen.** The runbook's `settle ID --rejected` said "is answered already", and the order stayed open.

**Cause.** `settle` ended an order only if it had no unanswered request, and the halt's own cancel was one.

**Fix.** From cluster version 6 it gives up the gateway's own requests with the order. If a strategy's request is unanswered, the refusal names that.

**Test.** `ProvenEndsTest.anOperatorMayEndAnOrderWhoseCancelTheVenueIgnores`.
