# OS1, OS5, OS6, OS9 to OS11: legal reports were misread, dropped or stopped the login

**Found by** a model that read venues' rules and the FIX specification, and played a mock venue.

**Root.** The mapping judged a message alone, before anything knew whose it was. It chose a price's decimals by the ticker, demanded quantities of reports that the books pass over, and dropped all but four types.

| Case | Fix | Rejected |
|---|---|---|
| A price read by the wrong symbol (OS1), or by none (OS10) | The holder asks its replica for the order's symbol. It has every order that it may have written. For a forgotten order, the ticker and suffix are matched without punctuation. | Logging the price as text. The state does not know the configured decimals. |
| Legs and strangers (OS9) | A report that cannot be read is passed over if it is another symbol's leg, or no trade and not ours. | Logging the flaw for the state to judge. That consumes the message, so a mended dialect could not read it again. |
| A bust in a TradeCaptureReport (OS5) | It is booked if it names our order and a fill. Otherwise an alarm names it. A dialect sees every type. | Stopping the login on an unknown fill, as for an ExecutionReport. The message may repeat a booked bust under another ID. |
| A broker's replace with PossResend (OS6) | Its ExecID decides, and the order is asked after. The order keeps a mark of the answer to its last replace. | Storing every replace's ExecID with the fills, which would displace them. |
| Long messages (OS11) | Only a tag's first field is read outside market data, so repeats are dropped. Of an unread type over 256 KB, only the start is kept. | A higher limit. The next venue's list is longer. |
| A bust with no CumQty | The next total shows whether the venue counts the busted fill. A missing fill of exactly that size would pass unseen. | |
| Side 3, crosses and undisclosed sides | 3 is a purchase. The others contradict no order. | |
| A restatement under the broker's ID | It moves the chain, as the broker's replace does. | |

**Fractions.** The first idea was to round and raise an alarm. But an order for one unit could then fill 0.7 again and again, with books of 0. So the unfinished unit counts as resting, and the login stops if an order ends with a fraction.

**A split.** The first fix only took the venue's new CumQty. But the lane converts each fill of an order from before a split, so a fill in new shares would have been converted twice, in silence.
Converting it back is not exact. So the order is cancelled, and a fill that comes first stops the login.

**Tests.** `UnusualReportsTest`, and `LastingOrdersTest` for the split.
