# The third audit

A reader who wrote none of them went through a day's changes to the witness, the outbox, stored results, the API's gate, catch-up's seats, the feed's leaps, the engine's
reads and the transport, and then through Hrana, the inputs that users bring, and the defaults. The reader is a model. The congestion controller was read for safety, not for its arithmetic.
[The split of `Strand`](strand-parts.md) and [the durations](durations.md) have their own entries.

## Found

| Finding | Cause | Now |
|---|---|---|
| **A later member was given deleted rows** | Results over 256 KiB had begun to commit as rows, and only a later program swept them. After `DELETE … RETURNING` in a quiet strand they stayed for good | They are swept when a device joins. `TestANewMemberFindsNoDeletedRowAmongStoredResults` |
| **A large queued write could be cancelled unsent** | A crash leaves stray parts under the next ordinal, and only that one was cleared. But ordinals go back when entries are dismissed, so a later write met the strays and failed its hash | All beyond the last entry are cleared. `TestStrayPartsSpoilNoLaterWrite…` |
| A failed dump became an empty strand, without a word | It writes nothing, or ends in `ROLLBACK`. A test even asserted the first | Refused. `TestImportExplainsBadInput` |
| `:a` got the argument `a` though `:a` was given too | Names were bound in sorted order | The exact name wins. `TestANameWithItsPrefixOutranksOneWithout` |
| A named argument with no value was bound as NULL | The Hrana reader checked only the name | Refused. `TestMalformedRequests` |
| Pooled Hrana drivers skipped admission | It applied only to requests with no baton, and a pool always sends one | A blank baton is admitted like none |
| A relay whose room for lasting records was full refused new marks, so that a rollback would go unseen | Tickets and marks shared the room | Marks have their own. Enough throwaway keys can still fill it |
| A read blamed the disk when its caller's own deadline had passed | Two timeouts shared one context. The fault runs found it | `TestAReadWhoseCallerRunsOutOfTimeDoesNotBlameTheDisk` |

The first two have one shape: bytes were moved out of a record to save memory or to outlive a leader, and the rule for deleting them was written for the usual case.

One fault check had been narrowed after it failed, which also excused a real bug. It now excuses lost results only while a voter may have been copying pages.

## What held

- **Hrana 3,** read against its specification and tried with about thirty odd requests: precedence of named arguments, conditions on skipped and later steps, unpadded base64, null fields and closed streams.
  It differs in ways that [the docs](../docs/libsql.md#where-it-differs-from-sqlite) state: a spare named argument is ignored. Also, a second `store_sql` under one id is an error of that request, and a baton of a stream with no state can be guessed and gains nothing.
- **Files and links.** Scripts with other line ends, byte order marks and encodings either gave the same rows or named the cause. So did databases in WAL mode, in UTF-16, with small pages, cut short or compressed.
  Links worked in brackets, quotes and capitals, and folded in a quoted mail. A relay's address in brackets or capitals is refused, with the part that is wrong.
- **Defaults.** None was found that gives a wrong answer. The nearest are that every member may write every table unless `--default-can` says otherwise, and that a busy host takes up to four times its idle memory, whatever its container allows.
- `deadcode -test` finds nothing, and a search for repeated lines finds only declarations and generated code.

## The way through

A payment goes `Update`, `txn.Manager.Retry`, `Tx.Finish`, `txn.Submitter`, `courier`, and on the leader `Router`, `voting.Seat`, `sequencer`, `consensus` and `replica`. No step now calls back to the one before it.
A join goes `node.Join`, `Admission`, `join.Joiner`, `Submitter`; then the steward sees the role change, `follow.Copier` fetches, and `follow.Feed` starts.

Written by hand where a library exists: the gate reads the head of an HTTP request, which it measured as necessary. It takes only plain requests with the token, and passes everything else to `net/http`.

## Fixtures

The stored folders had no host, no device without a copy, no stop in good order, no key and no open link, and the relay's had only its key and pass. Those are now kept too, with a relay's ban, counts and mark.
Writing a fixture fails if one of that name exists.

## The worst weaknesses that remain

1. What a voter concludes of its own disk now rests on marks, stamps, lineages, birth times, roll calls and three clocks. Each closes a real hole, and no table shows all their combinations.
2. Overload is judged in five places: the gate, the device's window, a member's line, the node's intake and the relay. Only their waits are tied together.
3. A transaction still runs in five ways, and what a read-only one is shown rests on each way's own code.
4. `join` waits a second to leave the first try to its caller, where it should be told.
