# The old bugs' scripts, run again

Each bug of an earlier release has a script that drives the real programs. All 336 ran at 9dd2f20c, 18 at a time, on 32 cores with a load of about 80. A model that wrote none of the product's changes judged those that didn't pass. Where it changed a script, it changed a copy.

| Outcome | Scripts |
|---|--:|
| Passed | 321 |
| Met a regression in its set-up, now mended | 1 |
| Stopped in its set-up by a new rule | 6 |
| **Shows its bug again, by a new rule** | 1 |
| Didn't pass at a54737ec either | 7 |

None of the 15 showed a lost write or a wrong answer.

## One regression

`pools/removed-keeper-takes-new-strands` failed in its set-up, and passed when it was run again. That looked like the machine's load. But its set-up alone, twelve at once, failed twice, each time with an only voter that had stopped voting just after `vouch`.

**Cause.** It is [an old bug](bugs/vouch-is-undone-at-once.md) in a new place. A run that finds no mark of its own at any relay gives its disk a new id, which ends its seats. `vouch` draws that conclusion first, so that it can't come later and undo the operator's word. But it did so only for a seat that was still waiting for the relays' first answers, and an only voter counts as checked once it has merely tried each.
Since d5899818 an only voter leaves a mark for each commit. So after a power cut, with one relay away and another wiped or new, the first mark undid `vouch`. Writes failed until it was run again. The script mostly escaped, probably because its strand had no second device yet, and so needed no relay.

**Fix.** `vouch` asks whether the *node* lacks a mark, and not whether the seat waits for one. A mark that accuses the disk still stops it later.

**Cost.** Vouching for one strand, while some relay is silent and none has shown a mark, leaves the node's other only voters needing `vouch` too, though the relay returns with the mark. With no name, `strandline vouch` covers every strand at once.

**Tests.** `TestVouchingForAnOnlyVoterOutlastsARelayThatHasNoMark` failed on every run without the fix. `TestAMarkStopsAnOnlyVoterThatWasVouchedForWhileItsRelaysWereAway` passes with and without it, and guards the other side. With the fix, the script's set-up passed 24 times of 24, twelve at once.

## Set-ups that a new rule forbids

| Script | The rule | Adapted to it |
|---|---|---|
| `record/false-verdict-after-false-recovery` | `recover` [stops without a silent storage device's list of copies](recovery-limits.md) (618f8360) | Passes with `--lost`. Every verdict is true of the strand |
| `record/removed-admin-outbox-stuck` | The same | Passes with `--lost`. Both writes are rejected |
| `record/removed-admin-commits-for-good` | The same | Passes with `--lost`. The admin learns of its removal |
| `operator/choice-by-key-leaves-both-histories` | `choose` [stops](checks-name-their-state.md) for storage that the other history has removed (7c3d54da) | Passes with `--readmit`. The voucher is spent once |
| `clients/failed-script-leaves-no-transaction` | The serverless client has [transactions only at `tx/`](transactions-or-lone-writes.md) (f825c1da) | Passes there. The rest of the payment is refused until `ROLLBACK` |
| `clients/misplaced-commit-error-splits-transaction` | The same | Passes there. The conflict is still reported at the batch's first statement, but the retry is refused, so nothing commits alone |

### Is the refusal of `recover` right?

In all three scripts the one who recovers is an admin who was removed while offline. The storage no longer leaves a list for that device, so the refusal is true: it can't know who has joined. It is also the first sign that such a user gets of the removal. The message gives "may be an admin's no longer" among its causes, and ends with the whole `--lost` flag that goes on.

It would be wrong if a true admin met it in an ordinary recovery. So the same story was run once in each of these ways, with one voter and one relay, and an admin who stops straight after joining:

| Then | `recover --yes` |
|---|---|
| The voter stops | Succeeds |
| The voter is killed | Succeeds |
| The voter stops, and the relay restarts | Succeeds |
| The voter removes another member, and stops | Succeeds |
| The voter removes this admin, and stops | Refused, after 35 s |

One weakness is left. The message's first advice is to wait for the relay, even when that has answered.

Three scripts that passed accept any refusal of `recover`, so this one could have hidden their bugs. It didn't. `operator/recover-ignores-first-release-storage` is refused for the running storage device. `operator/second-recovery-ignores-running-member` and `operator/recover-revives-given-up-history` are refused for the member who holds the payments.

## A fix that was partly taken back

`pools/pools-address-dies-with-its-relay` shows its bug, also when run alone. A pool retires its only relay, and its first address then fails on a node that has the new one.

That is the stated cost of 99b70bcc: [an address needs most of its own relays](bugs/one-quick-relay-of-three-leads-to-a-rival.md), since one that the pool never used could hide a rival. The error says to ask the keeper for today's address, and the manual and the upgrade notes say to give a pool three relays. With three, of which one is retired and stopped, the script passes, and the new strand doesn't list the dead one.

## Those that didn't pass at a54737ec

| Script | Why not | Adapted, or run again |
|---|---|---|
| `clients/libsql-errors-have-no-code` | Its `BEGIN` is refused at the strand's own URL | Passes at `tx/`. The message has `SQLITE_BUSY_SNAPSHOT` |
| `clients/serverless-prepared-rollback-wedges` | The same | Passes at `tx/` |
| `clients/refused-rollback-hides-unknown-outcome` | The same | Passes at `tx/`. None of 15 committed transactions was told `overloaded` |
| `clients/outbox-hides-a-scripts-failure` | The same | Passes at `mixed/`, which its script needs. The outbox says that only a part committed |
| `clients/libsql-writes-vanish-after-outage` | The same, so its last transaction is refused | All five confirmed writes are there. See below |
| `record/migrate-rejects-applied-file` | Its two calls didn't race | They did in one more run, which passed with `catching_up` |
| `network/two-leaders-wake-one-phone` | A [known issue](../docs/known-issues.md) | Not run again |

At `tx/`, `libsql-writes-vanish-after-outage` shows the known issue: transactions are refused after the lost `ROLLBACK`. Its first lone write there also seems to succeed, and never commits, since it looks like the next statement of the open transaction. But `tx/` refuses lone writes at all other times, so no working program sends one there.

Two that failed at a54737ec now pass: `core/trusted-disk-waits-after-relay-move` and `core/five-voters-wait-after-two-reboots`. The second stops its hosts cleanly, which now leaves a [seal](seals.md). After power cuts the wait remains, and is a known issue.
