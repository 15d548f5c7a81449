# A woken phone's rejection

**Decision:** a phone that has just woken, and has not read the strand, is told of a rejection at once. It fetches nothing for it.

## The problem

In [Tallyfield's slice](slices.md) cold payments had a p99 of 232 to 256 ms, against a target of 200. [At full size](full-size-after-the-rebuild.md) catching up took 4.6 kB of each payment, though a waking device is meant to fetch nothing.

**We guessed at laptops that had shut, elections and collections.** In a small run, strands with a laptop had 4% of the slowest payments and 5% of all. The slowest were cold payments into the *largest* strands, at 320 to 700 ms.
A throwaway trace of every message showed one that had its verdict, and then subscribed, took 66 kB of entries and only then returned. It had been declined.

A rejection names the position on which it rests only [once the replica has that](bugs/verdict-ahead-of-replica.md), and waited up to half a second for it. About 3% of payments are declined, so those were the p99.
The wait also counted as a read. It ended the doze, and for as long as the phone stayed awake it fetched all that it had slept through, large messages included.

| Option | Why not, or why |
|---|---|
| No rejection waits | A device that is online is one round trip from the position, and its next read then bears the rejection out. Not built |
| Don't wait while the strand dozes | A phone that has slept for half an hour is due its check, which ends the doze. Its rejection took 160 ms on the virtual clock, where a commit took 120 |
| **Don't wait in the 10 to 20 s after waking, unless the strand has been read** | Chosen. Such a rejection has no position, as a busy device's already had none |

## What it gains, by itself

**This is scaled down,** with all processes on four cores of a shared machine. The two builds differ in that one condition, and took turns. Each cell has seeds 1 and 2, and every audit was clean.

```sh
strandlab tallyfield --scale 0.01 --relays 3 --load 2 --phases steady --warmup 20s --phase 40s --phone-strands 3 --behind-mb 5 --audit-share 0.005 --data DIR --seed SEED
```

| | Waiting | Not waiting |
|---|---|---|
| Cold payments' p99, ms | 315; 283 | **215; 192** |
| That of all | 260; 263 | 212; 188 |
| Catching up, kB a payment | 10.3; 0.89 | **0.12; 0.24** |
| Feeds | 3.53; 3.65 | 3.13; 3.09 |
| All at the relays | 18.8; 9.2 | 7.7; 7.8 |
| A host's garbage, MB a second | 5.0; 3.2 | 2.8; 2.7 |
| Hosts' ms a payment | 6.1; 6.3 | 6.4; 5.8 |

Most of the slowest in the 215 began in the phase's first 2.5 s, warm and cold alike, and a third met a collection of the lab's own. The hosts' time shows no change at this size.
Chance decides whether a phone of the largest strand is declined, hence the 10.3. So this is the likely cause of the 4.6 kB at full size, but no such run has shown it. Sleepers' bytes are put off, and not saved.

## Who is sent what

The same trace, before the change and at 185 payments a second, for each payment. Each packet has 110 bytes of headers besides.

| | Messages | Commits | Bytes | For a commit |
|---|--:|--:|--:|--:|
| Single entries, to watchers and in quiet strands | 5.2 | 5.2 | 1,250 | 241 |
| Leaps | 0.31 | 14.0 | 1,110 | 79 |
| Runs of under 16, and pairs | 0.43 | 2.0 | 350 | 180 |
| Longer runs, as to those who have just subscribed | 0.07 | 3.6 | 555 | 153 |
| News of a quorum | 1.3 | | 31 | |

A slice has more leaps. [Its least](dense-leaps.md#the-roofline) is about 3.2 kB of feeds, where it has 5. **That gap is not closed.** Longer editions would save about a sixth of the leaps, and a slower pace for watchers 0.3 kB, but each makes a reader wait longer.
In a failure, catching up is the backlog of devices that stay awake, which is mostly random bytes in this scenario. A profile of the phones' return had the donor's own code at 4% of a host's time, and sending at 23%.

## Two smaller changes

| Change | Gain, by itself |
|---|---|
| A run of up to 800 bytes is stored, and not deflated | With cold caches, three payments took 48 µs to deflate, and shrank by 2%. Storing them takes under 2 |
| Longer runs take level 4, and not 5 | The same size within 1%. For 6, 16 and 640 payments: 6.4, 2.8 and 2.2 µs each, against 9.4, 3.2 and 2.8, in one run. Level 2 was 4 to 6% larger |
| A donor builds its reply in a buffer that is used again | A reply of 132 kB makes 189 kB of garbage, where it made 370 (`BenchmarkServePages`). That work had been over a third of a host's garbage as phones returned. No gain in time showed |

## What a second reader broke

A stale read after such a rejection can be older than it, as one after a busy device's already could. [The guarantees](../docs/guarantees.md) didn't say so, and now do. A fresh read can't. By a reading of the code, HTTP and libSQL send no position 0, and only Go's `Reply` shows it.

## The promise restored

That had weakened a promise: in the last release a woken phone's rejection had its position, and the next stale read was not behind it. A commit has the same need, and meets it with no wait, since the *next stale read* waits for it instead. So a rejection that the replica lacks now counts among the device's own writes. That read waits half a second at most, and otherwise says that it lacks them.
The woken phone's rejection has its position again, and still fetches nothing unless somebody reads. A busy device's has none, as in the last release, but no read is now behind it unlabelled (`TestAStaleReadIsNotBehindARejectionWithoutSayingSo`, which failed in all three cases before).
What differs from that release: a woken phone that is cut off just after its rejection has been told a position that its next stale read lacks. That read is labelled.
