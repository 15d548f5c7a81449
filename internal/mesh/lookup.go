package mesh

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/relay"
	"github.com/strandline/strandline/internal/rendezvous"
)

// firstAsked is how many relays are asked at once.
const firstAsked = 2

// wideLookups is how rarely a lookup that has found records asks one relay more, in case those were out of date.
const wideLookups = 8

// connectedPatience is how long relays that are in use have to answer, before a connection is made to ask another.
const connectedPatience = time.Second

// lookupAllowances is how many allowances pass between an overloaded device's lookups of one secret.
const lookupAllowances = 4

var errLookLater = errors.New("the relays are slow or one has just failed; look again shortly")

type lookupAnswer struct {
	filings []rendezvous.Filing
	err     error
}

// Lookup implements [link.Network]. It fails only if no relay answered, or none should be asked now.
//
// Every relay should hold every record, and devices look when storage is slow to answer, which is the worst time for
// each to make a dozen connections. So it asks connected relays first, and others in turn only until one has
// had something.
func (m *Mesh) Lookup(ctx context.Context, secret [32]byte, relays []string, found func(ids.Device, []byte)) error {
	up := m.awake.Load()
	if up == nil {
		return errSuspended
	}
	if !up.mayLookUp(secret) {
		return errLookLater
	}
	unasked, connected := up.connectedFirst(m.directory.parse(relays))
	if len(unasked) == 0 {
		return errors.New("there is no relay to ask")
	}
	search, answers := rendezvous.NewSearch(secret), make(chan lookupAnswer, len(unasked))
	pending, answered, satisfied := 0, false, false
	ask := func(n int) {
		for ; n > 0 && len(unasked) > 0 && !satisfied && ctx.Err() == nil; n-- {
			st, tags := unasked[0], search.Tags(unasked[0].address.Key, time.Now())
			unasked, pending = unasked[1:], pending+1
			go func() { answers <- st.find(ctx, tags) }()
		}
	}
	patience := hedge
	if connected > 0 {
		patience = connectedPatience
	}
	if connected = min(connected, firstAsked); connected == 0 || (rand.N(wideLookups) == 0 && up.allowance() < hedge) {
		connected++
	}
	var failures []error
	for ask(connected); pending > 0; {
		select {
		case a := <-answers:
			pending, answered, failures = pending-1, answered || a.err == nil, append(failures, a.err)
			for _, r := range search.Sift(a.filings) {
				satisfied = true
				found(r.Publisher, r.Content)
			}
			if pending == 0 {
				ask(1)
			}
		case <-up.overdue(patience):
			ask(1)
		}
	}
	if answered {
		return nil
	}
	return errors.Join(append(failures, ctx.Err())...)
}

// mayLookUp is false while the network itself explains why storage is slow: a relay has just gone silent, or there is
// overload, which a lookup from every waiting device every two seconds would deepen.
func (up *uplink) mayLookUp(secret [32]byte) bool {
	up.mu.Lock()
	defer up.mu.Unlock()
	for _, st := range up.stations {
		if st.silent && time.Since(st.silentAt) < connectedPatience {
			return false
		}
	}
	allowance := up.allowance()
	if allowance <= connectedPatience {
		clear(up.lookedUp)
	} else if time.Since(up.lookedUp[secret]) < lookupAllowances*allowance {
		return false
	}
	up.lookedUp[secret] = time.Now()
	return true
}

// connectedFirst returns the relays' stations: those with a sound connection or soon to have one, and then the rest in random order.
func (up *uplink) connectedFirst(relays []relay.Address) (stations []*station, connected int) {
	up.mu.Lock()
	defer up.mu.Unlock()
	for _, i := range rand.Perm(len(relays)) {
		if st := up.station(relays[i]); (st.client != nil || st.dialing != nil) && !st.isTroubled() {
			stations, connected = slices.Insert(stations, 0, st), connected+1
		} else {
			stations = append(stations, st)
		}
	}
	return stations, connected
}

func (st *station) find(ctx context.Context, tags []rendezvous.Tag) (a lookupAnswer) {
	client, err := st.acquire(ctx)
	if err == nil {
		defer st.release()
		defer time.AfterFunc(stallProbe.silent, st.check).Stop()
		a.filings, err = client.Find(ctx, tags)
	}
	if err != nil {
		a.err = fmt.Errorf("relay %s: %w", st.address.HostPort, err)
	}
	return a
}
