package outbox

import (
	"log/slog"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/wire"
)

// Disown marks what a closed outbox holds as the writes of a membership that has ended, before the device begins another.
// Each still gets its verdict, but none runs any more. member is whose they were, or empty if that is not known.
func Disown(disk kv.Disk, strand ids.Strand, member string, logger *slog.Logger) error {
	o := &Outbox{Options: Options{Strand: strand, Disk: disk, Logger: logger}}
	if err := o.mend(); err != nil {
		return err
	}
	marked := map[uint64]*wire.QueuedWrite{}
	err := o.each(func(ordinal uint64, w *wire.QueuedWrite) {
		if !w.GetFormer() {
			w.Former, w.Transaction.Member, marked[ordinal] = true, member, w
		}
	})
	if err != nil {
		return err
	}
	return o.putAll(marked, commitUnsynced)
}

// member returns whose the outbox's new writes are, or "" if that is not known yet.
func (o *Outbox) member() string {
	if o.JoinedAs == nil {
		return ""
	}
	return o.JoinedAs()
}
