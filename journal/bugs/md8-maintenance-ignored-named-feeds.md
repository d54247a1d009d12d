# MD8: maintenance called the only node that heard a feed safe to stop

**Found by** a model testing the feeds.

**Seen.** Only North reached a named feed. `maintenance begin north.log` succeeded, and the stop ended all ticks and trading.

**Cause.** The check asked South's lane whether it had its inputs. It had, from North's handler.

**Fix.** `MaintenanceCover` compares the two handlers of each named feed that the node runs. It refuses while this one gives ticks and the other is unreachable, hears no line, is behind or has wrong times. A feed that neither site hears holds nothing up.

**Left.** With `one_connection` the other handler has not connected, so nothing shows whether it could.

**Test.** `MaintenanceCoverTest`.
