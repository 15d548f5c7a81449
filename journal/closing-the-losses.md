# Closing the known losses by rule

The third release listed 20 ways to lose data or answer wrongly. Fixing them case by case had stopped converging, since each fix tried to tell a harmless case from a harmful one that looks the same. These rules refuse both, or have a person choose:
[restarts](restarts.md), [closing a history](closing.md), [tenures](tenures.md), [levels](levels.md), [one program for a request](one-request-one-program.md), [tickets](tickets.md), [quarantine](quarantine.md), [dropping tables](dropping-tables.md), [leaving hosts](leaving-hosts.md), [unfinished calls](unfinished-calls.md) and [links' clocks](link-clocks.md).

## What they cost together

Commits a second, in four alternating runs of seed 2701 on an otherwise idle machine of 32 cores. Runs lasted 10 or 15 s, and every audit was clean. The rules were not timed apart.

| | 81810f18 | d9f8cc21 | Medians |
|---|---|---|---|
| `peak`, one-shot, 40 clients | 8,927; 8,765; 9,776; 10,310 | 8,113; 10,231; 10,230; 9,630 | +6% |
| The same, with the most clients | 15,787; 12,968; 14,840; 14,051 | 13,489; 15,569; 13,598; 13,592 | −6% |
| `peak --shape payer`, 40 clients | 2,770; 2,459; 2,946; 2,710 | 2,476; 2,840; 2,598; 2,772 | −2% |
| The same, with the most clients | 3,135; 2,664; 3,088; 2,861 | 2,694; 3,166; 2,803; 2,768 | −6% |
| `hammer` | 382 each time | 382 each time | 0 |

Each median lies inside the old commit's range, so these runs can neither show nor exclude a cost of a few percent.

## What found the new faults

Every rule but the smallest had a hole when it first passed its own tests, and several of those lost a commit. Nearly all were found by a model that hadn't written the code, reading it against the promises. The second and third readings, of the first's fixes, still found more. Each entry lists its own.

Random faults found few of them. Two runs of 30 minutes at d9f8cc21 were clean while a lost commit during a removal was still there to be read:

| `strandlab faults --rate 1000`, a third of the default | Operations | Commits | Faults | Violations |
|---|--:|--:|--:|--:|
| `--seed 270101` | 1,855,303 | 632,887 | 873 | 0 |
| `--seed 270102 --relayed --profile broadband` | 970,270 | 264,211 | 720 | 0 |

Between them they had only four unwitnessed rollbacks and five unwitnessed clones.

Two more ran at 22eb8b5a, after that fix. Seed 270104 was clean, with 1,683,331 operations and 879 faults. **Seed 270105, relayed on `broadband`, failed:** one join of 944,169 operations was unanswered after 31 s. Nothing was lost or wrong.
The whole machine stood still during that run, for 23 s by its own clock and over three minutes by the wall's, and the join's last 13 s fell in that. But it had already waited 18 s, and was not traced.
