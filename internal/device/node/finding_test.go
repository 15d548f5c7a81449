package node_test

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// findingTime is how long a member may take to commit, once it shares a running relay with a majority. A relay that has
// been in trouble is first left to rest, for up to a quarter more than its trouble lasted or than [timing.MaxRelayRest].
func findingTime(trouble time.Duration) time.Duration {
	return time.Minute + min(trouble, timing.MaxRelayRest)*5/4
}

// STRANDLINE_SEEDS runs more histories.
func TestAMemberThatSharesARelayWithAMajorityCommits(t *testing.T) {
	seeds, err := strconv.Atoi(os.Getenv("STRANDLINE_SEEDS"))
	if err != nil {
		seeds = 16
	}
	// In the first of these, a voter changes copies of a relay while it files its records.
	all := []int{594}
	for seed := 0; seed < seeds && sweepStride == 1; seed++ { // one history is slow enough under the race detector
		all = append(all, seed)
	}
	for _, seed := range all {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWorld(t, 6, func(w *world) {
				h := beginUpheaval(w, uint64(seed))
				for range 30 {
					h.step()
				}
				h.check()
			})
		})
	}
}

// upheaval is a history in which relays and voters come, go, move and restart, and phones sleep through any part of it.
type upheaval struct {
	*world
	*rand.Rand
	// storage and phones are the devices that have been invited as such. Each of the former is an admin.
	storage, phones []*device
	// emptied has only its key, and its tickets at the first relay.
	emptied *device
	// troubled is when a relay was first stopped or blocked, by the key that its copies share.
	troubled map[string]time.Time
	// rebooted are the devices that have lost power.
	rebooted []*device
}

func beginUpheaval(w *world, seed uint64) *upheaval {
	h := &upheaval{world: w, Rand: rand.New(rand.NewPCG(seed, 0)), troubled: map[string]time.Time{}}
	founder := w.found(w.newNode(w.relays[:1+h.IntN(len(w.relays))]...))
	h.storage = []*device{founder}
	h.phones = []*device{w.admit(founder, w.newNode(), "write"), w.admit(founder, w.newNode(), "write"), w.newNode()}
	s, err := h.phones[2].node.JoinWithoutCopy(w.Context(), w.link(founder, "write"), "")
	w.must(err)
	w.must(s.WaitReady(w.Context()))
	h.phones[0].stop()
	h.emptied = w.admit(founder, w.newNode(w.relays[0]), "write")
	time.Sleep(time.Minute) // for its tickets
	h.emptied.empty()
	return h
}

func pick[T any](h *upheaval, from []T) T { return from[h.IntN(len(from))] }

func keyOf(address string) string { return strings.Split(address, "/")[1] }

func (h *upheaval) trouble(r *worldRelay) {
	if h.troubled[keyOf(r.address)].IsZero() {
		h.troubled[keyOf(r.address)] = time.Now()
	}
}

func (h *upheaval) step() {
	r, voter, phone := pick(h, h.relays), pick(h, h.storage), pick(h, h.phones)
	switch kind := h.IntN(13); kind {
	case 0, 1:
		h.Log("relay", r.host, "stops or starts")
		if h.trouble(r); r.server == nil {
			r.start()
		} else if r.kill(); kind == 0 {
			r.start()
		}
	case 2:
		h.Log("relay", r.host, "is copied, and the copy listed")
		if err := h.change(roster.AddRelay(r.copy().address)); err == nil && h.IntN(2) == 0 {
			h.trouble(r)
			r.kill()
		}
	case 3:
		h.Log("relay", r.host, "is listed:", h.change(roster.AddRelay(r.address)))
	case 4:
		h.Log("relay", r.host, "is taken off the list:", h.change(roster.RemoveRelay(r.address)))
	case 5, 6:
		h.Log("a device is invited:", h.invite(kind == 5 || h.IntN(2) == 0))
	case 7:
		h.Log(voter.name, "stops voting:", h.change(roster.Unseat(voter.id.String())))
	case 8, 9:
		d := map[int]*device{8: voter, 9: phone}[kind]
		h.Log(d.name, "stops or starts")
		if d.node == nil {
			d.start()
			break
		}
		h.rebooted = append(h.rebooted, d)
		if h.powerOff(d); h.IntN(2) == 0 {
			d.start()
		}
	case 10:
		d := pick(h, h.devices)
		h.Log(d.name, "is cut off from relay", r.host)
		h.trouble(r)
		h.block(h.hosts[d], r.host, true)
	case 11:
		if heir := pick(h, h.relays); keyOf(heir.address) != keyOf(r.address) {
			h.Log("relay", r.host, "retires for", heir.host)
			h.trouble(r)
			r.kill()
			r.successor = heir.address
			r.start()
		}
	default:
		time.Sleep(time.Duration(h.IntN(5)) * time.Minute)
	}
	time.Sleep(time.Duration(h.IntN(10_000)) * time.Millisecond)
}

// admin returns a running storage device that has a copy, or nil.
func (h *upheaval) admin() *strand.Strand {
	for _, d := range slices.Backward(h.storage) {
		if d.node != nil && d.strand().Status().Ready {
			return d.strand()
		}
	}
	return nil
}

// change may well fail, since a history needn't leave a majority.
func (h *upheaval) change(op []byte) error {
	admin := h.admin()
	if admin == nil {
		return strand.ErrClosed
	}
	ctx, cancel := context.WithTimeout(h.Context(), 10*time.Second)
	defer cancel()
	_, err := admin.Submit(ctx, strand.Request{Op: op})
	return err
}

