package node

import (
	"context"
	"sync"

	"github.com/strandline/strandline/internal/basics/ids"
)

// joinLocks lets one join of a strand run at a time. One that fails puts back the link that it found, which must not be another caller's.
type joinLocks struct{ ended sync.Map }

func (l *joinLocks) lock(ctx context.Context, id ids.Strand) (unlock func(), _ error) {
	own := make(chan struct{})
	for {
		other, held := l.ended.LoadOrStore(id, own)
		if !held {
			return func() { l.ended.Delete(id); close(own) }, nil
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}
