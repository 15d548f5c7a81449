# Where the documents disagreed

A model that wrote none of the code listed every promise of the second release, and found fourteen places where two documents disagreed. Each was settled for the stronger promise if the product keeps it.

| Subject | Settled | Why not the stronger |
|---|---|---|
| Links after `recover` | A link outlives a recovery that its maker ran, voter or not | |
| `LacksOwnWrites` after a crash | Set only if the crash was near a write | |
| A node's `--listen` | UDP only | A node never listened on TCP. It would be a feature |
| What a relay writes down | Also the key of each device that leaves a mark or a ticket | Without the key on disk, anyone could replace a mark after a restart |
| Trust in relays | None, but as the last witness | [disk-states.md](disk-states.md) shows the two histories that nothing else tells apart |
| A key's results | The outcome for 30 days, results over 256 KiB for an hour | They are in every replica. Thirty days of them filled strands |
| A removed device | Gets nothing ordered after its removal, and its own verdicts | Without verdicts its queued writes would be silently lost |
| Answers within 30 s | All but a migration's own | A later write must run on the migrated tables, and a limit of 30 s would forbid migrating a large strand at all |
| A failed script | Undone, except through Hrana | libSQL's clients rely on SQLite's behaviour there |
| A failed statement | As in SQLite | `OR FAIL` means to keep part |
| Stale reads | Wait up to half a second for the device's own commits | Answering at once would more often lack them |
| A full replica on every device | Unless its user chooses none | |
| Wrong clocks | Five days | A record may have been filed days before the search, and a search covers three weekly tags |
| Overload | No figure is promised. The measured ones stand in the manual | Closing the gap is work on speed |
