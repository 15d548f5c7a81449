package engine

import (
	"math/bits"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/programs"
)

// The stated limits on what SQLite may use.
const (
	// MaxMemory bounds SQLite's memory for one transaction: 256 MiB, or 96 MiB in a 32-bit process.
	// Each connection reserves this much address space, and touches only what it needs.
	MaxMemory = (96 + 160*is64Bit) << 20
	// MaxTemp bounds the temporary files of one transaction: its journal, sorts and intermediate tables.
	MaxTemp = 2000 << 20
	// MaxOpen bounds the transactions that are open at once in a Pool. One more is refused as overloaded.
	MaxOpen = 12 + 2036*is64Bit
)

const is64Bit = bits.UintSize / 64

// maxOverlayPages bounds the pages that a Tx may change, which wait in memory.
const maxOverlayPages = MaxMemory / 4096

// sqliteLimits differ from SQLite's defaults.
var sqliteLimits = map[sqlite3.LimitCategory]int{
	sqlite3.LIMIT_LENGTH:              programs.MaxValue,
	sqlite3.LIMIT_SQL_LENGTH:          programs.MaxSQL + 4096, // SQLite quotes a CREATE statement in one of its own
	sqlite3.LIMIT_LIKE_PATTERN_LENGTH: 10_000,
}
