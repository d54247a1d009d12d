# Holding the examples to an order rate

## The problem

Scenarios state an order rate, and most orders must be caused by ticks. A strategy may see 3 ticks a second or 200,000, and
be asked for 0.5 orders a second or 200. A probability for each tick cannot serve both ends, and ignores hedges and cancels.

## The choice

A token bucket in log time. Every saved intent takes a token, hedges may overdraw, and one tick may spend many tokens.
Ten seconds of tokens can be saved, which covers the gaps in a sparse feed. `PacingTest` holds each example within 3% of
its rate, with over 60% of intents caused by ticks, at both ends of both ranges.

## What failed

| Test | Intents, made and due | Cause | Fix |
|---|---|---|---|
| Pairs, only bids quoted | 2,994 of 10,000 | Sell legs filled and buy legs never did, until the position limit blocked every pair | Legs back away from the market as the position grows. Hedges cover only shares actually held, so a cancelled leg cannot add to them |
| TWAP, runtime position limit of 2,000 | 72 of 3,000 | It turned round only at its own limit, which it could never reach | A position denial also completes the parent order |
