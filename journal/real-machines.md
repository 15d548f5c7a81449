# Power cuts on real machines

On one machine a power cut is a file system that drops unsynced writes, and a wrong assumption about `fsync` could hide in that model.
So `strandlab faults --network` was run once, at commit `e3cad52` with seed 7701, against three voters, one device and one relay,
each on its own one-core virtual machine. It offered 500 requests a second for 170 s.

| At | Fault |
|--:|---|
| 6 s | The founding voter loses power, for 6 s |
| 28 s | All three voters lose power, for 6 s |
| 52 s | The reading device loses power, for 5 s |
| 70, 88 and 104 s | Each voter in turn is cut off for 8 s, the second in one direction only |
| 124 s | All three voters lose power again |

There were 70,868 operations and 25,487 commits, and **no violation**. The nodes converged with no help but being started again.

It is one short run. Membership didn't change, and the checks that need to know when faults happen (`no_quorum` and `own_writes`) don't apply.
The machines' disks lose whole unsynced blocks but never tear one, so torn writes rest on the store's own tests.
