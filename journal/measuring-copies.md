# Links like a phone's, and a copy beside TCP

## The problem

The lab's delays were steady. A script with a wandering one showed a copy at 26 to 43 kB/s where TCP got 3,300, and no scenario could see it. So the lab has the profiles `lte` and `3g`, and the scenario `copy`.

## Choices

| Question | Chosen | Instead of, and why |
|---|---|---|
| How does the delay wander? | As a function of the seed and the time. Each 4 s is either steps of 200 ms, or a drift to a new level each second | A draw as packets pass, by which a faster sender would meet another path. Or steps alone, to which a sender could be fitted |
| Do the two ways wander apart? | Together | The first version drew them apart. The sum of two draws is seldom near either end of the range, so the path was milder than stated |
| 500 devices in one namespace | Each socket has its own caps, buffer and wander | One link for the namespace: 500 phones would share 5 Mbit/s. A device that falls back to TCP gets a link for each connection, which flatters it |
| What does the copy count? | The pages that the phone reports, checked against the bytes that reached it | All bytes received, which include headers and repeats |
| How is a round repeated? | The phone drops its copy, and fetches it again | A new network for each, which takes longer than the round |

These paths are models, not recordings. Their rate is steady, and their losses are independent; a real cell's are neither.

## The baseline

At fa70d349, at full size: three rounds of 30 s for each of three seeds. The six runs shared three cores, and kept their data in memory. The kernel's TCP used BBR. No audit found anything.

| kB/s in each round | Seed 1 | Seed 2 | Seed 3 | TCP | Worst share | Target |
|---|---|---|---|---|--:|--:|
| `lte` | 110, 956, 90 | 359, 738, 542 | 750, 885, 153 | 3,414 to 3,463 | 2.6% | 80% |
| `3g` | 15, 21, 8 | 13, 13, 33 | 10, 17, 15 | 199 to 215 | 3.9% | 80% |

| A payment's ms, over the nine rounds | Calm | Beside the copy | Beside TCP |
|---|---|---|---|
| `lte`: median; p99 | 139 to 145; 158 to 244 | 140 to 144; 154 to 261 | 157 to 222; 287 to 547 |
| `3g` | 358 to 391; 794 to 1,822 | 360 to 385; 875 to 1,126 | 441 to 609; 1,220 to a miss |

- The copy does better than in the script, whose delay only stepped. With a drifting one the script got 135 to 1,406.
- Payments don't suffer today, because the copy leaves the link empty. **BBR itself would miss the target of 100 ms more** at the p99, so copying its design will not be enough.
- A p99 of 450 payments on a lossy link is rough. `added_p99_ms` was -64 to -14 on `lte`, and -573 to 188 on `3g`, where the true figure is about zero. Raise `--rate` or `--rounds` before trusting a small difference.

Small runs of `hammer`, `idle`, `storm` and `nat` on `lte`, and of `cold` on `3g`, had clean audits. Their speed on these profiles has not been measured on a quiet machine.
