# A strategy that traded at night was listed as closed

**Found by** a model reading the project's own journal.

**How it showed.** A timer's orders filled after the close, under the state `closed`.

**Cause.** The state went by the market alone.

**Fix.** For a minute after the venue has accepted an order that was made since the close, the strategy is `trading`, with a note.

**Test.** `LaneChangeTest`.

**Cost.** A field in the status, from cluster version 4.
