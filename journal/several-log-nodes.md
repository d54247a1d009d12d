# Several log nodes a site

All lanes ran in one process a site, so one machine's cores, disk and link bounded the ticks. Lanes share nothing but the
witness, so spreading them needed only a rule for which node holds which lane.

## Which lanes

| Rule | With 4 crossed lanes on 2 nodes |
|---|---|
| Lane modulo the number of nodes | One node at each site leads all of its lanes and the other leads none, since even lanes are led from South. |
| Runs of neighbouring lanes (chosen) | Each node leads one lane and follows one. |
| A list in `cluster.toml` | Free, but nothing yet calls for it, and the lab and the checker would need it too. |

The first node keeps the name `north.log`, so scenarios and commands for one log node mean what they did.

## The tie-break

The witness still holds every lane, so it still makes one choice. It already asked that the chosen site be in touch in every
lane, so the death of any one of that site's log nodes moves the choice.

One rule had to change. A choice ended when every lane had healed. With one of the losing site's log nodes dead, its lanes never
heal, and that site's other nodes would have stayed shunned by the witness. Now a lane whose losing member is silent at the
witness too does not count, as long as some lane has healed.

A wrong guess: the first test expected that a split between one pair of log nodes would move the leaders of all lanes. It does not,
because a leader that still hears the other site needs no witness. Such a lane is not split, and both sites go on trading in it.
The choice is in force for it all the same, and decides it at once if the split spreads.

If each pair has lost a member, both sites trade, each in its own lanes, [unless the sites are split](bugs/nc6-split-with-no-whole-lane.md).

## The checker

It judged who was cut off by `north.log` and `south.log` alone. It now asks for each lane's own members, and a planted order
from behind a dead `south.log2` fails P5.

One run with 5 lanes on 3 log nodes a site and 12 strategies took ten faults in 75 s: a wipe, a rollback, a corruption, an isolation,
a split of one pair, a whole split with a death inside it, and deaths at both sites at once. Every promise held, over 7,508 intents.
The simulator still has one log node a site.
