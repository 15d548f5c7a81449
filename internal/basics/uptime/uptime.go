// Package uptime reads a clock that nobody can set, and that runs on while the machine sleeps or the program is stopped.
// Go's monotonic clock stands still in a sleep on Linux and macOS, and means nothing to the next process.
package uptime

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
)

// Reading is a moment in one boot of a machine. The zero Reading is none.
type Reading struct {
	// Boot names the count. Only readings with the same Boot can be compared.
	Boot    uint64
	Elapsed time.Duration
}

// Now reads the clock.
func Now() Reading { return Reading{boot(), elapsed()} }

// boot is new for each process where the system doesn't name its boots.
var boot = sync.OnceValue(func() uint64 {
	id := bootID()
	if id == "" {
		return ids.Nonce()
	}
	sum := sha256.Sum256([]byte("strandline boot\x00" + id)) // other devices get to see it
	return binary.BigEndian.Uint64(sum[:])
})
