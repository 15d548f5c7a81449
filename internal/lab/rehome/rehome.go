// Package rehome measures the network layer: how the devices of a crowded relay come back when it fails,
// and what an idle phone costs.
package rehome

import (
	"context"
	"errors"
	"log"
	"math"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/lab/crowd"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

const (
	// victim is the relay that fails.
	victim = 0
	// busy is the index of the busy strand, which has its servers and devices to itself.
	busy        = 0
	busyMembers = 40
	voters      = 3
	// strandSize is that of the other strands.
	strandSize = 20
	// devicesPerServer is about Tallyfield's ratio.
	devicesPerServer = 3500
	// survivorWeight leaves room for the victim's weight to be a fraction of it, or a large multiple.
	survivorWeight = 20

	// A run is idle, then loaded, and then the relay fails.
	settleTime = 15 * time.Second
	idleTime   = 15 * time.Second
	warmTime   = 10 * time.Second
	// promise is the limit beyond which a device that is not back is a violation.
	promise = time.Minute
	// afterTime is how long the load goes on after the failure.
	afterTime = 30 * time.Second
	// inFlight is how long before the failure a payment may have begun, and still be held up by it.
	inFlight = time.Second
)

// Scenario sizes a run.
type Scenario struct {
	Layout crowd.Layout
	// Devices is how many are homed on the relay that fails, and Others how many on all the rest.
	Devices, Others int
	// Rate is the payments a second in all, of which BusyRate are in the busy strand.
	Rate, BusyRate float64
	Fault          crowd.Fault
}

// Result is a run's last line.
type Result struct {
	Network string      `json:"network"`
	Fault   crowd.Fault `json:"fault"`
	// Devices counts those that were homed on the relay that failed.
	Devices    int `json:"devices"`
	AllDevices int `json:"all_devices"`
	// Dependent counts those of them that had no connection to another relay, and BusyDependent the busy strand's among those.
	Dependent     int `json:"dependent"`
	BusyDependent int `json:"busy_dependent"`
	// A device is back once it has a new home, a fellow member has called it there, and it has committed.
	SlowestS float64 `json:"slowest_s"`
	MedianS  float64 `json:"median_s"`
	// SlowestHomeS is the first of those steps alone.
	SlowestHomeS float64 `json:"slowest_home_s"`
	// SlowestCallS and SlowestCommitS are the longest that the second and the third took.
	SlowestCallS   float64 `json:"slowest_call_s"`
	SlowestCommitS float64 `json:"slowest_commit_s"`
	// MaxShare is the most devices that one survivor took, over an equal share.
	MaxShare        float64 `json:"max_share"`
	LostMemberships int     `json:"lost_memberships"`
	// BusyResumedS is how long the unluckiest member of the busy strand went without an answer.
	BusyResumedS  float64      `json:"busy_resumed_s"`
	Before        load.Summary `json:"before"`
	After         load.Summary `json:"after"`
	DroppedFrames int          `json:"dropped_frames"`
	// SurvivorCores is the busiest survivor's use over its busiest five seconds.
	SurvivorCores float64                       `json:"survivor_cores"`
	IdleCosts     map[crowd.Role]crowd.RoleCost `json:"idle_costs"`
	Costs         map[crowd.Role]crowd.RoleCost `json:"costs"`
	LoadAverage   float64                       `json:"load_average"`
	Timeline      []Step                        `json:"timeline"`
	rig.Verdict
}

// Run plays this process's part.
func (s Scenario) Run(ctx context.Context, env rig.Env) (Result, error) {
	plan, layout, err := s.plan()
	if err != nil {
		return Result{}, err
	}
	layout.RelayCores = 1
	return crowd.Run(ctx, env, layout, plan, crowd.Script[Result]{Conduct: s.conduct, Device: s.playDevices, Storage: watchStorage, Relay: watchRelay})
}

func (s Scenario) plan() (crowd.Plan, crowd.Layout, error) {
	// Keys are random, so weights fill the relay only on average. Three deviations more make sure of it.
	crowded := float64(s.Devices) + 3*math.Sqrt(float64(s.Devices))
	weight := int(math.Ceil(survivorWeight * float64(s.Layout.Relays-1) * crowded / float64(s.Others)))
	if s.Layout.Relays < 3 || weight > relayaddr.MaxWeight {
		return crowd.Plan{}, s.Layout, errors.New("rehome needs three relays or more, and the others must carry more devices")
	}
	plan := crowd.Plan{Weigh: func(server, index int) int {
		switch {
		case server < voters && index == victim:
			return relayaddr.MaxWeight // so that the busy strand's leader is all but sure to be there
		case server < voters:
			return 1
		case index == victim:
			return weight
		}
		return survivorWeight
	}}
	busyServers := plan.AddServers(voters)
	devices := plan.AddDevices(busyMembers + int(crowded) + s.Others)
	servers := plan.AddServers(max(voters, len(devices)/devicesPerServer))
	layout := s.Layout
	if layout.StorageParts == 0 {
		layout.StorageParts = plan.Servers
	}
	layout = layout.Fit(plan)
	// A strand's devices share a process, so that one clock times both the caller and the called.
	for _, part := range layout.Parts(crowd.Device) {
		theirs := slices.DeleteFunc(slices.Clone(devices), func(n int) bool { return layout.PartOf(crowd.Device, n) != part })
		if part.Index == busy {
			if len(theirs) < busyMembers+voters {
				return plan, layout, errors.New("too few devices for so many processes")
			}
			plan.AddStrand(busyServers, theirs[:busyMembers])
			theirs = theirs[busyMembers:]
		}
		for len(theirs) > 0 {
			size := strandSize
			if len(theirs) < 2*strandSize {
				size = len(theirs)
			}
			first := len(plan.Strands) % len(servers)
			plan.AddStrand(slices.Concat(servers[first:], servers[:first])[:voters], theirs[:size])
			theirs = theirs[size:]
		}
	}
	return plan, layout, nil
}

// windows are the stages of a run that starts at the given moment.
func windows(start time.Time) (idle, before, after load.Window) {
	idle = load.Window{To: start.Add(settleTime)}.After(idleTime)
	before = idle.After(warmTime)
	return idle, before, before.After(afterTime)
}

func (s Scenario) conduct(ctx context.Context, c *crowd.Conductor) (Result, error) {
	r := Result{Network: c.Layout.Network(), Fault: s.Fault, AllDevices: c.Plan.Devices}
	start, err := c.Meet(ctx, "homed")
	if err != nil {
		return r, err
	}
	idle, before, after := windows(start)
	log.Printf("every device has a home; the load starts in %v", time.Until(before.From).Round(time.Second))
	victims := victimsVitals(ctx, c, after.From)
	if err := c.FailRelay(ctx, victim, s.Fault); err != nil {
		return r, err
	}
	returns, err := crowd.Gather[[]comeback](ctx, &c.Crowd, "comebacks", c.Layout.Parts(crowd.Device))
	if err != nil {
		return r, err
	}
	r.LoadAverage = rig.LoadAverage()
	r.judge(slices.Concat(returns...), c.Layout.Relays-1)
	if r.Timeline, err = gatherTimeline(ctx, c, victims); err != nil {
		return r, err
	}
	r.DroppedFrames = droppedFrames(r.Timeline)
	outcome, err := c.Finish(ctx)
	if err != nil {
		return r, err
	}
	r.Add(outcome.Verdict)
	all := outcome.Select(func(int, load.Record) bool { return true })
	r.Before, r.After = load.Summarize(all, before), load.Summarize(all, after)
	r.BusyResumedS = seconds(longestSilence(outcome.Records[busy], load.Window{From: after.From.Add(-inFlight), To: after.To}))
	r.IdleCosts, r.Costs = outcome.Costs(idle), outcome.Costs(after)
	for i, w := range spans(load.Window{From: before.From, To: after.To}) {
		summary := load.Summarize(all, w)
		r.Timeline[i].AnsweredShare, r.Timeline[i].P50Ms = summary.AnsweredShare, summary.P50Ms
	}
	for _, w := range spans(after) {
		r.SurvivorCores = max(r.SurvivorCores, outcome.Costs(w)[crowd.Relay].BusiestCores)
	}
	return r, nil
}

func (r *Result) judge(comebacks []comeback, survivors int) {
	var times []time.Duration
	taken := map[string]int{}
	for _, c := range comebacks {
		times = append(times, c.Back)
		r.SlowestHomeS = max(r.SlowestHomeS, seconds(c.Homed))
		r.SlowestCallS = max(r.SlowestCallS, seconds(c.Called-c.Homed))
		r.SlowestCommitS = max(r.SlowestCommitS, seconds(c.Back-c.Called))
		if c.Home != "" {
			taken[c.Home]++
		}
		if c.Dependent {
			r.Dependent++
		}
		if c.Dependent && c.Busy {
			r.BusyDependent++
		}
		if c.LostMembership {
			r.LostMemberships++
		}
		if c.Problem != "" {
			r.Violate("device %d was not back within %v: %s", c.Device, promise, c.Problem)
		}
	}
	if r.Devices = len(times); r.Devices == 0 {
		r.Violate("no device was homed on the relay that failed")
		return
	}
	slices.Sort(times)
	r.SlowestS, r.MedianS = seconds(times[len(times)-1]), seconds(times[len(times)/2])
	for _, n := range taken {
		r.MaxShare = max(r.MaxShare, load.Ratio(n*survivors, r.Devices))
	}
}

// longestSilence returns the longest that any payer went, within w, from starting a payment to its next answer to that
// or a later one.
func longestSilence(records []load.Record, w load.Window) (longest time.Duration) {
	records = slices.Clone(records)
	slices.SortFunc(records, func(a, b load.Record) int { return time.Unix(0, b.Start).Compare(time.Unix(0, a.Start)) })
	nextAnswer := map[int]int64{}
	for _, r := range records {
		next, ok := nextAnswer[r.Payer]
		if r.Answered() && (!ok || r.End < next) {
			next, ok = r.End, true
			nextAnswer[r.Payer] = next
		}
		if !ok {
			next = r.Start + int64(r.Wait())
		}
		if start := time.Unix(0, r.Start); !start.Before(w.From) && start.Before(w.To) {
			longest = max(longest, time.Duration(next-r.Start))
		}
	}
	return longest
}

func seconds(d time.Duration) float64 { return load.Ratio(d.Seconds(), 1) }
