// Package strandline embeds a Strandline node in an application.
//
// A strand is a SQLite database that its members share across their own devices, with no central service.
// Every device holds a full replica, unless it chooses to keep none. Transactions commit into one order, agreed by a
// majority of the strand's storage devices.
//
//	node, err := strandline.Open(strandline.Config{Dir: dir})
//	...
//	market, err := node.Join(ctx, link, strandline.JoinOptions{As: "ada"})
//	...
//	_, err = market.Exec(ctx, "INSERT INTO pay VALUES (uuid7(), ?, ?)", payee, 5)
//
// # What an application needs
//
// Most need only these methods of a [Strand]. The rest are for whoever runs it: its members, storage, history and recovery.
//
//   - To write: [Strand.Exec], [Strand.Batch], [Strand.Update] and [Strand.Begin].
//   - To write while offline: [Strand.Queue], [Strand.Await], [Strand.WatchOutbox] and [Strand.Dismiss].
//   - To read: [Strand.Query], [Strand.View] and [Strand.Watch].
//   - To do either through database/sql: [Strand.DB].
//   - To set up: [Strand.Migrate], [Strand.Invite] and [Strand.WaitReady].
//
// # Choosing how to write
//
// [Strand.Exec] and [Strand.Batch] run on the leader, take one round trip and can't conflict. Prefer them, and
// state their conditions in SQL with require(condition, 'reason'). [Strand.Queue] does the same from a durable
// outbox, and works offline. [Strand.Update] is for decisions made in Go: it runs a function on a local snapshot,
// and commits if everything that the function saw is still true, or else runs it again.
//
// # Choosing how to read
//
// [Strand.Query] and [Strand.View] are fresh: they reflect every commit acknowledged before they started.
// With [Stale] they need no network, and wait at most half a second, for the device's own commits.
// [Strand.Watch] follows a query as it changes.
//
// # Errors
//
// Test for an error's class with errors.Is and the Err values, and get its details with errors.As and [*Error].
// A write that fails has not committed and never will, unless the error is [ErrUnknownOutcome].
//
// A Node and its Strands are safe for concurrent use. A [Tx] belongs to one goroutine at a time.
package strandline
