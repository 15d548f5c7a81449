package sequencer

import (
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/engine"
)

// partsLife is how long a restore's parts are kept after the last use of any. Its device may compare a large strand in between.
const partsLife = 15 * time.Minute

// restoreParts are those that admins have sent this tenure ahead of a restore. They are in no log. It is safe for concurrent use.
type restoreParts struct {
	mu     sync.Mutex
	dir    string
	expiry *time.Timer
	// pages is about their size.
	pages atomic.Uint32
}

// folder returns where they are, which is nowhere unless there are some or it is told to make one.
func (p *restoreParts) folder(tmp dbfile.TempSpace, create bool) (_ engine.Parts, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.dir == "" && create {
		p.dir, err = tmp.NewFolder("the restore")
		p.expiry = time.AfterFunc(partsLife, p.discard)
	} else if p.dir != "" {
		p.expiry.Reset(partsLife)
	}
	return engine.Parts{Dir: p.dir, Tmp: tmp}, err
}

func (p *restoreParts) discard() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.dir != "" {
		p.expiry.Stop()
		_ = os.RemoveAll(p.dir) // or it goes at the node's next start
		p.dir = ""
		p.pages.Store(0)
	}
}

// keepPart answers as if a part had run, and written nothing.
func (h *head) keepPart(j *job, allowed caps.Set) (*wire.Verdict, error) {
	if !allowed.Has(caps.Admin) {
		return rejection(failure.Forbidden, "restoring a strand needs the admin capability"), nil
	}
	h.takeTime()
	parts, err := h.parts.folder(h.Temp, true)
	if err == nil {
		_, err = parts.Put(j.tx.GetProgram())
		h.parts.pages.Add(uint32(j.size() / pages.Size))
	}
	return h.concludeProgram(j, engine.Outcome{Err: err})
}
