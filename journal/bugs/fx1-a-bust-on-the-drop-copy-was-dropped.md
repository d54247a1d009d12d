# FX1: a bust that only the drop copy told was dropped in silence

**Found by** a model testing the gateway.

**Seen.** The books held 100 and the venue 0, with no alert.

**Cause.** The holder checked only fills, and a bust was never an order's next step.

**Fix.** In [the redesign](../judging-copies-in-the-log.md), a copied bust or correction is booked once the order's login has been read past it, or is lost. One that fits no fill raises `DropCopyDiffers`.
A fill can overtake such a bust, and then looks like a repeat under a new ID. It now waits for the bust, and stops its login only if none comes.

**Cost.** A bust of a remembered order is booked up to about a second after its copy.

**Tests.** In `DropCopyTest`: `aBustThatOnlyTheDropCopiesTellIsBookedOnce`, `soIsOneOfAnOrderWhoseLoginIsLost` and `aFillThatOvertakesACopiedBustWaitsForIt`.
