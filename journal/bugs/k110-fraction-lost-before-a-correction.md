# A corrected split lost the fraction that the first had closed

**Found by** a model reading the manual's caveats.

**How it showed.** After a change of lanes or `set-positions`, a correction did not bring the closed shares back.

**Cause.** The luggage lacked the fraction, and setting positions forgot it in every symbol.

**Fix.** The luggage carries all that a replica keeps of splits. Setting positions forgets a fraction only where it changes the quantity, since that then replaces the old position.

That rest is by design. A quantity that an operator or a restore states is the whole position, so a correction that added a fraction to it would invent shares.

**Test.** `ContractsTest` and `BooksOverDaysTest`.

**Cost.** A larger luggage, from cluster version 4.
