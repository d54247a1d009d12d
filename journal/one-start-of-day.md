# One model of a position

## Problem

A model that checked the promises found four bugs on real processes, and a model that played a new user found a fifth. Each part of the books had its own idea of a position.

| Part | Its idea | What followed |
|---|---|---|
| `Positions` | The start of the day, plus today's fills | |
| `Accounts` | One sum for each profile | A late split also doubled today's fills. `flatten` then opened a short and said flat (PC1). |
| `set-positions` | A sum of 0 is no position | Accounts that offset each other were forgotten, also in a symbol that was not named (PC2). |
| Its repeat | The last command | A job of one command for each symbol dropped the day's fills when it ran again (PC4). |
| Limits | Any second split in a night is a correction | After `1:1`, the real split spared the limits that were set in between (PC5). |
| `symbol split` | One listing | A book that was flat across two venues showed 300 shares (US4). |

## The model

In each listing, a position is the shares with which the day began, plus today's fills. The same holds for each profile. A split and a setting act only on the first part, and the close folds the second into it.
Each symbol remembers the figures that it was last set to, and when. A limit in shares means the shares of the time when it was stated. A ticker with no venue means the share at every venue.
`Rule.ONE_START_OF_DAY` brings this at cluster version 5. It costs 19 words for each symbol of a replica, so 1.5 MB at 10,000 symbols.

## Options

The options were weighed by reading. Only the chosen ones were built.

| Question | Option | Against |
|---|---|---|
| What does a late split do to accounts? | Forget them, and ask the operator. | The fills show the accounts, so the question is needless. |
| | Keep each profile's shares at the open. | They must be copied at each open, and follow a change of lanes and an operator's statement. |
| | **Keep today's fills by profile.** | A second write for each fill. |
| Who gets the share that rounding leaves (TV1)? | One of the profiles | With two accounts, neither holds it. |
| | The profiles that had a fraction, if they share an account | It is one share off when that account is short and the sum is long. |
| | Round by account at the split. | A replica learns its accounts only from a flatten, and the open can bring a split with no desk. |
| | **Keep the unrounded shares until a flatten.** | Only the latest split is kept. |
| When is a command a repeat? | If every symbol has its last figures | A job that is repeated after one symbol was corrected drops the others' fills. |
| | If any symbol has | A second job that corrects one symbol is refused for another that never traded. |
| | **If a symbol has, and its quantity would change** | |
| Figures that look like a split, with no `--split` | Take them for one. | [An earlier guess](restating-positions.md) hid real gains. |
| | A new option that says "no split" | Two commands do the same: the quantity first, then the price. |
| | **Refuse them in the dry run.** | A correction that keeps the cost within 1%, or the value within 10%, takes two commands. |
| An unchanged fleet file after a split | Compare it with the limit before the last split. | After two splits, the file's figure is older than that. |
| | Refuse the file. | It stops an automatic `apply`, and a strategy's limits do not work so. |
| | **The group remembers the stated figure.** | The same figure in new shares needs `set-group`. |

## What the seeded test found

`AccountsOverDaysTest` plays one replica against a broker with two accounts. With the rule off, 699 of 1,000 seeds fail. With it, 5,000 pass. `FirmAtTwoVenuesTest` does the same on real processes at two FIX venues. The first test found two mistakes in the first version.

- A harmless repeat of one command renewed its symbol's time. A repeat of an earlier `--clear-others` then passed, and zeroed the day's fills. A symbol that is zeroed without being named now remembers that too.
- Setting a symbol to 0 forgot its accounts if they did not add up to 0. After an uneven split they do not, by one share, so `flatten` said flat with 71 shares in each account. Accounts are now forgotten only when the start of the day goes from some shares to none.

## Orders for the opening auction

Once such orders could rest at dawn, a model testing them gave a 2:1 split while a buy of 80 rested. It filled 80 new shares, and the books took it for an order of the old day and booked 160.
An order for the opening auction that was made after the close now counts in new shares. The first fix moved that boundary for all orders, but a hedge after the close can still fill in old shares. A split also cancels its symbol's orders, whose sizes and limits were meant in old shares. Cancelling all of the strategy's orders was simpler, but would cost it the auction in every other symbol.

## Left

- `set-positions --split` gives the ratio only as two rounded sums. 101 shares that become 151 make a profile's 1,000 into 1,495, where the broker has 1,500. Accounts that offset each other are therefore forgotten unless they come out whole, and `flatten` asks for them.
- After two uneven splits with no flatten between them, the first one's remainder is in doubt, as it was before.
