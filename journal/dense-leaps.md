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

## What it gains, and costs

A throwaway switch chose the form of one build's leaps, and the two took turns. Each cell has seeds 1, 3 and 4. Seed 1 had a warm-up of 25 s, and other work beside it. Every audit was clean.

| For each payment | Plain | Dense (0beaa794) |
|---|---|---|
| A commit in a leap, bytes | 128 | 80 |
| Feeds, kB | 4.71; 4.97; 4.96 | **3.43; 3.54; 3.71** |
| Catching up | 0.36; 0.30; 0.26 | 0.23; 0.56; 0.43 |
| All at the relays | 9.16; 9.33; 9.33 | **7.65; 8.11; 8.25** |
| Packets | 21.8; 21.7; 22.3 | 20.7; 21.0; 21.3 |
| Hosts' ms | 2.87; 2.86; 2.87 | 2.78; 2.98; 2.70 |
| Devices' ms | 4.25; 4.59; 4.43 | 4.23; 4.94; 4.44 |

Catching up is a few devices that stay awake in a busy strand, a megabyte or two each. We suspected that leaps were failing to decode. But seed 4 then gave 0.19 kB, and 7.64 in all, with nothing in any log.

**Both targets are still missed.** By arithmetic a slice's leaps fall from about 6 kB to 3.5, and a payment from 12.0 to a little over 9. That has not been run. Hosts spend on the encoding about what they save in packets.

These are one run each, in small forms:

| | Plain | Dense |
|---|---|---|
| `storm`, with 20 members who pay 150 a second and read nothing: relays' Mbit/s before it | 2.97 | 2.00 |
| Its devices' cores; its hosts' | 0.124; 0.32 | **0.141**; 0.33 |
| Its busy strand's p99 in the storm, against before | 1.15 | 1.14 |
| What its 40 phones had fetched in 15 s, MB. They first doze for a random 10 to 20 s | 53 | 49 |
| `cold`: the median of 40, ms. Every wait in the first part of the plain run was long, for a cause that we didn't find | 286 | 163 |
| The slowest of its far-behind phones | 411 | 410 |
| `hammer`, against an earlier build: p99; the payee sees it, p99 | 108.6; 2.3 | 109.5; 3.8 |

So a device that does little but follow a busy strand spends about a seventh more of its processor, for a third fewer bytes. `hammer`'s payee watches, and gets the same 296 bytes.

## The hosts' time in feeds

In a profile of a host at full size, sources took 8.7% of its time: 1.8 for leaps, 1.1 for deflating runs, and about 3 for walking subscribers. The mesh's writer took 17%, with no function of ours over half a percent.

| Change (2b11e85e) | By itself |
|---|---|
| A source looks a subscriber up in the roster when it has a message for it, or the roster has changed, and not at every step | 1.2% of a host's profile became 0.3% |
| It asks for a subscriber's path only once the network has given its messages up, or after 10 s of silence | Unread copies hold their acknowledgements, so most messages had taken the mesh's lock. That was 0.6% of the full-size profile, and 15% of its waiting for locks. It no longer shows in the small one |

**Feeding every copy from the leader** was tried, and reverted ("Try feeding every copy from the leader, in larger editions"). One voter then encodes each span, and the followers need no prompt news of commits.

| Seeds 3 and 4 | Spread over the voters | From the leader |
|---|---|---|
| Hosts' ms a payment | 2.98; 2.70 | 2.81; 2.57 |
| Between voters, kB | 1.43; 1.53 | 1.42; 1.32 |
| Packets that hosts sent a second, with seed 3 | 3,108 | 2,903 |
| The busiest host's cores, with seed 3 | 0.273 | 0.293 |

That is about 5%, which is also how much two runs of one build differ. It would give a strand one uplink in place of three, put the busiest strand's feed beside its sequencer, and leave no copy current when a leader is cut off.
It is worth trying in a slice for small strands alone. With editions of 160 commits as well, one run had 3.46 kB of feeds, which is within the others' range, and a returning reader's gap would then pass a session's first window.

## What is left

| | By arithmetic |
|---|---|
| Keep leaps for devices that wake. They take runs at 143 bytes a commit, or the log at about 190 | The largest real saving, of about 5 kB a payment. No short run shows it, since sleepers come to their checks only after ten minutes. It needs about 70 MB on a host, and a stream of the log that can resume within a leap |
| A page of keys says its one insertion's place three times over | 5 bytes of each commit |
| Watchers' acknowledgements could wait while commits keep coming | 0.1 kB, and under one packet |
| Watchers could be fed every 32 ms in a busy strand | 0.3 kB, for 14 ms more until a payee sees its money |

At full size, catching up was another 4.6 kB a payment in a steady phase. It did not grow with the ledgers, and fell when the load doubled. We take it for the scenario's gigabytes of random messages, which sleepers lack, but didn't trace it.

## A second reading

A model that wrote none of this tried to break it, and found no fault in the product.

- The encoder checks each page with its own writing coder, which doesn't prove that a reader agrees. So 4,500 deltas of random SQL were made dense and decoded: extreme integers, hex of any length, overflowing cells, rows of 151 columns, deletions and new indexes. All came back whole, and none was refused. The decoder was fuzzed for 1.5 million inputs.
- A dense delta gives its pages out of order, but has too few for the path that streams them to the disk.
- A cached message can't bring a dense leap to an older device, since each index begins only one leap.
- A feed's step no longer checks the roster for every subscriber, but still does before each message, and for all when the roster changes.
- On real processes, an upgraded host fed a copy of each release through 7,683 commits, a kill and a grant of storage, and all agreed. That run didn't record which leaps were dense. a54737ec refused the raised folder in one clear line, and changed no file.

**One test was too weak.** `TestLeapsAreDenseOnlyForDevicesThatCanReadThem` passed without the check of each subscriber's level. A device that has just started counts as lately read, and takes editions only in a strand with about 100 commits a second. The test now has such a spell, and fails without the check.
