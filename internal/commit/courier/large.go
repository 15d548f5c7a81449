package courier

import (
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

// largeWindow bounds the bytes of a device's large transactions that are on their way, unless there is only one.
// The leader runs a member's one at a time, and refuses those for which it has no memory. The rest are better kept here.
const largeWindow = 16 << 20

// largeBytes is what a delivery takes of that window. The outbox has its own, of one message.
func (d *delivery) largeBytes() (bytes int) {
	for _, tx := range d.submit.GetTransactions() {
		bytes += len(tx.GetProgram())
	}
	if d.submit.GetOrdered() || wire.LaneFor(bytes) == link.Urgent {
		return 0
	}
	return bytes
}

func (m *machine) hasRoomFor(d *delivery) bool {
	flying := 0
	each(&m.flying, func(other *delivery) { flying += other.largeBytes() })
	return flying == 0 || flying+d.largeBytes() <= largeWindow
}
