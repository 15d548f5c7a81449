package outbox

import (
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
)

func ticketFrom(o *Outbox, queued bool, key string) string {
	w := &wire.QueuedWrite{Incarnation: 0xabc, Ordered: queued, Transaction: &wire.Transaction{Sequence: 12, Key: key, Program: []byte("program")}}
	w.TicketTail = o.tailFor(w)
	return ticketOf(w)
}

func standInFor(o *Outbox, text string) *wire.QueuedWrite {
	t, ok := parseTicket(text)
	if !ok {
		return nil
	}
	return o.standIn(t)
}

func TestOnlyAWholeTicketOfThisDeviceAndStrandStandsForAWrite(t *testing.T) {
	o := new(Outbox)
	strangers := []*Outbox{{Options: Options{Device: ids.Device{1}}}, {Options: Options{Strand: ids.Strand{1}}}}
	for _, key := range []string{"", "order/7 é"} {
		for _, queued := range []bool{false, true} {
			text := ticketFrom(o, queued, key)
			w := standInFor(o, " "+text+"\r\n")
			if w == nil || ticketOf(w) != text || w.GetOrdered() != queued || w.GetTransaction().GetKey() != key {
				t.Errorf("%s stands for %v", text, w)
			}
			for _, stranger := range strangers {
				if standInFor(stranger, text) != nil {
					t.Errorf("another outbox takes %s", text)
				}
			}
			for i := range text {
				for _, wrong := range []string{text[:i], text[:i] + "7" + text[i+1:]} {
					if wrong != text && standInFor(o, wrong) != nil {
						t.Errorf("%s passes for %s", wrong, text)
					}
				}
			}
		}
	}
}

func FuzzTicket(f *testing.F) {
	o := new(Outbox)
	for _, seed := range []string{ticketFrom(o, true, ""), ticketFrom(o, false, "key") + unrecordedMark, "1-1" + unrecordedMark} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		w := standInFor(o, text)
		if w == nil {
			return
		}
		tx := w.GetTransaction()
		if !tx.GetCancel() || tx.GetProgram() != nil || tx.GetOp() != nil || !strings.Contains(text, w.GetTicketTail()) {
			t.Errorf("%q stands for %v", text, w)
		}
	})
}
