package outbox

import (
	"encoding/binary"
	"time"

	"github.com/strandline/strandline/internal/basics/uptime"
)

// anchor is the strand's time at a moment of a clock that nobody can set. Whatever the device's own clock says,
// nothing that it has done since was earlier.
type anchor struct {
	StrandMs int64
	uptime.Reading
	// OwnMs is the device's own clock then. It shows only whether the uptime has stood still since.
	OwnMs int64
}

// anchorEvery is how old an anchor must be for a new one to be worth a write.
const anchorEvery = time.Minute

// readUptime falls back on a count that lasts as long as the outbox is open.
func (o *Outbox) readUptime() uptime.Reading {
	if o.Uptime != nil {
		return o.Uptime()
	}
	return uptime.Reading{Boot: o.opening, Elapsed: time.Since(o.opened)}
}

// readStrandTime returns the strand's time if the device knows it, and then has that saved. It never waits for the disk.
func (o *Outbox) readStrandTime() (now time.Time, known bool) {
	if o.StrandTime != nil {
		now, known = o.StrandTime()
	}
	if last := o.heard.anchor.Load(); known && (last == nil || now.Sub(time.UnixMilli(last.StrandMs)).Abs() >= anchorEvery) {
		o.heard.anchor.Store(&anchor{now.UnixMilli(), o.readUptime(), o.Now().UnixMilli()})
		o.sender.Kick()
	}
	return now, known
}

// earliestMs returns the earliest that the strand's time can be, or 0 if the device has never known it.
// mayBeLater says that there is a sign of time that the uptime hasn't counted.
func (o *Outbox) earliestMs(now uptime.Reading) (ms int64, mayBeLater bool) {
	last := o.heard.anchor.Load()
	if last == nil {
		last = new(anchor)
		saved, _ := o.Disk.Get(storeKey(o.Strand, ofAnchor)) // the write's own entry fails if the disk does
		if _, err := binary.Decode(saved, binary.BigEndian, last); err != nil {
			return 0, true
		}
	}
	if last.Boot != now.Boot {
		return last.StrandMs, true
	}
	carried := last.carriedTo(now)
	return carried.StrandMs, o.Now().Sub(time.UnixMilli(carried.OwnMs)).Abs() >= anchorEvery
}

func (a *anchor) carriedTo(now uptime.Reading) *anchor {
	elapsed := (now.Elapsed - a.Elapsed).Milliseconds()
	return &anchor{a.StrandMs + elapsed, now, a.OwnMs + elapsed}
}

func (o *Outbox) saveAnchor() {
	if last := o.heard.anchor.Load(); last != o.heard.savedAnchor {
		encoded, _ := binary.Append(nil, binary.BigEndian, last) // it has a fixed size
		if o.saveRecord(ofAnchor, encoded) {
			o.heard.savedAnchor = last
		}
	}
}

// NoteTime follows word from a voter, which may have brought the strand's time. It never waits.
func (o *Outbox) NoteTime() { o.readStrandTime() }

// carryEvery is how old an anchor must be for [Outbox.CarryTime] to move it.
const carryEvery = 10 * time.Minute

// CarryTime moves the anchor on by the uptime, which a reboot would lose. It is for a device that is running, but
// asks nobody the time. It never waits.
func (o *Outbox) CarryTime() {
	last := o.heard.anchor.Load()
	if last == nil {
		return
	}
	if now := o.readUptime(); now.Boot == last.Boot && now.Elapsed-last.Elapsed >= carryEvery &&
		o.heard.anchor.CompareAndSwap(last, last.carriedTo(now)) {
		o.sender.Kick()
	}
}