// invite adds a storage device, or a phone that sleeps as soon as it has joined.
func (h *upheaval) invite(storage bool) error {
	offer := roster.Offer{Kind: roster.NewMember, Caps: caps.MustParse(map[bool]string{true: "admin,storage", false: "write"}[storage]), Lifetime: time.Hour}
	l := invite.Link{Name: "s"}
	offer.Key, l.Key, _ = ed25519.GenerateKey(nil)
	if err := h.change(roster.Invite(offer)); err != nil {
		return err
	}
	admin, d := h.admin(), h.newNode()
	l.Strand, l.View, l.Relays = admin.ID(), admin.View(), admin.Membership().GetRelays()
	_, err := d.node.Join(h.Context(), l, d.name)
	switch {
	case len(d.node.Strands()) == 0:
	case storage:
		h.storage = append(h.storage, d)
	case err == nil:
		h.phones = append(h.phones, d)
		d.stop()
	}
	return err
}

// check leaves a bare majority running, and gives it and the phones one listed relay. All other faults stay.
func (h *upheaval) check() {
	voters, shared := h.settle()
	h.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	majority := voters[:len(voters)/2+1]
	for _, d := range h.storage {
		if !slices.Contains(majority, d) {
			h.kill(d)
		}
	}
	for _, r := range h.relays {
		if r != shared && h.IntN(5) == 0 {
			r.kill()
		}
	}
	var trouble time.Duration
	if since := h.troubled[keyOf(shared.address)]; !since.IsZero() {
		trouble = time.Since(since)
	}
	h.Log("the phones share", shared.host, "with", len(majority), "of", len(voters), "voters")
	for _, d := range h.phones {
		if h.IntN(2) == 0 {
			h.Log(d.name, "can use no other relay")
			for _, r := range h.relays {
				h.block(h.hosts[d], r.host, true)
			}
		}
		h.share(d, shared)
	}
	began := time.Now()
	for _, d := range h.phones {
		d.commitsWithin(findingTime(trouble) - time.Since(began))
	}
	h.Log("they took", time.Since(began), "of", findingTime(trouble))

	h.relays[0].revive()
	h.block(h.hosts[h.emptied], h.relays[0].host, false)
	h.block(h.hosts[h.emptied], shared.host, false)
	h.restartWith(h.emptied, h.relays[0], shared)
	h.emptied.commitsWithin(findingTime(trouble))
}

// settle lets the storage devices finish any change of voters or relays, with no phone listening.
// It returns the voters, and a listed relay that they can all use.
func (h *upheaval) settle() (voters []*device, shared *worldRelay) {
	for _, d := range h.phones {
		h.block(h.hosts[d], h.hosts[d], true)
		defer h.block(h.hosts[d], h.hosts[d], false)
	}
	for _, d := range h.storage {
		if d.node == nil {
			d.start()
		}
	}
	for shared == nil || !slices.Contains(h.newest().GetRelays(), shared.address) {
		address := pick(h, h.newest().GetRelays())
		shared = h.relays[slices.Index(addressesOf(h.relays...), address)]
		shared.revive()
		for _, d := range h.storage {
			h.share(d, shared)
		}
		h.Log("the storage devices share", shared.host)
		for _, d := range h.storage {
			if h.lacksAWitness(d) {
				_, err := d.strand().Vouch(h.Context()) // after a reboot, it would wait for that relay
				h.must(err)
			}
			if d.strand().Admission().Joined() {
				d.commitsWithin(findingTime(time.Hour))
			}
		}
		time.Sleep(time.Minute)
	}
	for _, d := range h.storage {
		if council.Has(h.newest().GetCouncil(), d.id) {
			voters = append(voters, d)
		}
	}
	return voters, shared
}

// revive has a relay running, and not retired.
func (r *worldRelay) revive() {
	if r.server == nil || r.successor != "" {
		r.kill()
		r.successor = ""
		r.start()
	}
}

// lacksAWitness reports whether a device is an only voter that has rebooted, and refuses for want of a listed relay, which it truly can't reach.
func (h *upheaval) lacksAWitness(d *device) bool {
	m := d.strand().Membership()
	if !slices.Equal(council.Devices(m.GetCouncil()), []ids.Device{d.id}) || !slices.Contains(h.rebooted, d) {
		return false
	}
	h.mu.Lock()
	unreachable := slices.ContainsFunc(h.relays, func(r *worldRelay) bool {
		return slices.Contains(m.GetRelays(), r.address) && (r.server == nil || h.blocked[[2]netip.Addr{h.hosts[d], r.host}])
	})
	h.mu.Unlock()
	return unreachable && d.tryRead() != nil
}

// newest returns the membership of the storage device that has applied the most.
func (h *upheaval) newest() *wire.Membership {
	return slices.MaxFunc(h.storage, func(a, b *device) int {
		return cmp.Compare(a.strand().Status().Position, b.strand().Status().Position)
	}).strand().Membership()
}

// share lets a device reach a relay, and starts it with that address if it has never heard of it.
func (h *upheaval) share(d *device, r *worldRelay) {
	h.block(h.hosts[d], r.host, false)
	if d.node == nil {
		d.start()
	}
	if !slices.Contains(d.strand().Membership().GetRelays(), r.address) {
		h.restartWith(d, r)
	}
}
