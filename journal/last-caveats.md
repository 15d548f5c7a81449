# Removing the caveats that a design could remove

[The second audit](second-audit.md) left a list of limits in the manual that were only unbuilt designs. Each below has a test that failed before. Only the chosen designs were built, so the options are weighed by argument.

## A queued write that the voters lost

The manual said that it "stays marked as committed". Six orders of events on the virtual clock gave three different wrong endings. Each write appends a digit to one number, which should end as 123:

| The phone's replica | A later write | Ended as |
|---|---|---|
| Had the lost commits | Of the same run | 3. The leader's note of a gap turned the lost ones into rejections |
| Had them | Of a new run | 312. They committed again, out of order |
| Never had them | Any, or none | 3, or 0, with the outbox still saying committed |

The replica was the only detector, and it is the wrong one: it may lag or not exist. **Each message now names the last write that the outbox holds as committed,** and a leader that lacks it refuses.
That is one lookup in a cached session. With no later write, the outbox asks once at a start if its replica is behind that write, and whenever a read index is below its own last commit.
Keeping the verdict's checksum across restarts was the other option. It fails whenever a leap or a copy skips that index.

## A floor that never fell

True as read: an admin that had been vouched for on its own false recovery refused every vote after going back, and the strand stopped at its next leader's death.
We had written that a floor "never needs clearing, since any later term passes it", but terms carry the epoch, and going back lowers that. It now goes with the seat, and with an abandoned log.

## A rollback with no witness

| Option | Why not, or why |
|---|---|
| Wait for every relay | One dead relay and one dead voter would stop a strand at the next restart |
| Wait for most relays | A host's relays are those of all its strands, and many may be private and gone |
| File the mark before each acknowledgement | That is a voter, with a voter's round trip and availability |
| Let acknowledged devices testify, with a MAC that only the leader can check | It covers only the leader, and only if the device speaks before the next commit. Waiting for sleeping phones is waiting for ever |
| **Relays keep marks on disk for 400 days. A voter goes on with one mark, or with every relay's answer, and otherwise calls the roll** | An ordinary restart costs what it did. What is left is the same, message for message, as a restart after the witnesses were lost for good |

The price: two of three voters that restart on a LAN with no way to a relay now wait for the third. An old test demanded that a bare majority go on with two relays silent and the third empty, which is the hole itself, and was replaced.

Three more holes showed while writing it. A mark's tag changed weekly, so a clock two weeks off hid it. A voter that restarted often enough out of the relay's reach counted past its own mark, so a mark is now judged by which run left it.
And a backup started on a laptop overwrote the mark, and so proved the real server old. A run that is proven old now files nothing until it has voted.

## A clone that the file system can't see

Birth times exist only on some systems, and a copy of a block device has even those. The test of them also passed on the old code, because the file system under it gave new inodes.

A crash and a running original leave the same mark. Heartbeats would tell them apart, but a founder's phone is a voter, and 400 bytes every 5 s is 7 MB a day. The relay already tells a connection that it has been displaced.
So **the clone's arrival is the challenge:** the original moves its mark, and the clone, which reads an unfinished run's mark twice, sees that. It costs a second after a crash, and nothing after a stop.
An original that missed the notice finds the clone's mark, since each filing now reads first. That adds one small request a second to a busy node.

## An only voter whose clock goes back

| Evidence | Covers | Weakness |
|---|---|---|
| A clock on disk that never goes back | The time for which it ran | Not the time for which it was off |
| The relays' clocks | That too | A relay could end a link early, as it could drop the join |
| The joiner's clock | Networks with no relay | The holder of an expired link will lie |

All three are used, the outside ones only after a restart or a setback, so that a wrong clock elsewhere costs nothing in the usual case. Ending every link at a setback was simpler, but a board with no clock battery has one at each boot.
The steady clock needed no new column: an invitation already has an expiry by the voters' clocks, apart from the strand's time.

## A chown

The plan was a mark for every device. That costs each phone a request to each relay at each start, and would let a relay that hides a mark send a position backwards.
We had also believed that nothing on disk tells `chown` from `cp -a backup/. data`. After an orderly stop something can: **a file that each stop makes anew, and that says which file it is.** A restore puts an older stop's words into it.
It works offline, spares voters the roll call, and proves an only voter's restored folder old. It needs birth times, since ext4 gives the same inode again at once. After a crash the doubt stays.

## An emptied device that doesn't vote

It leaves its strands' names, relays and voters at two of its own relays, as a lasting record, and files only when they change. Being its own word, the record also leads across a recovery that it never signed.
Voters were left out at first, since their leaders call on them. But an idle leader calls nobody, and a fault test failed when its last heartbeat happened to come before the kill.
A phone that was given no relay has nowhere to ask, and no design changes that.

## Links and recoveries

Naming every admin in a link would let any former one capture the joiner, which can't appeal to voters that don't know it. Naming only the link's maker is safe: its removal cancels the link, so there was no true history to join.
It adds 55 characters, and only to links made by an admin that doesn't vote.

## What the fault runs then found

| Finding | Now |
|---|---|
| A read that overlapped a device's second join was rightly told "removed", and the device believed that for good | Only a request made after the join counts |
| An original that gave way to its clone refused stale reads | Its own disk never went back, so it keeps them |
| `recover` asked each device once, for 3 s, and lost seven commits that a running voter held | It asks a silent voter for 15 s, and names those that it never heard. A voter whose clone has just died can be out of reach for longer |
| Two inquiries in a row held a read for over 30 s | No request is held for over 25 s |
