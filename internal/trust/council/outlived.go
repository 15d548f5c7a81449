package council

import (
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
)

// Anyone may have a host store a strand, under any id and with any voters. A device that has slept still believes the voters
// that it knew, so their hosts must not be had to act as those again. Each keeps how far a strand had got when it gave that up.

// Outlived has an unsigned council for each history. All before its number have ended.
type Outlived []*wire.Council

// maxOutlived bounds the histories. Beyond it, every council counts as ended.
const maxOutlived = 64

// With adds what a chain shows. The last council before a recovery has not ended, since an admin may yet choose its history.
func (o Outlived) With(chain ...*wire.Council) Outlived {
	o = slices.Clone(o)
	for _, c := range chain {
		next := Renumbered(c, c.GetNumber())
		if at := o.find(c); at < 0 && len(o) <= maxOutlived {
			o = append(o, next)
		} else if at >= 0 && o[at].GetNumber() < next.GetNumber() {
			o[at] = next
		}
	}
	return o
}

func (o Outlived) find(c *wire.Council) int {
	return slices.IndexFunc(o, func(kept *wire.Council) bool { return History(kept) == History(c) })
}

// Bars reports whether a device is one of some voters that it knows to have ended.
func (o Outlived) Bars(d ids.Device, voters *wire.Council) bool {
	at := o.find(voters)
	return (len(o) > maxOutlived || at >= 0 && voters.GetNumber() < o[at].GetNumber()) && Has(voters, d)
}
