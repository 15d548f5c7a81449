package member

import "sync/atomic"

// LastCommit tracks the latest commit that was acknowledged to a device. It is safe for concurrent use.
type LastCommit struct{ acknowledged atomic.Uint64 }

// Acknowledged returns the log index of the device's latest commit.
func (c *LastCommit) Acknowledged() uint64 { return c.acknowledged.Load() }

// Note says that a log index covers commits that were acknowledged to this device.
func (c *LastCommit) Note(index uint64) {
	for old := c.acknowledged.Load(); old < index && !c.acknowledged.CompareAndSwap(old, index); {
		old = c.acknowledged.Load()
	}
}

// Reset forgets the commit, and reports whether there was one.
func (c *LastCommit) Reset() bool { return c.acknowledged.Swap(0) != 0 }
