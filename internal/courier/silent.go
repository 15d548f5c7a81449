package courier

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/ids"
)

// Silent returns those of [Courier.Absent] that have not answered at all.
func (c *Courier) Silent(since time.Time) []ids.Device {
	return look(c, func(m *machine) []ids.Device {
		return slices.DeleteFunc(council.Devices(m.council), func(d ids.Device) bool { return !m.answers[d].at.Before(since) })
	})
}
