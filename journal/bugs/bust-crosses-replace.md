# A bust that crosses a replace

**Seen.** A replace that asked for 10 shares to rest left 55. FIX names a total, and the venue had meanwhile corrected a fill that the total counted.

| Option | Verdict |
|---|---|
| Leave fills out of the total | Every replace of a partly filled order would rest too little, or be refused. |
| Cancel, and send a new order | One intent would be two requests, and the first may succeed alone. |
| Cancel the order when the answer shows the excess | The strategy would lose an order that it wanted. |
| Replace it down, and cancel it only if that fails | Built. A second excess cancels too, or a venue that reads the total otherwise would draw replaces for ever. |

**What it does not cure.** In a lab run with 70% of fills busted or corrected and reports 400 ms late, seven replaces were crossed. Six met the market and filled at once, and the seventh filled within 221 ms.
So all seven trims came too late, and were refused. The trim helps only an order that rests for a round trip. The guarantees say what is left.

That run also showed that the lab could not read a record with a trim in it.
