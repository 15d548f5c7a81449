// Package courier is the commit client: a device's side of a commit or a fresh read. It finds the leader, sends
// transactions until they have verdicts, and knows whether one that has none can still commit.
//
// The protocol is a [machine], which takes events and the time, and gives back messages and the time at which it
// next wants to run. It does no I/O and starts no timer, so the transcripts in testdata drive it as the network does.
// [Courier] adds the lock and the one timer.
//
// # Rounds
//
// A round is one probe to each of some voters. It is confirmed once a leader has answered it or a later round, and so
// has a majority, with no later term than the leader's. One confirmation serves three ends:
//
//   - It names the leader.
//   - It shows a quorum. Nothing is sent without recent proof of one, which is why no_quorum can be final.
//   - It gives a read index to every read that began before the round was sent. See quorum.go.
//
// # Sending again
//
// The network resends lost packets, so a transaction is sent again only on evidence: there is a new leader, or
// the leader has refused it or says that it doesn't have it. Every wait is a multiple of the network's own estimate of
// the delay, and a voter is not probed again while the network is still delivering the last probe. A slow network thus
// gets no more work. Nothing else limits a search, since it must not end in no_quorum for want of asking.
//
// # Holding back
//
// A [window] bounds the transactions in flight by how long they queue. The rest wait on the device, where
// waiting costs nobody else anything, and are refused there as overloaded if the wait doesn't clear.
package courier
