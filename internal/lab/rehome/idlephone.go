package rehome

import (
	"context"
	"errors"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/basics/collector"
	"github.com/strandline/strandline/internal/lab/crowd"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
)

// radioTail is how long after a packet another still belongs to the same wake-up.
const radioTail = time.Second

// IdlePhone measures one real node, alone in its process and behind its own NAT, after a payment in each strand.
type IdlePhone struct {
	Strands       int
	Settle, Watch time.Duration
}

// PhoneResult is an IdlePhone's last line. Its rates are extrapolated from the time watched.
type PhoneResult struct {
	Strands  int     `json:"strands"`
	WatchedS float64 `json:"watched_s"`
	// MBPerDay counts both directions, with IP headers.
	MBPerDay       float64 `json:"mb_per_day"`
	WakeUpsPerHour float64 `json:"wake_ups_per_hour"`
	MemoryMB       int64   `json:"memory_mb"`
	// OwnMemoryMB leaves out the pages of the program's file, which here is all of the lab's.
	OwnMemoryMB int64 `json:"own_memory_mb"`
	rig.Verdict
}

// Run plays this process's part.
func (i *IdlePhone) Run(ctx context.Context, env rig.Env) (PhoneResult, error) {
	var plan crowd.Plan
	servers, phone := plan.AddServers(voters), plan.AddDevices(1)
	for range i.Strands {
		plan.AddStrand(servers, phone)
	}
	layout := crowd.Layout{Relays: 3, Profile: netlab.Broadband, Port: 7400, DirectStorage: true, DirectDevices: true}
	return crowd.Run(ctx, env, layout.Fit(plan), plan, crowd.Script[PhoneResult]{Conduct: i.conduct, Device: i.play})
}

func (i *IdlePhone) conduct(ctx context.Context, c *crowd.Conductor) (PhoneResult, error) {
	log.Printf("settling for %v, then watching for %v", i.Settle, i.Watch)
	r, err := crowd.Await[PhoneResult](ctx, &c.Crowd, "phone")
	if err != nil {
		return r, err
	}
	outcome, err := c.Finish(ctx)
	r.Add(outcome.Verdict)
	return r, err
}

func (i *IdlePhone) play(ctx context.Context, p *crowd.Part) error {
	collector.TuneForPhone() // as package mobile does
	release, _ := p.Nodes[0].Hold()
	defer release()
	r, random := PhoneResult{Strands: i.Strands, WatchedS: i.Watch.Seconds()}, p.Env.Random(1)
	for _, seat := range p.Seats {
		p.Pay(ctx, seat, p.Draw(random, seat), time.Now(), 0)
	}
	load.SleepUntil(ctx, time.Now().Add(i.Settle))
	first, err := linkBytes()
	last, lastPacket, wakeUps := first, time.Time{}, 0
	for end := time.Now().Add(i.Watch); err == nil && time.Now().Before(end) && load.SleepUntil(ctx, time.Now().Add(poll)); {
		var now int64
		if now, err = linkBytes(); now > last {
			if time.Since(lastPacket) > radioTail {
				wakeUps++
			}
			last, lastPacket = now, time.Now()
		}
	}
	if err != nil {
		return err
	}
	r.MBPerDay, r.WakeUpsPerHour = load.Ratio(float64(last-first)*24/1e6, i.Watch.Hours()), load.Ratio(float64(wakeUps), i.Watch.Hours())
	r.OwnMemoryMB = rig.OwnMemory(os.Getpid()) / 1e6
	if r.MemoryMB = rig.UsageOf(os.Getpid()).Memory / 1e6; home(p.Seats[0], "") == "" {
		r.Violate("the phone is not reachable, so its silence proves nothing")
	}
	return crowd.Post(ctx, &p.Crowd, "phone", r)
}

// linkBytes is what has crossed this namespace's link, both ways.
func linkBytes() (int64, error) {
	const receivedColumn, sentColumn = 0, 8
	table, err := os.ReadFile("/proc/self/net/dev")
	_, row, _ := strings.Cut(string(table), "wan:")
	columns := strings.Fields(row)
	if len(columns) <= sentColumn {
		return 0, errors.Join(errors.New("this process has no lab link"), err)
	}
	received, receivedErr := strconv.ParseInt(columns[receivedColumn], 10, 64)
	sent, sentErr := strconv.ParseInt(columns[sentColumn], 10, 64)
	return received + sent, errors.Join(receivedErr, sentErr)
}
