package sequencer

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/engine"
)

type unreadable struct{}

func (unreadable) Count() uint32                  { return 2 }
func (unreadable) Read(uint32, *pages.Page) error { return syscall.EIO }

func TestAnErrorThatIsNotTheDisksRefusesOneJob(t *testing.T) {
	pool := engine.NewPool(t.TempDir())
	defer pool.Close()
	judge := func(source pages.Source) (refused bool, _ error) {
		writer, err := pool.NewWriter(source)
		if err != nil {
			return false, err
		}
		defer writer.Close()
		s := New(Options{Logger: slog.New(slog.DiscardHandler), Send: func(_ ids.Device, _ link.Lane, e *wire.Envelope) {
			refused = e.GetVerdicts().GetVerdicts()[0].GetRefused()
		}})
		h := &head{Sequencer: s, writer: writer, memory: &memory{writer: writer}}
		err = h.judge(&job{submit: new(wire.Submit), tx: &wire.Transaction{Sequence: 1}})
		return refused, err
	}
	if refused, err := judge(pages.Empty{}); !refused || err != nil { // which has no table of sessions
		t.Errorf("a failed query gave %v, and a refusal: %v", err, refused)
	}
	if refused, err := judge(unreadable{}); refused || !errors.Is(err, syscall.EIO) {
		t.Errorf("a failed read gave %v, and a refusal: %v", err, refused)
	}
}
