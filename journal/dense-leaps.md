# Dense leaps, and what else a feed costs

**Decision:** a leap has a [dense delta](../docs/formats/delta.md#dense-deltas). Its numbers go through an arithmetic coder, and an index's entry refers to its row.

## The problem

In [Tallyfield's slice](slices.md) a payment cost relays 12.0 kB against a target of 7, and 7.5 of those were feeds. Nothing since [the last account](relays-bytes.md) had moved that.

Unless a figure says otherwise it is **scaled down**, with all processes on three cores of a shared machine. So counts can be trusted, processor time roughly, and waits not at all.

```sh
strandlab tallyfield --scale 0.02 --relays 3 --load 2 --phases steady --without sizes --warmup 32s --phase 20s --audit-share 0.02 --data DIR --seed SEED
```

That makes 250 payments a second, of which 60 are in the busiest strand. Each reaches 31 copies, where a slice's reaches about 55, by arithmetic.

## The account

A throwaway patch logged each message of every source, in one run before any change. This is for each payment, of 8.9 kB and 22 packets at the relays. A packet has 110 bytes of headers, and a message about 30 of envelope.

| | Messages | Packets | Commits | Bytes, without those | For a commit |
|---|--:|--:|--:|--:|--:|
| Leaps, to copies that nobody reads | 0.57 | 3.1 | 24.5 | 3,130 | 128 |
| Single entries, to watchers | 2.75 | 2.75 | 2.8 | 570 | 204 |
| Runs, to devices that have just subscribed | 0.01 | 0.26 | 1.9 | 270 | 143 |
| Other runs | 0.22 | 0.39 | 2.0 | 320 | 157 |
| Single entries in quiet strands | 0.44 | 0.44 | 0.5 | 135 | 255 |
| News of a quorum | 1.33 | 1.33 | | 8 | |

The rest was 1.5 kB between voters, 0.9 of probes, payments, verdicts and acknowledgements, and 0.1 of catching up. Leaps already shared one encoding on each voter, and unread copies already held their acknowledgements for 5 s.

## The roofline

A keyed payment holds 33 random bytes: its id, its key's name and its digest. Its accounts, amount and time take about 6 more, and the order in three indexes 3. So a copy needs **about 42 bytes,** and got 128.

| For a slice, by arithmetic | kB |
|---|--:|
| 51 unread copies at 42 bytes, in full packets | 2.4 |
| Four watchers, with a packet for each commit | 0.8 |
| The payment itself, and the voters | 2.5 |
| **The least** | **5.7** |

So the target of 7 needs a commit in under 65 bytes, and nothing else to spare.

## Options

| Option | Why not, or why |
|---|---|
| Send an unread copy nothing until it is read, or due its check | It would meet the target in a run of minutes, and save nothing. The device then takes the log, at about 190 bytes a commit. Not built |
| A compressor that mixes contexts for each bit of each cell | By arithmetic 50 µs a commit, on every copy. Not built |
| Code the existing tokens by their contexts | By the sizes below, an index's entry would still spell its row's time and id: about 17 bytes more than by reference. Not built |
| Work a key's name out from the payment's id | It fits only an app that uses the one as the other. Not built |
| **Code the edits, and spell cells by their values** | Chosen |

The writer makes the usual edits, and then has the *reader's* code walk them, with the coder writing. So the format is described once, and each page is compared with the true one before the leap leaves.
If they differ there is no leap, and the entries go as they are.

`go test ./internal/commit/sequencer -run x -bench Delta`, for each keyed payment, in one run:

| Payments in the delta | 1 | 4 | 16 | 64 | 240 | 1,000 |
|---|--:|--:|--:|--:|--:|--:|
| Plain, bytes | 156 | 149 | 137 | 128 | 119 | 115 |
| **Dense** | 146 | 107 | 87 | 75 | 63 | 58 |
| Plain: µs to encode; to decode | 62; 15 | 56; 12 | 54; 11 | 43; 9 | 33; 7 | 21; 4 |
| Dense | 109; 44 | 88; 33 | 76; 26 | 61; 22 | 51; 17 | 38; 14 |

The coder has to learn each delta afresh, so a lone commit gains nothing. The log and watchers keep the plain form.
Of the 69 bytes in a delta of 100, the key takes 27, the row 22, three indexes with their splits 14, sessions and accounts 5, and the list of pages 2.

Other tables gain less: 21% without row ids, 31% for JSON documents, 32% for updates and 16% for long rows (`TestADenseDeltaSuitsOtherTables`).
Taking the branch on each bit out of the coder gained about a tenth of its decoding. The coder is now under a third of that, and the rest is taking cells apart and building pages.

A device's log holds its leaps, and an earlier program would take a dense one for damage. So the folder's format is now 4.
