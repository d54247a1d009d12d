# A wish outlives its dialog (WB13, WB14, WB16, WB18)

**Problem.** A model using the dashboard in a browser made a retried order trade twice in two ways. It pressed Enter after a lost answer, which closed the dialog and dropped the key (WB14). And it followed the link to the other desk, where another user was signed in; keys are each user's own (WB13). Two more had the same root. A refusal that came after Escape reopened the dialog as unsure, with a spent key (WB16). A retried rename said "Refused" although the first try had done it (WB18).

The dialog owned the key and one flag, and three paths each rebuilt those differently: the link, the reload and the late answer.

**Decision.** One object, `Wish`, counts the tries that have not been refused. All dialogs of a wish share it. A wish that trades is written to the browser's `localStorage` before each try, and is taken out only by an answer, by the refusal of every try, or by the operator. The page lists what is left, and the same button goes on with it.

| For another user's repeat | Verdict |
|---|---|
| Refuse it, and ask for the first user's sign-in | Safe, but it leaves the operator with no way on while the first desk is dead. |
| Make keys that look random common to all users | The command draws such keys, so a repeat across an upgrade would count twice. |
| The request names the key's owner (`keyOwner`) | Chosen. The trail still names whoever sent the try that counted. A user who can guess another's next key can make that request fail, but not trade. |

`sessionStorage` would lose a wish with its tab. Moving the focus to Send after a lost answer would cure the second Enter, but not Escape or a click.

For actions with no key, the desk now tells the truth about a repeat. `seenRevision` refuses only a change that would replace something, and an acknowledgement says when it was done already. Any refusal after an unsure try is worded "This try was refused".

**A lost denial.** A refusal spoke only for its own try, so after a lost answer a denied order stayed "may have been done" for ever. But the replica records a denial under the key, and then no try with that key can do anything. The desk now says so (`keySpent`), also when the retry has other terms. Other refusals, such as an ended sign-in, still leave the doubt.

**Tests.** `DashboardRetriesTest`, and `DashboardRestraintsTest` for the acknowledgement.

**Left.** Each desk is its own origin. A wish that was settled at the other desk stays listed at the first until it is sent again there, which counts once, or is given up.
