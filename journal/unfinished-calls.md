# What a call says when it is cut off

**Decision:** a call that has done part of its work fails with `unknown_outcome`, and says how to finish. Every other code means that nothing happened, so an ordinary end can be called `overloaded`.

## The problem

A model stopped a node during a join's first copy. HTTP said `internal`, and the command `overloaded`, but the link was used and the device a member.
Reads on a running host got `internal`, "the node is closed", as its strand was evicted or added again.
Reading every call showed the same in `create`, `hosts add`, joining again, following a recovery, evicting a creator and awaiting a write. Commands such as `guests evict` and `copy` said `internal` if they lost their node.

## The rule

| Where | Does |
|---|---|
| `failure.Unfinished` | Words any failure after a first step. `onDisk` applies it to all work that the node's closing cuts short. A context's error stays visible to `errors.Is` |
| `failure.Reported` | Calls a closed strand `overloaded`, as an error leaves for JSON, Hrana or a phone |
| The client's `LostError` | Marks a request that got no answer. The command line makes that `unknown_outcome` for a change, and `no_node` for a read |

| Option that lost | Why |
|---|---|
| Give `ErrClosed` a code of its own | The leader takes a coded error for a verdict, and several loops retry `overloaded` |
| Say `removed` or `catching_up`, by why the strand closed | The store, the outbox and the reader each return `ErrClosed` without knowing why. The next request says it |
| Keep the failed step's code, and explain in the message | A client that repeats `create` on `overloaded` gets `invalid` |
| Reword it in the API's `explainEnd` (44a2182d) | We believed that every route passed through that. The lab's `evict` fault showed a Hrana batch that didn't |

Taking every `POST` for a change was wrong too: Ctrl-C on a `SELECT` said that it may have taken effect.

Evicting a creator bars it and deletes what it can. If the rest were refused, the code was at first `forbidden`, which denied both. It is now `unknown_outcome`.
Giving that every time would keep a client repeating for ever, so a repeat that changes nothing is `forbidden`.

A second model found the phone's calls outside the rule. At `Close`, typed calls said `internal`, and `Call` said `invalid`, "the client closed its side of the connection". At its time limit `Call` said `internal`.
That was 10 of the 14 cases of `TestAWaitThatIsCutShortIsNeitherInternalNorInvalid`. `Call` now ends its context with the causes that a server gives.

## A recovery key in doubt

A new key ends the earlier one, and a phone or a command that lost the answer never saw it. Ending the earlier key by a second commit would only move the doubt.
So the key now comes first, as a draft, and committing the same draft again succeeds.

## Deadlines

A deadline was in one tenure's ticks, which start afresh. A request that was held up while its voter restarted ran long after its caller had given up: `TestARequestDoesNotRunPastItsDeadlineInTheNextTenure` fails without the fix.
Each deadline now names its term, for two or three bytes, and a leader of another term refuses it. A random name would take nine, and differ only after a rollback that uses a term twice.

## Tests

`TestNoRouteCallsAnOrdinaryEndInternal` takes its routes from the server's own table, and calls them all through six events. `TestACommandThatIsCutOffNeverDeniesWhatItDid` cuts six commands off at every message, by their context and by closing their node.
With the rule taken out, 5 of 6 and 11 of 12 cases fail.

| Test that changed | Change and reason |
|---|---|
| `TestARecoveryKeyInDoubtSaysThatTheEarlierOneMayHaveEnded` | The same checks, no longer marked as an open fault |
| `TestARecoveryKeyInDoubtGoesOnlyToStandardOutput` | Its mock node answers the request for a draft |
| The command line's breaking proxy | It breaks every method but `GET`, where it broke only `POST` |
| The lab's checker | Dropping a copy no longer excuses `internal` |
