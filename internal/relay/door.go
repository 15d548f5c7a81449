package relay

import (
	"crypto/sha256"
	"crypto/subtle"
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"github.com/strandline/strandline/internal/ids"
)

const (
	// arrivalsPerCore leaves most of a core for the devices that are already connected.
	arrivalsPerCore = 500
	// arrivalBytes is how much of a cap is set aside for each arrival: three times what its handshake and first calls take,
	// in either direction, since those still outside are knocking on the same link.
	arrivalBytes = 18 << 10
	// While goroutines wait longQueue to run, the relay isn't keeping up, and takes strainedCost times fewer.
	longQueue, strainedCost, leastStrained = 10 * time.Millisecond, 16, 200
	minArrivals                            = 10
	// doorBurst is how many arrivals may come at once, in time's worth.
	doorBurst = 50 * time.Millisecond
	// doorWait is how long a handshake may be held. After 200 ms its caller would send it again.
	doorWait = 100 * time.Millisecond
	// Callers that don't knock, such as other libp2p clients, have a door of their own that is this much narrower.
	strangersShare = 0.25
	// This much of the pace may go to callers that can't wait, ahead of the rest.
	pressingShare = 1.0 / 16
)

// knock is the TLS server name by which a caller shows that it has the pass, before any work is spent on it.
func (p Pass) knock(pressing bool) string {
	sum := sha256.Sum256(append([]byte("strandline knock"), p[:]...))
	if pressing {
		return ids.Encoding.EncodeToString(sum[len(p) : 2*len(p)])
	}
	return ids.Encoding.EncodeToString(sum[:len(p)])
}

// door paces handshakes, which no shaper sees, so that a crowd gets in quickly without harming those inside.
// The rest are turned down for the price of one small packet, and come again.
type door struct {
	knock, pressingKnock []byte
	members, strangers   *rate.Limiter
	strained, pressing   *rate.Limiter
}

func newDoor(pass Pass, bandwidth int64) *door {
	perSecond := float64(arrivalsPerCore * runtime.NumCPU())
	if bandwidth > 0 {
		perSecond = min(perSecond, max(float64(bandwidth)/arrivalBytes, minArrivals))
	}
	burst := max(int(perSecond*doorBurst.Seconds()), connectionsPerDevice)
	return &door{
		knock:         []byte(pass.knock(false)),
		pressingKnock: []byte(pass.knock(true)),
		pressing:      rate.NewLimiter(rate.Limit(perSecond*pressingShare), burst),
		members:       rate.NewLimiter(rate.Limit(perSecond), burst),
		strained:      rate.NewLimiter(rate.Limit(max(arrivalsPerCore*runtime.NumCPU()/strainedCost, leastStrained)), leastStrained/4),
		strangers:     rate.NewLimiter(rate.Limit(perSecond*strangersShare), burst),
	}
}

// runQueue measures how long a goroutine now waits to run.
func runQueue() time.Duration {
	began := time.Now()
	runtime.Gosched()
	return time.Since(began)
}

func (d *door) knows(name string) bool {
	return subtle.ConstantTimeCompare([]byte(name), d.knock)|subtle.ConstantTimeCompare([]byte(name), d.pressingKnock) == 1
}

func (d *door) admit(name string) bool {
	pressing := subtle.ConstantTimeCompare([]byte(name), d.pressingKnock) == 1
	if pressing && d.pressing.Allow() {
		d.members.Reserve()
		return true
	}
	pace := d.strangers
	if d.knows(name) {
		pace = d.members
	}
	if runQueue() > longQueue && !d.strained.Allow() {
		return false
	}
	// Wait would also turn down a caller whose goroutine was merely late.
	now := time.Now()
	turn := pace.ReserveN(now, 1)
	if turn.DelayFrom(now) > doorWait {
		turn.CancelAt(now)
		return false
	}
	time.Sleep(turn.DelayFrom(now))
	return true
}
