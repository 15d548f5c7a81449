package catchup

import (
	"errors"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
)

// giveBackAfter is how long a copy that has filled the disk waits for other strands to free what they can.
const giveBackAfter = time.Minute

var errNoTurn = errors.New("this device's disk is short of room, so its strands catch up in turn")

// room is what a fetch knows of the disk that it needs.
type room struct {
	// strandBytes are in use in the latest offer.
	strandBytes int64
	// refused is the loan that it is waiting for, or 0.
	refused int64
	// fullSince is when the disk began to refuse its pages, if it does.
	fullSince time.Time
	// leastRoom is what must be free before pages that were given back are fetched again.
	leastRoom int64
}

// borrow takes or renews the strand's turn at the disk's room.
func (f *fetch) borrow(bytes int64) error {
	if !f.pages.Borrow(f.strandBytes, bytes) {
		f.refused = bytes
		return errNoTurn
	}
	f.refused = 0
	return nil
}

// noteRoom takes the error of an attempt. If the new pages don't fit beside the old ones, either are given back in the end,
// since together they keep every other large strand from committing.
func (f *fetch) noteRoom(err error) {
	switch {
	case !errors.Is(err, store.ErrFull) || f.pages.Count() == 0 || f.leastRoom > 0:
	case f.fullSince.IsZero() || !f.meter.isFull():
		f.fullSince = time.Now()
	case time.Since(f.fullSince) >= giveBackAfter:
		f.fullSince, f.unfinished = time.Time{}, nil
		fitsAlone := f.pages.Allocated()+f.pages.RoomToStage(f.strandBytes) >= f.strandBytes
		if fitsAlone && f.Expendable != nil && f.Expendable() && f.pages.GiveBackHead() == nil {
			return
		}
		if freed := f.pages.GiveBackStaged(); freed > 0 {
			f.leastRoom = freed + min(int64(f.remaining)*pages.Size, freed/4) // what remains is only an estimate
		}
	}
}

// checkRoom fails if a copy would only fill the disk again, or fetch what it must throw away.
func (f *fetch) checkRoom(donor ids.Device) error {
	free := f.pages.RoomToStage(f.strandBytes)
	if f.leastRoom > 0 && free < min(f.leastRoom, f.strandBytes) {
		return &donorError{donor: donor, err: store.ErrFull} // so that it is asked less and less often
	}
	if f.leastRoom = 0; f.meter.isFull() && free < 0 {
		return store.ErrFull
	}
	return nil
}
