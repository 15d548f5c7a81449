package strand

import (
	"sync/atomic"

	"github.com/strandline/strandline/internal/local"
	"github.com/strandline/strandline/internal/role"
)

// chores say which background jobs are running. One of each kind runs at a time.
type chores struct {
	tasks                                [role.Tasks]atomic.Bool
	lookUp, recheck, report, handToHosts atomic.Bool
}

const firstRetry = local.FirstRetry
