# Fewer bytes and packets for a payment

**Decision:** voters number what their messages repeat, letters lose what the visit already knows, the relay makes a reply's echo, and a busy feed is acknowledged less often. No message and no round trip was added or removed.

## The account

The relays' links ended [Payday's capacity](slices.md#what-to-speed-up-next), at 5.5 kB a payment. A patch, not kept, logged each frame that a relay sent and each message that a device did.
This is what relays sent for one light phone that has just started, on `lte`, with three voters. *Hop* is IP and UDP (28), the relay's header and tag (38), and its frames' headers. *Seal* is what a letter or a session adds.

| Packet | How many | Hop | Seal | Message | Bytes in all | The least |
|---|--:|--:|--:|--:|--:|--:|
| A probe, with its mark | 3 | 116 | 80 | 58 | 762 | 480 |
| A follower's standing | 2 | 77 | 84 | 48 | 418 | 230 |
| The leader's, and its echo | 2 | 77 | 84 | 93 | 508 | 310 |
| The payment | 1 | 109 | 38 | 282 | 429 | 230 |
| The verdict, and its echo | 2 | 77 | 46 | 81 | 408 | 250 |
| An append, of which the entry is 270 | 2 | 77 | 42 | 385 | 1,008 | 720 |
| Its acknowledgement | 2 | 77 | 38 | 87 | 404 | 200 |
| The news of the commit, of which three share a packet | 0.6 | 77 | 38 | 255 | 220 | 30 |
| All | 14.6 | | | | 4,160 | 2,450 |

The least is an estimate for the same packets. It allows 60 bytes for a hop, one tag and an 8-byte nonce for a seal, and of a message only what its receiver can't know.
A warm payment is the last five rows. Bare acknowledgements between voters (0.13 packets), the relays' own answers (0.4) and calls to phones that had gone (0.2) added 0.1 kB. The rest of a slice's 5.5 is replicas' feeds and copies.

**No packet is spare, and no field is large.** A third is hops, a fifth seals, and voters spend nearly half of their messages on naming things.
