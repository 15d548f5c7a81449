package node

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/rendezvous"
	"github.com/strandline/strandline/internal/network/wire"
)

const (
	// barsPerRecord leaves room for the framing.
	barsPerRecord = (rendezvous.MaxRecord - 64) / (len(ids.Device{}) + 2 + binary.MaxVarintLen32)
	maxFiledBars  = 168
)

var errBarred = failure.New(failure.Forbidden, "the host's operator has turned this strand or this device away")

// barChange is the last word on a strand or a creator: twice a serial, plus 1 if it is barred. Of two, the higher stands.
// A lifted bar keeps its record, or an old relay's would bring it back.
type barChange uint64

func (c barChange) bars() bool { return c%2 == 1 }

func decodeBar(value []byte) barChange {
	c, _ := binary.Uvarint(value)
	return barChange(c)
}

type bar struct {
	id []byte
	barChange
}

// standingBar gives the word of an id's two records. Both are there if an earlier release has barred it again, which was later.
func standingBar(barred, lifted barChange) barChange {
	if barred.bars() {
		return max(barred, lifted+1)
	}
	return max(barred, lifted)
}

func (h *Host) readBar(id []byte) (barChange, error) {
	barred, err1 := h.device.Disk.Get(hostKey(barPrefix, id))
	lifted, err2 := h.device.Disk.Get(hostKey(liftedPrefix, id))
	return standingBar(decodeBar(barred), decodeBar(lifted)), errors.Join(err1, err2)
}

// changeBar stores what next returns, if that is later.
func (h *Host) changeBar(id []byte, next func(last barChange) barChange) error {
	h.refusing.Lock()
	defer h.refusing.Unlock()
	last, err := h.readBar(id)
	c := next(last)
	if err != nil || c <= last {
		return err
	}
	kept, dropped := hostKey(liftedPrefix, id), hostKey(barPrefix, id)
	if c.bars() {
		kept, dropped = dropped, kept
	}
	batch := h.device.Disk.NewBatch()
	batch.Set(kept, binary.AppendUvarint(nil, uint64(c)))
	batch.Delete(dropped)
	return batch.Commit(true)
}

func (h *Host) allBars() (bars []bar, err error) {
	found := map[string]barChange{}
	for _, prefix := range []byte{liftedPrefix, barPrefix} {
		err = errors.Join(err, h.device.Disk.Scan([]byte{prefix}, []byte{prefix + 1}, func(key, value []byte) bool {
			found[string(key[1:])] = standingBar(decodeBar(value), found[string(key[1:])])
			return true
		}))
	}
	for _, id := range slices.Sorted(maps.Keys(found)) {
		bars = append(bars, bar{[]byte(id), found[id]})
	}
	return bars, err
}

// isBarred reports whether a strand itself has been turned away, as one is that has been evicted.
func (h *Host) isBarred(id ids.Strand) bool {
	c, err := h.readBar(id[:])
	return err == nil && c.bars()
}

func (h *Host) checkBars(id ids.Strand, creator ids.Device) error {
	for _, barred := range [][]byte{id[:], creator[:]} {
		if c, err := h.readBar(barred); err != nil {
			return err
		} else if c.bars() {
			return errBarred
		}
	}
	return nil
}

// Bar turns a strand or a creator away from now on, given its id, or lets it come again.
func (h *Host) Bar(id []byte, barred bool) error {
	defer h.fileTicketsNow()
	return h.changeBar(id, func(last barChange) barChange {
		c := 2 * max(last/2+1, barChange(max(h.device.Now().Unix(), 0))) // by the clock, in case later changes have been lost
		if barred {
			c++
		}
		return c
	})
}

// Barred lists the ids of what has been turned away.
func (h *Host) Barred() (barred []string, err error) {
	bars, err := h.allBars()
	for _, b := range bars {
		if b.bars() {
			barred = append(barred, ids.Encoding.EncodeToString(b.id))
		}
	}
	return barred, err
}

// barsToFile leaves out lifted bars first, and then those of strands, if not all fit.
func (h *Host) barsToFile() (records []*wire.OwnTickets, err error) {
	bars, err := h.allBars()
	slices.SortStableFunc(bars, func(a, b bar) int {
		return cmp.Or(cmp.Compare(b.barChange%2, a.barChange%2), len(b.id)-len(a.id), cmp.Compare(b.barChange, a.barChange))
	})
	for some := range slices.Chunk(bars[:min(len(bars), maxFiledBars)], barsPerRecord) {
		record := new(wire.OwnTickets)
		for _, b := range some {
			record.Barred, record.BarChanges = append(record.Barred, b.id), append(record.BarChanges, uint64(b.barChange))
		}
		records = append(records, record)
	}
	return records, err
}

func (h *Host) takeBackBars(filed *wire.OwnTickets) (err error) {
	for i, id := range filed.GetBarred() {
		c := barChange(1)
		if i < len(filed.GetBarChanges()) {
			c = barChange(filed.GetBarChanges()[i])
		}
		err = errors.Join(err, h.changeBar(id, func(barChange) barChange { return c }))
		if guest, ok := ids.StrandFrom(id); ok && c.bars() && h.slotOf(guest) != nil {
			h.finishEviction(guest)
		}
	}
	return err
}
