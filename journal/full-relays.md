# Full relays, and routes that come home

## The problem

`strandlab sim --pulses` failed about one run in six. With the relays' links full, goodput had fallen from 1,400 payments a pulse to 890, half of all bytes were resends, and some seeds had elections.
After a spell of delay, the same payments could take over 15% more packets. And a seed seemed to change with the build's folder.

At 222140a8, 200 new seeds passed, 25 of each kind. The links' pulse had a mean goodput of 2,636, and 1,152 at worst. Packets grew by 11% at most.

## Requests outran their copies

We guessed that windows overran the cap, or that voters' eager resends did. Counting the relay's drops by class showed otherwise. Requests and voters' traffic had equal shares, but each request that gets through makes several times its bytes between voters.
So entries queued for seconds at the leader, where nothing can refuse them. Each row is the mean of 6 to 12 seeds.

| Change, by itself | Goodput in the pulse |
|---|--:|
| None | 530 to 730 |
| No relay ever ails | 1,500 |
| No special rules for voters' windows | 1,220 |
| Three times the queue for voters | 620 |
| The leader waits for its links | 880 |
| Voters get 2 times the share of requests | 1,220 |
| 3 times | 2,250 |
| 3 times, with no eager resends | 2,010 |
| **5 times** | **2,910** |
| 5 times, and storage's pings go first | 2,570 |

The price is that payments are sure of only 14% of a cap while voters fill the rest, as in a migration. That was not measured.

A relay that lacks processor time, or was not told its cap, has no shares. So **a leader also opens no batch while its links to a majority are backed up.** Requests then wait in its queue, which closes the devices' windows.
Behind an uncapped link with 1 s of buffer, the worst of six seeds went from 517 to 1,423. `overload --bottlenecks relay --slowdown 48 --capacity 2600` gave these shares of capacity, in two runs each on six cores:

| | At 2 times | At 10 times |
|---|---|---|
| Without | 69%, 80% | 83%, 128% |
| With | 109%, 114% | 130%, 115% |

Two of four earlier runs without it had fallen to nothing for seconds. With it, half the load still lost 1 or 2% for some seconds afterwards, so recovery in 3 s is not shown.

## Elections

All those that we traced came from the comparison of losses: a full relay drops most from whoever leads. Losses through a relay now count only against a rival.
Leaving them out for rivals too moved the lead in two cases of `gray` in which all voters lost packets. Both pass now.

## More packets afterwards

A leader whose followers use one relay sends them one packet, and otherwise two. That is up to a fifth of all packets, and three things changed it.

- **Servers became hubs a minute late,** since joiners were counted only at a sweep. That fell between the test's two measurements.
- **Busy sessions never went back** to their first choice of relay.
- **Sessions chased the idle relay,** all together and every few seconds, since their own load made any other look quicker.

A leg now keeps a **scar**: the worst of its ailments, which halves in 30 s. A rival counts as no better than that. A session goes home once neither end's scar there is over three times that of its present relay.

| Also tried | Result |
|---|---|
| Only voters' sessions go home | Growth of up to 19%, against 6% for all |
| A trial of 32 probes, in place of scars | The probes were themselves the growth: four seeds of seven failed |
| Going home after 1 s, not 5 | Goodput of 2,540, for 2,970 |
| Each return waits eight times as long, not twice | 5 seeds of 200 failed, since one return is spent as a hub starts |
| A scar within the usual tolerance counts as healed | Sessions went back to a relay that lost 3%, after 18 s |

Going home showed an older fault. A server whose relay seemed down dropped its messages to a phone that was still talking through it. The tests' phones had all begun at their second choice, which hid that. At their first, 13 runs of 200 failed, and none of 550 do now.

## A seed is one run

The folder was innocent: one program gave several stories on a busy machine, and only in floods. Goroutines that overflow Go's local queue are fetched on every 61st tick, and the runtime's own goroutines counted towards that.
They no longer do. Four floods then repeated exactly on the same busy machine, which is little evidence.

## A feed on `3g`

Only copies undid a cut that chance losses had caused, and grew through a spell of delay. These are shares of the link over 600 seeds.

| | The worst | The seventh worst |
|---|--:|--:|
| As it was | 31% | 51% |
| Feeds undo such a cut | 48% | 61% |
| And grow through a spell | 48% | 74% |

## Strangers at a forwarder

The more a stranger has had, the more it must leave in the common ration. Thirty that flood now leave a joiner its packets. Someone who makes new keys all the time can still use it up.

## Not done

Copies pause by their donors' clocks. The receiver's would serve many donors to one phone, but spoil one donor to many phones, whose clocks are probably worse. It was not built.
