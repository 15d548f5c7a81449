package crowd

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
)

// A part takes a sample after every ticksPerSample timers.
const tick, ticksPerSample = 50 * time.Millisecond, 10

// Strain tells a slow product from a slow lab. Each figure is the worst of a role's parts.
type Strain struct {
	// LateMs is the most that a timer was late, and SyncMs the longest that a tiny file took to sync.
	LateMs int64 `json:"late_ms"`
	SyncMs int64 `json:"sync_ms"`
	// These are shares of all the cores of a part's machine: in use by anyone, and withheld by a hypervisor.
	MachineBusy   float64 `json:"machine_busy"`
	MachineStolen float64 `json:"machine_stolen"`
	// Overflows counts the packets that its network's sockets had no room for.
	Overflows int64 `json:"overflows"`
}

func (s Strain) String() string {
	return fmt.Sprintf("at worst %d ms late, a sync of %d ms, %.0f%% busy, %.0f%% stolen, %d overflows",
		s.LateMs, s.SyncMs, 100*s.MachineBusy, 100*s.MachineStolen, s.Overflows)
}

func (s Strain) orWorse(t Strain) Strain {
	return Strain{
		max(s.LateMs, t.LateMs), max(s.SyncMs, t.SyncMs),
		max(s.MachineBusy, t.MachineBusy), max(s.MachineStolen, t.MachineStolen), max(s.Overflows, t.Overflows),
	}
}

// strainOver covers the time from the first of one part's samples to the last.
func strainOver(samples []sample) (s Strain) {
	for _, one := range samples[1:] {
		s = s.orWorse(Strain{LateMs: one.Late.Milliseconds(), SyncMs: one.Sync.Milliseconds()})
	}
	first, last := samples[0], samples[len(samples)-1]
	all := last.Machine.All - first.Machine.All
	s.MachineBusy = load.Ratio(last.Machine.Busy-first.Machine.Busy, all)
	s.MachineStolen = load.Ratio(last.Machine.Stolen-first.Machine.Stolen, all)
	s.Overflows = last.Overflows - first.Overflows
	return s
}

// awaitSample returns when the next sample is due, with the latest timer, the slowest sync and the time of collections until then.
// Only one part of each role on a machine watches the disk, since that is work for it.
func (p *Part) awaitSample(ctx context.Context) (late, sync, collecting time.Duration) {
	stop := func() (time.Duration, error) { return 0, nil }
	if p.isFirstHere() {
		stop = rig.WatchDisk(p.Env.Dir)
	}
	for range ticksPerSample {
		due := time.Now().Add(tick)
		load.SleepUntil(ctx, due)
		if late = max(late, time.Since(due)); p.collecting.lately() {
			collecting += tick + time.Since(due)
		}
	}
	sync, err := stop()
	if err != nil {
		log.Print("watch the disk: ", err)
	}
	return late, sync, collecting
}
