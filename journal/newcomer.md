# Going live with only the manual

The manual's commands run as a test, which shows that they work but not that a reader can follow them. So a model that had seen nothing of the project tried it at 8946a050, with only the README and `docs/`. No person has.

On loopback, it ran the tutorial and *Going live*: two relays, a pool of four hosts, the ledger, invitations, the wallet's build, an undo, an export, and `/health` with a host and a relay stopped. It put the commands in a script, and added the steps that an organiser would try next.
Every command of the guide that it ran did what the page says. Both pages together ran in 40 s.

**Not tried:** the wallet in a browser, a link for a second device, a whole recovery by key, Prometheus, systemd, certificates, and more than one machine.

## Where it was misled or had to guess

| Step | What happened | The guide now |
|---|---|---|
| Giving credit to a member who had been paid | The guide's statement failed on `UNIQUE` | Uses an upsert, as the wallet does |
| Paying with a key of its own choice | `bad_id`, with no hint why | Says that the id must be a UUID |
| `recovery-key.txt` | It holds an address too, and `join` refused it. The key also stayed on the admin's disk | Says what is in it, and to delete the key |
| A second keeper | The command was beside advice for hosts, and didn't say where it runs | Says so |
| A member's new phone | By the reference, an admin who follows the table would add that phone to *her own* membership. This was read, and not run | Names `--for` |
| A daily export | The second silently replaced the first, so one mistake would spoil the only backup | Asks for the date in the name |
| `doctor` | Two warnings that the page hid behind `…` | Expects them |
| Stopping a host | One of the four doesn't store the circle, and its `/health` stays at 200 while two others give 503 | Says which to stop, and to watch all |

Two messages still mislead a little. `invite --page` advises running `strandline join`, though its link is for a browser. For a pool's dead host, `doctor` asks an admin to replace it, and doesn't say that the pool will.

## Tracing a payment

All 30 functions that the architecture names are in the files that it names. The model read 15 of them, from `Strand.Batch` to `Courier.Verdicts`, and each does what the page says.
It had to guess twice: `runNext` reaches `findVerdict` only through `judge`, and nothing calls across a queue. The page now says both.
`findVerdict` and `runOnce` are the hardest reading, since an ordinary payment is the `default` after six and eight other cases.

## What the shorter manual had lost

The README and `docs/*.md` have 30,900 words, where `docs/*.md` alone had 35,500 at 81810f18. The formats grew from 11,700 to 16,800.
The old guarantees and SQL pages were read against the new. Of the other pages, only the names in code type were compared. These facts were still true, and are back:

- With one or two storage devices, no disk may be lost.
- A live query's 5 s don't hold while its device or disk stands still.
- A link gets `overloaded` while the clocks disagree about its expiry.
- A rejected queued write is not run again after a recovery.
- A libSQL client's script keeps what came before a failure. The SQL page denied that.
- One transaction's `uuid7()` values rise, and the shell keeps its history in a file.
