# Erasing a strand

**Decision:** one synced batch replaces the membership and notes that the replica is to go. Everything that could refuse comes before it, and everything slow after it.

Five callers each deleted a strand in their own way, and each had left out another step: the seat, the unsaved commits, the outbox, the guest's record.

| Step | Why there |
|---|---|
| Save a diverged replica | It is slow, so it runs outside the node's lock, and under the strand's lifetime. Under the caller's, a host that gets a minute would never finish a large one |
| Check, close the strand, and check again | A write can be queued until the strand closes, and closing puts those in doubt into the outbox. A refusal then opens it again |
| The batch | It takes the seat, the guest's record and the outbox together. For a device that joins again it holds the new membership, so no crash hides the outbox |
| Delete the log and pages, and then the note | A start repeats this, and a strand does so before it opens |

| Option for the note | Why not, or why |
|---|---|
| None: delete pages that have no membership | Damage leaves such pages too, and they may be the last copy |
| A flag in the membership, as dropping a copy has | Memberships are salvaged, and can come back with an earlier value. A founding's flag would then have deleted the founder's only copy |
| **A key of its own, which is never salvaged** | Losing it only leaks a file |

The sweeps take an image of the disk before each write, both as a kill and as a power cut would leave it, and start each one.
