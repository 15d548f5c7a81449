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

## After the last of them

These followed the rules for [history](changelog.md#keeping-it-on-a-majority) and [marks](restarts.md#a-kill-before-the-first-mark). They ran at `--rate 300`, a tenth of the default, on 14 cores that other work shared, with the machine's load between about 40 and 300.

| Seed | Commit | Minutes | Operations | Commits | Faults | Unwitnessed rollbacks; clones | Violations |
|---|---|--:|--:|--:|--:|---|--:|
| 340101 | 46b151cf | 30 | 655,825 | 216,644 | 768 | 2; 3 | 0 |
| 340103 | e468507b | 30 | 622,460 | 179,054 | 678 | 2; 2 | 0 |
| 340102, relayed on `broadband` | 46b151cf | 20 | | | | | The rig failed |
| The same, on the mended rig | e468507b | 13 | 214,411 | 75,145 | 157 | 1; 1 | **21** |

**The rig** lost a volume to EIO after a power cut, while scripts that make mount namespaces ran beside it. Such a namespace keeps the dead file system mounted. `TestAVolumeOutlastsAPowerCutBesideAnotherMountNamespace` gave the same error, and af4015f0 ends it. The runs of e468507b had that change.

**Seed 340102 then failed, and that is open.** Two waits of 90 s ran out, within 4 s of each other. The other violations that it listed follow from those. It showed nothing lost or wrong, but the strand of the second wait was left without a full judgement.

- A phone took about 100 s to fetch its copy, where the whole fault had taken 4 to 17 s on twelve earlier occasions. A new host took 73 s at the same time, while payments went on at their usual rate.
- `full-hosts` didn't write its 8 MB in time, amid its own unbroken faults. That had taken 27 to 45 s in the first run, and 66 s just before. Such writes aren't bulk, so the guess below doesn't explain this one.

The machine was at its busiest so far, and a local call took twice as long as before. Our guess is that a starved donor's `session.Budget` takes the scheduler's delays for a queue at its link, and cuts its copies.
One pair of runs, side by side at a load of 260 with only `drop-copy` and large writes, agrees but doesn't prove it. The longest faults took 15, 27 and 29 s as built, and 11, 11 and 13 s with the budget never cutting. Neither came near 90 s.

Two more runs of 30 minutes followed at d7cdf7ea, at the same rate, on 32 cores beside CI. Seed 340102, relayed on `broadband`, had 166,530 commits, 681 faults and no violation. The new seed 340201 had 252,815, 915 and none.
No change had aimed at that failure. So this points to the load as its cause, and it stays open.

`strandlab upgrade` from 81810f18 was clean on seeds 3401 to 3404. Commits paused for 5.4 to 12.6 s at the break of the wire, and for at most 0.42 s at the trial level.

At f1de0225, 30 minutes of `strandlab faults --rate 600` were clean on two new seeds, on a busy machine. Seed 470901 had 1,131,924 operations. Seed 470902, relayed on `broadband`, had 736,125.

The scripts of old bugs that these rules stop are [judged one by one](old-bugs-again.md).
