# The gateway at venues that it was not built against

The gateway had met only QuickFIX/J and the fake venue, both set up by its authors. So it was tried, from the release archive and by `docs/venue.md`, at two others.
Each run had real processes on one busy machine, a failure timeout of 500 ms, and two or four strategies: the examples and the tutorial's. No delay was judged. Neither rig is in the repository or in CI.

Each run was judged by the venue's own record against `export orders` and `positions`: no ID twice, every accepted intent at the venue and none that was cancelled unsent,
each strategy's in log order, and equal positions. **Every run in the two tables held.**

## QuickFIX's `executor`

This is the C++ example of Debian's QuickFIX 1.15.1, unchanged, with a file store and no data dictionary. It fills each order at once, sends no acceptance, and takes no cancels.
It listens on every interface, so it ran with the cluster in a network namespace that had only loopback. The second venue served market data, and relayed the order logins' bytes.
The executor was stopped for 80 ms before each site's fault, so that orders were unanswered.

| Faults | Orders | Cancelled unsent |
|---|---|---|
| The site that held the busy login killed twice, the other paused twice, the executor killed once | 16,383 | 105 |
| That site killed twice and paused twice for 7 s, the executor killed once | 11,925 | 103 |

While a paused site kept the login, the executor turned away three or four Logons. Then it took one, and the GapFill covered the numbers that those had used.
The executor was stopped before it was killed, so a crash between trading an order and saving its number was hardly tried.

## A strict venue in Python

It was written from the FIX 4.4 rules before the gateway's code was read. It checks framing, required fields and numbers, and never deduplicates. It found no fault in what the gateway sent.

It sent pending states, fills with no acceptance or during a pending change, shuffled fields, parties and custom tags, padded numbers, prices of six decimals, PossResend repeats, restatements,
unasked cancels, five kinds of reject, news, and snapshots or incremental refreshes. It also lost messages both ways, answered 3 s late, logged out, hung up, and cancelled on disconnect.

| Run | Requests |
|---|---|
| Each site killed, paused, and its log node killed while the venue read nothing | 8,335 |
| After the fixes below and with their causes on: the holder paused three times and killed once | 4,459 |
| Session Rejects lost with a paused holder. Seven orders raised `OrderUnanswered`, and `settle` freed both strategies. | 780 |

The manual's steps for a daily reset worked too.

## What failed

| The venue | What happened | Now |
|---|---|---|
| Names a request in a BusinessMessageReject by ID alone. RefSeqNum is optional there. | The strategy waited for `settle`. | The ID is matched, if RefMsgType is D, F or G. A refused OrderStatusRequest bears the same ID, and must not reject the order. |
| Puts a separator into EncodedText | Philadelphia knows no data fields. It took the report for garbled at every resend, so the login never opened again. | Such a message is parsed from a copy with those separators blanked. A scan of every message's bytes would be simpler, but every tick would pay for it. |
| Gives SendingTime in whole seconds | Ticks looked up to 1 s old: 170 intents expired while 316 went out. | The time is that within the second which is nearest to the gateway's clock. None of 683 expired. The price is that a delay within that second goes unseen. |

## What was left

- A ResendRequest on an open login makes the gateway log on again. That is safe, but it sets off a cancel on disconnect, and a broker's certification may want an answer in place.
- A restatement raises an alarm and is not booked, even if it changes the quantity.
- Nearly all orders use the first login, so losing its holder delays every strategy with an order there. The manual had said that most trade on.
- IDs differ by case. A venue that folds case was not tried.
