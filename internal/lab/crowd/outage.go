package crowd

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
)

// Fault is how a part fails.
type Fault string

// The faults.
const (
	// Silence drops the part's packets. Where there is no lab, it freezes the part's process.
	Silence Fault = "silence"
	Kill    Fault = "kill"
	// Crawl lets the process run for 25 ms in every half second.
	Crawl Fault = "crawl"
	// Flap is three seconds of silence, and three of service, in turn.
	Flap Fault = "flap"
)

// outage is one fault of one part. It is for good if its window has no end.
type outage struct {
	Fault  Fault
	Window load.Window
}

func outageKey(id PartID, number int) string { return fmt.Sprint("outage/", id, "/", number) }

// Disturb arranges for a part to suffer a fault for a window, and to work again afterwards. Call it in order of time.
func (c *Conductor) Disturb(ctx context.Context, id PartID, how Fault, w load.Window) error {
	c.outages[id]++
	return Post(ctx, &c.Crowd, outageKey(id, c.outages[id]), outage{how, w})
}

// FailRelay ends a relay's service for the rest of the run.
func (c *Conductor) FailRelay(ctx context.Context, index int, how Fault) error {
	id := PartID{Relay, index}
	log.Printf("%s: %s", id, how)
	c.failed[index] = true
	return c.Disturb(ctx, id, how, load.Window{})
}

func (m *machine) awaitOutages(ctx context.Context, id PartID, host *netlab.Host, process *os.Process, kill func()) {
	freeze := func(frozen bool) error { return rig.Freeze(process, frozen) }
	silence := freeze
	if host != nil {
		silence = func(silent bool) error {
			if host.Cut(0); silent {
				host.Cut(netlab.Both)
			}
			return nil
		}
	}
	for number := 1; ; number++ {
		o, err := Await[outage](ctx, &m.Crowd, outageKey(id, number))
		if err != nil || !load.SleepUntil(ctx, o.Window.From) {
			return
		}
		switch {
		case o.Fault == Kill:
			kill()
		case o.Window.To.IsZero():
			err = silence(true)
		case o.Fault == Crawl:
			err = alternate(ctx, o.Window.To, freeze, 475*time.Millisecond, 25*time.Millisecond)
		case o.Fault == Flap:
			err = alternate(ctx, o.Window.To, silence, 3*time.Second, 3*time.Second)
		default:
			err = alternate(ctx, o.Window.To, silence, time.Until(o.Window.To), 0)
		}
		if err != nil && ctx.Err() == nil {
			m.board.fail(err)
		}
	}
}

// alternate switches a fault on and off until a moment, and leaves it off.
func alternate(ctx context.Context, until time.Time, set func(on bool) error, on, off time.Duration) (err error) {
	for err == nil && time.Now().Before(until) && ctx.Err() == nil {
		err = set(true)
		load.SleepUntil(ctx, time.Now().Add(min(on, time.Until(until))))
		err = errors.Join(err, set(false))
		load.SleepUntil(ctx, time.Now().Add(off))
	}
	return err
}
