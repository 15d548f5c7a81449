package strandline

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/lists"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/device/placement"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/pool"
)

// HostWait says that a host has started again, and can't vote until it has proof that its disk is not an old one.
type HostWait struct {
	// Strands counts those of the pool in which it waits, the pool's own among them.
	Strands int `json:"strands"`
	// Devices are the storage devices whose answers it needs. Those of Relays, which hold its seal, would do instead.
	Devices []string `json:"devices"`
	Relays  []string `json:"relays,omitempty"`
}

func waitOf(w *wire.Waits) *HostWait {
	if w.GetStrands() == 0 {
		return nil
	}
	return &HostWait{Strands: int(w.GetStrands()), Relays: w.GetRelays(), Devices: lists.Map(w.GetAwaited(), func(id []byte) string {
		d, _ := ids.DeviceFrom(id) // it is only shown
		return d.String()
	})}
}

// PoolVouching is what [Pool.Vouch] did.
type PoolVouching struct {
	Hosts []HostVouching `json:"hosts"`
}

// HostVouching is what became of a keeper's word at one host.
type HostVouching struct {
	Device string `json:"device"`
	// Answered is false for a host that could not be reached.
	Answered bool `json:"answered"`
	// Vouched counts the strands in which it now votes on that word.
	Vouched int `json:"vouched"`
	// Refused says why it didn't take the word in some strand, or in any.
	Refused string `json:"refused,omitempty"`
}

// Vouch says that no waiting host's disk has been restored, rolled back or cloned. Each then votes again in the pool's
// strands, without the storage devices that are away. Only a keeper can, and the pool needs no majority.
// If what it says is untrue, acknowledged commits can be lost.
//
// The word is for each host's present run. A host refuses it if anything shows that its disk is old, moved or changed,
// or if no relay has its mark.
func (p *Pool) Vouch(ctx context.Context) (PoolVouching, error) {
	r, err := p.own.strand().Roster()
	if err != nil {
		return PoolVouching{}, err
	}
	if _, may, err := r.Authority(p.own.strand().Node.Device()); err != nil || !may.Has(caps.Admin) {
		return PoolVouching{}, failure.New(ErrForbidden, "only a keeper of the pool can vouch for its hosts. For this device alone, run `strandline vouch`")
	}
	table, err := placement.Last(p.own.strand().Strand)
	if err != nil {
		return PoolVouching{}, err
	}
	return PoolVouching{eachHost(table.Hosts, func(h pool.Host) HostVouching { return p.vouchFor(ctx, h.Device) })}, nil
}

func (p *Pool) vouchFor(ctx context.Context, host ids.Device) HostVouching {
	waits, err := p.ask(ctx, host, 0, 2*timing.Patience)
	result := HostVouching{Device: host.String(), Answered: !errors.Is(err, errSilentHost)}
	if err == nil { // a host that has only just started may have waits that it has yet to count
		waits, err = p.ask(ctx, host, waits.GetRun(), timing.Call)
	}
	if result.Vouched, result.Refused = int(waits.GetVouched()), waits.GetRefusal(); err != nil && result.Answered {
		result.Refused = err.Error()
	}
	return result
}

var errSilentHost = errors.New("the host has not finished in time; try again")

func (p *Pool) ask(ctx context.Context, host ids.Device, run uint64, within time.Duration) (*wire.Waits, error) {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	own := p.own.strand()
	waits, err := own.Node.AskHost(ctx, own.Strand, host, run)
	if err != nil && ctx.Err() != nil {
		return nil, errSilentHost
	}
	return waits, err
}

// eachHost visits them all at once.
func eachHost[T any](hosts []pool.Host, visit func(pool.Host) T) []T {
	results := make([]T, len(hosts))
	var visits sync.WaitGroup
	for i, h := range hosts {
		visits.Go(func() { results[i] = visit(h) })
	}
	visits.Wait()
	return results
}
