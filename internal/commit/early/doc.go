// Package early gets a verdict to its device one hop sooner. A follower's acknowledgement usually goes to the leader, which
// then tells the device. Here it also goes to the device, which needs no more of the leader than what that has sent ahead.
//
// The device names followers that make a majority with the leader. The leader encrypts its verdicts, and gives each of those
// followers one part of the key. Every one of them tells the device when it has synced the entry: the leader by sending the
// sealed verdicts, and a follower by sending its part. The ordinary verdicts follow anyway, so any of this may be lost.
//
// # Why verdicts that open are true
//
// Say that the entry has index n and term T. A voter speaks only once Raft has had it acknowledge a log that reaches n, in
// term T itself. The leader has checked that the named seats vote, and that no change of voters is pending, so they are a
// majority of the voters by which n commits. The device thus holds just what would make the leader commit n, and Raft's
// proof that every later leader has n doesn't ask whether anybody has counted. A key is random and used once, so parts of
// another entry, term, leader or history open nothing, and the device needs no view of the voters that could be out of date.
//
// A leader also refuses some acknowledgements, and the device must not count those.
//
//   - One from a disk that has gone back. A rollback takes a restart, so the leader asks only the run whose stamp it has accepted.
//   - One from the original of a clone that has claimed its seat. If the leader had answered the clone's roll call before it
//     asked, its request carries the claim, which stops the original. Otherwise the roll call found n in the leader's log, and
//     the clone votes for no log that is worse. If the original is the leader, the same holds of the follower's log.
//
// A voter in doubt runs no Raft, and so acknowledges nothing.
//
// # What else must hold
//
// A device may now know of a commit before the leader does. But it can't before the leader has sent its own word, so a read
// index waits until the leader has applied every entry for which it has. Fresh and remote reads, read-only transactions and
// SyncOnce all rest on that index. A new tenure, after a handover too, begins only once its whole log is applied.
//
// The index of the verdicts is committed, so the device's own later reads wait for it as for any other. Its feed may come from a
// voter that doesn't know that yet, as one that lags always could. Entries that come with the verdicts put a replica ahead of
// the leader's for a moment, but never of a later read index.
//
// What has not committed stays sealed, whatever program the device runs. That matters for removals: a leader that has been
// replaced may still be running transactions that will be ordered after one. Nothing is sent early while a change of the
// roster is in flight, which covers the removals, restores, levels and closed histories that the leader does know of.
// A program that ignores all these messages loses only time.
//
// model_test.go checks this argument, and journal/early-verdicts.md has what it gains and costs.
package early
