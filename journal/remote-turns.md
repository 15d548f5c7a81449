# Turns for remote transactions

A device with no copy [starved](bugs/no-copy-gets-no-turn.md) beside devices that took turns.

It could have asked for the turn, as devices that want row ids do. But a holder's chain still runs in the order of the line, behind devices that never asked, so we didn't build that.
Instead its retry goes as a chain of one. A loser keeps its place, and a round waits for the first in line. Leaders of earlier releases do that too.

These are commits in 30 s on the virtual clock, by six devices on the `mobile` profile that each keep changing one value:

| Design | The device with no copy | Each other device | Runs |
|---|---|---|---|
| Before | 0 to 7 | 35 to 49 | 12 |
| A chain of one, for 5 s after a conflict | 3 to 26 | 13 to 102 | 12 |
| Only if the retry fits in a turn | 5 to 15 | 11 to 100 | 5 |
| **And the leader calls outsiders in** | 26 to 28 | 26 to 35 | 40 |

**What failed.** The second row passed its first six runs, and had two faults.

- A remote transaction of 1.2 s missed every turn, and the others waited for it each time. On broadband, two of them fell from 176 commits to 80. So only a retry that fits in a turn joins the line.
- A device whose gate was still open won while the rounds waited for the remote one. It then never conflicted often enough to close its gate. So for 5 s after a turn has been spoiled, the leader marks conflicts outside the rounds as `contended`, and that closes the gate. A device of an earlier release ignores the mark.

A device sends one chain at a time. Its other remote transactions go alone meanwhile.
