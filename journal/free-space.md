# Giving space back

A strand that had held 300 MB and was emptied still took 292 MB on a new phone, and 601 MB on its voter. The copy itself was only 2 MB, since freed pages are zeroed.

| Option | Why not, or why |
|---|---|
| `VACUUM` on the leader | Rewrites and resends every live page while all writes wait, so it suits only a strand that is nearly empty. It also renumbers hidden row ids |
| `auto_vacuum=INCREMENTAL` | Bounded steps, but existing strands can't be converted, and every page split would also change a pointer map |
| Moving the last pages by hand | Finding their parents reads every live page, for each step |
| Cutting off the free tail | One late page of a system table pins the whole file |
| **A page of zeros takes no slot** | Eight lines in the store. It works for any strand and any fraction freed, with no work for the leader |

Only the last was built. The page files fell from about 300 MB to 3 MB on the voter and the old device, and 5 MB on the new one (one run).
The page count stays, so limits and quotas still count free pages, and a new device still fetches their digests.

The first guess was that this would be all. The voter kept another 310 MB of log, for three reasons. The log's budget was half the page count, and is now half the pages in use.
Pebble frees a deleted range only after a flush, which a quiet node never needs, so one now follows within 10 s. And a log that a transfer held at the last checkpoint was never trimmed again.
With a follower that had just caught up, the log was gone 80 s after the delete. Each new transfer puts that off.
