# A salt in each packet's nonce

**Decision:** between devices of level 4, a session's packet gives up 4 bytes of its tag for a salt, which goes into its nonce.

## The problem

A nonce was the packet's channel and number. A machine that is resumed from a snapshot of its memory has the same keys and counters as the run that went on from there.
A test copied a session and had each copy seal a packet: the XOR of the two was that of their contents. With GCM, one such pair also gives away the key for tags, so a relay could alter that session's packets, Raft's included.

## The options

Times are for sealing one packet of 100 and of 1,126 bytes, on a busy AMD EPYC. One run each.

| Option | Time | Garbage | Verdict |
|---|---|---|---|
| AES-GCM, as it was | 179; 490 ns | None | Repeats every nonce |
| AES-SIV, from Tink 2.9 | 888; 3,197 ns | 1.2; 2.2 kB | The only ones that need no luck. But it is five to six times the work on both sides, and collections already cause a host's slow payments |
| AES-GCM-SIV, from Tink | 1,902; 8,892 ns | 1.3; 2.4 kB | Slower still, and 12 bytes longer |
| Noticing the resumption | | | Not built. A guest's clocks go on from the snapshot, and are put right only after it has sent. We found no way for a program to read the VM generation id before each packet |
| A random salt of 7 bytes, after the tag | 222; 522 ns | None | Built in 1400cba8, and replaced by the next commit. Every packet grows |
| **A salt of 4 bytes, in place of the tag's end** | The same work | None | Chosen. No packet changes its size |

Random numbers use the generation id for us, where the hypervisor gives one: Linux reseeds on it. Where there is none, the twins draw the same numbers for a while, so the clock's nanoseconds are mixed in. They then collide only if both seal that number at the same reading of the clock.

The 7 bytes also moved two seeded tests of congestion past their limits. With three wrong clocks, the median queue was over 35 ms in 2 seeds of 10, against none. Beside a peer that holds back its acknowledgements, a copy used 0.68 to 0.84 of its link over nine rates of payment, against 0.75 to 0.84.
We did not find why. That so small a change does this says that those cases have little margin.

The price of the shorter form is a tag of 96 bits, and a chance of 2⁻³² for each number that both runs use. A million such packets make that 1 in 4,000.

## The hop to a relay

It repeated its nonces too, in both directions. ChaCha20-Poly1305 then gives away the two packets' XOR, and the tag of that one nonce. Its library has no shorter tag, and a relay has no level, so the salt needed version 3 of that protocol.

| Option | Verdict |
|---|---|
| Start in version 3, and fall back when refused | Not built. A refusal isn't sealed, so anyone on the path could hold a connection to version 2. And each start would lose a round trip at an older relay |
| **Start in version 2, with a sealed offer** | Chosen. The hello's own packets have no salt, so each new try skips up to 2²⁴ counters |
| Six more bytes in each packet to a relay | Built, and replaced by the next commit. Two cases of `TestBulkYieldsOnUnknownLinks` went from 23 and 26 ms of queue to 47. Packets had grown by at most 0.5%, so those cases have little margin too |
| **The salt in place of half of the connection's id** | Chosen. No packet grows but those with a credential. The relay must then find a connection by 31 bits, so one that collides is told to draw another |

## What is left

- The first flight of a hello, if the snapshot falls between two of its packets.
- Hops with the fifth release.
- Sessions with the fifth release, whose packets are frozen.
- Keys that are drawn after the resumption, if the kernel has not reseeded: those of handshakes and early verdicts, and the nonces of tickets and records.

No real machine was resumed. The tests copy a session's state, and give the copies the same clock or the same random numbers.

## Tests

`TestAMachineThatIsResumedTwiceRepeatsNoNonce`, `TestASessionWithAnEarlierLevelKeepsItsPackets`, `TestAMachineThatIsResumedTwiceRepeatsNoNonceAtARelay`, `TestAConnectionIsSaltedFromItsFirstAnswer`, `TestAConnectionStartsAfreshAtARelayThatHasGoneBackARelease` and `TestAConnectionWhoseShortIdIsTakenDrawsAnother`.
