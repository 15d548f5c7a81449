package relay

import (
	"sync/atomic"

	"github.com/strandline/strandline/internal/ids"
)

// usage counts what the relay sends.
type usage struct{ sent atomic.Int64 }

func (u *usage) add(bytes int) { u.sent.Add(int64(bytes)) }

func (u *usage) overQuota() bool { return false }

type bans struct{}

func (*bans) has(ids.Device) bool { return false }
