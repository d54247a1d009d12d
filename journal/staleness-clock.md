# The present is taken from the last echo, not the greatest heartbeat

## Problem

An emitter must know the exchange's time to judge an intent's age. The starting design took the greatest, over all
heartbeats, of the heartbeat's time plus the monotonic time since it arrived.

That has two faults, both found by arithmetic and not by a test. A maximum never forgets: a local clock that runs 100 ppm
fast gains 360 ms an hour, so after 83 minutes every intent would look older than the 500 ms limit. And it is a lower
bound on the present, so it errs towards sending: a link that delays heartbeats by 400 ms lets through an order that is
900 ms old when it leaves.

## Choice

The worker already pings to see that its connection works. The echo carries the exchange's time. That time, plus the
local time since the ping was *sent*, is when an order sent now would arrive if the path is as it was. It errs towards
cancelling, and each echo replaces the last, so drift cannot add up.

The price: one delayed ping makes intents look older by that delay until the next echo, a quarter of the failure timeout
later.
