# Power cuts on real machines

On one machine a power cut is a file system that drops unsynced writes, and a wrong assumption about `fsync` could hide in that model.
So `strandlab faults --network` was run against nodes that each had a virtual machine of their own, with no added delay.

| Commit | Seed | Nodes | Seconds | Operations | Violations |
|---|---|---|--:|--:|--:|
| e3cad52 | 7701 | Three voters, a device and a relay | 170 | 70,868 | 0 |
| 16590f6 | 7801 | Three voters, three devices and a relay, with four quiet strands beside the busy one | 300 | 143,774 | 0 |
| d5f59c3 | 9301 | The same | 300 | 465,298 | 0 |
| e61fd30 | 9302 | The same, started on the folders that the last run left when it was killed | 240 | 392,407 | 0 |

The first had four power cuts and three partitions. The second had these, and its nodes converged with no help but being started again:

| At | Fault |
|--:|---|
| 8 s | The founding voter loses power, for 6 s |
| 28 s | All three voters lose power, for 9 s |
| 55 s | A device loses power, for 5 s |
| 70, 90 and 110 s | Each voter in turn is cut off for 12 s, the second in one direction only |
| 130 s | A voter and a device are cut off together, for 14 s |
| 155 s | Every voter is alone, for 16 s |
| 180 s | A voter is cut off, loses power, and starts with no network |
| 205 s | The relay loses power, for 8 s |
| 225 s | All six nodes lose power, for 11 s |
| 257 s | A voter loses power while its disk is held to 20 operations a second |
| 277 s | All three voters lose power again |

`--network` doesn't know when faults happen, so it leaves out `no_quorum` and `own_writes`. The second run's records were therefore judged again with the faults' times
written in. Those two held, in 412 and 51,283 cases. Six requests then counted as unanswered: each was reset at once by a node that had lost power and come back, within 10 s
of its return. A power cut closes no connections, so the client still held ones from before it.

The third run had faults of the same kinds and a paused voter. The fourth had seven power cuts, one of them while another voter was cut off, four partitions, and a device on a link that lost 5%.
Neither was judged again for `no_quorum`.

All the runs are short. Membership didn't change, and there were no phones.
The machines' disks lose whole unsynced blocks but never tear one, so torn writes rest on the store's own tests.
