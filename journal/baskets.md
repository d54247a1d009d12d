# Baskets of 1,000 legs

## The problem

A strategy that traded a fund against 500 shares got 256 of its 501 orders out, and `unhedged` listed nothing, since a link held eight legs. [Wider order IDs](large-books.md) let one entry cause 4,096 requests, but each was still judged alone.

## The choice

A basket could have been a new kind of intent, with one entry in the outbox. The emitter, the gateway, the exchange and the trail would each have had to learn it. Linked legs already share their fate in all of those, and the simulator already checks that.
So a basket is a link with more legs. The cancellation of one is a single record of 61 KB. Under earlier rules a ninth leg still throws, since that fault is hashed.

What assumed eight legs was found by reading, and mended before any run:

| Where | Assumed | Now |
|---|---|---|
| Limits | Each leg adds up the earlier ones in its symbol, several times | Each leg takes the sum from the last one in its symbol |
| The table of groups | A byte for a leg's place, of which 255 marks a hedge | 12 bits |
| Removing a group | Row by row, each moving up to half the table | One move |
| Joining old groups | Over 256 rows means many groups | One basket passes that, so the second would have been joined at its end, before a hedge could name it. A group now waits until four times its rows follow it, while there is room. |
| Judging what is unhedged | Each leg looks at all others, on the replica's thread | A tree of maxima |
| Listing it | All legs of an uneven group | The dashboard shows 200 rows, which would hide leg 700. A wide group lists only its short legs. |

## What was kept

Each leg uses up order rate, so a basket of 1,000 takes the whole default second. Counting it as one order would let a loop of baskets send a million a second.

## At a FIX venue

In one run on a busy machine, `BasketTrader` in 1,000 symbols and `SkewMaker` in 501 traded at two test venues, and their site was killed between two baskets. The last leg of each of five baskets was accepted 41 to 99 ms after its cause.
All 1,002 positions were the venues', and every profit was that of a sum over the exported fills.

In a second run, a throttle of 200 messages a second stretched a basket out, and its site was killed 1.1 s in. The last leg was accepted after 5.5 s. The venue's record had the 1,000 legs and 143 hedges, with no duplicate, and nothing was left unhedged.
The simulator draws only short links, and changes no symbol.
