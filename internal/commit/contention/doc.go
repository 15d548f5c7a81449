// Package contention keeps transactions committing when they read values that others keep changing.
//
// Such a value can be used by only one device in each round trip, so the aim is to make each use count.
// A device that keeps conflicting closes its [Gate]: it runs its waiting transactions one on top of another, and sends
// them as a chain. The leader gathers chains into [Rounds] that all start from one committed state, and runs first
// the device that has waited longest. One good round trip then commits a device's whole backlog.
//
// Within a chain, several transactions may run at once while few conflicts come of it.
// Where they can't follow one another, devices send rivals for the leader to [Match]. Where only one chain can win, they [Rounds.Ask] for the turn.
//
// Nothing here bears on correctness. The leader replays each transaction of a chain and checks what it saw, as it does
// any other, so one that built on a failed predecessor is simply a conflict.
// Transactions outside chains wait only for a rare [Rounds.Hush].
package contention

import "time"

const (
	// MaxChain is the most transactions that a device sends when it has the turn.
	MaxChain = 64
	// shortChain is the most that it sends otherwise, after a loss. Those often lose, and running more would be wasted.
	shortChain = 2
	// Each win out of turn shows that few others touch its data, and multiplies that length, up to maxGrown.
	growth, maxGrown = 4, 32
	// MaxChainBytes bounds the programs of a chain together.
	MaxChainBytes = 256 << 10
	// MaxChainPages ends a chain whose transactions have written this many, which the device holds in memory.
	MaxChainPages = 2048
	// LongestTurn is the most that a round waits for the device that is first in line.
	LongestTurn = time.Second
	// maxBuildTime bounds the making of a chain, which the other contenders may be waiting for.
	maxBuildTime = 100 * time.Millisecond
)
