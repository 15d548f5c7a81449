// Package pool decides which of a pool's hosts should store each of its guests. It is pure, and sends nothing.
//
// A pool is itself a strand, whose admins are its keepers. Its roster holds a [Table] of its hosts, which report to it
// by commits. So all hosts act on one judgement of who has failed, and a pool with no majority judges nobody.
package pool

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

const (
	// Replicas is how many of its hosts a pool gives each guest.
	Replicas = 3
	// MaxHosts bounds a pool, since each host is sent every other's reports.
	MaxHosts = 64
	// TokenSize is the length of [Table.Token].
	TokenSize = ed25519.SeedSize
)

// Table is a pool's hosts and their health. One that a roster holds is never changed.
type Table struct {
	// Token is the secret in the pool's address. Whoever has it may bring guests.
	Token []byte
	// ReplaceAfter is how long a host may be silent or slow before its guests are moved.
	ReplaceAfter time.Duration
	// Reported is the leader's time at the last report.
	Reported time.Time
	// Hosts are in the order in which they joined.
	Hosts []Host
}

// Host is one row of a [Table].
type Host struct {
	Device ids.Device
	// Site names what may fail with the host, such as its building. A host with none shares its fate with no other.
	Site string
	// Consent is from [SignConsent].
	Consent []byte
	Load
	// Draining says that its operator wants it emptied.
	Draining bool
	Health
}

// Load is what a host last reported.
type Load struct {
	// Strands is how many it stores, for the pool or not. Capacity is how many it would, and is its weight.
	Strands, Capacity int
	// Bytes is their size, and Room how much more its quota and disk allow.
	Bytes, Room int64
	// Lag is about what the host adds to a commit: a sync of its disk, and a round trip.
	Lag time.Duration
	// Level is its program's, or 0 if that is too old to say.
	Level level.Level
	// HasUnopened says that it can't open some strand.
	HasUnopened bool
}

// Host returns a device's row, or nil. t may be nil.
func (t *Table) Host(d ids.Device) *Host {
	for i := 0; t != nil && i < len(t.Hosts); i++ {
		if t.Hosts[i].Device == d {
			return &t.Hosts[i]
		}
	}
	return nil
}

// Clone returns a table that may be changed.
func (t *Table) Clone() *Table {
	clone := *t
	clone.Hosts = slices.Clone(t.Hosts)
	return &clone
}

func (t *Table) count(match func(*Host) bool) int { return len(t.where(match)) }

func (t *Table) where(match func(*Host) bool) (hosts []*Host) {
	for i := range t.Hosts {
		if match(&t.Hosts[i]) {
			hosts = append(hosts, &t.Hosts[i])
		}
	}
	return hosts
}

// SignConsent returns a host's own proof that its operator joined a pool. A guest's leader can write any table into
// that guest, and must not thereby put the host to work for it.
func SignConsent(key ed25519.PrivateKey, pool ids.Strand) []byte {
	return ed25519.Sign(key, consentMessage(pool))
}

// Consents verifies the result of [SignConsent]. h may be nil.
func (h *Host) Consents(pool ids.Strand) bool {
	return h != nil && h.Device.Verify(consentMessage(pool), h.Consent)
}

func consentMessage(pool ids.Strand) []byte {
	return append([]byte("strandline pool host\x00"), pool[:]...)
}

// Encode returns the table as it is stored and sent, or nil for nil.
func (t *Table) Encode() *rosterpb.Pool {
	if t == nil {
		return nil
	}
	m := &rosterpb.Pool{Token: t.Token, ReplaceAfterMs: t.ReplaceAfter.Milliseconds(), ReportedMs: t.Reported.UnixMilli()}
	for _, h := range t.Hosts {
		m.Hosts = append(m.Hosts, &rosterpb.PoolHost{
			Device: h.Device[:], Site: h.Site, Consent: h.Consent, Load: h.Encode(), Draining: h.Draining, Failed: h.Failed, Failures: int32(h.Failures),
			SilenceMs: h.Silence.Milliseconds(), TroubleMs: h.Trouble.Milliseconds(), ProbationMs: h.Probation.Milliseconds(),
		})
	}
	return m
}

// Decode reverses [Table.Encode].
func Decode(m *rosterpb.Pool) *Table {
	if m == nil {
		return nil
	}
	t := &Table{Token: m.GetToken(), ReplaceAfter: duration(m.GetReplaceAfterMs()), Reported: time.UnixMilli(m.GetReportedMs()).UTC()}
	for _, h := range m.GetHosts()[:min(len(m.GetHosts()), MaxHosts)] {
		if d, ok := ids.DeviceFrom(h.GetDevice()); ok {
			t.Hosts = append(t.Hosts, Host{d, h.GetSite(), h.GetConsent(), DecodeLoad(h.GetLoad()), h.GetDraining(), Health{
				Failed: h.GetFailed(), Failures: int(h.GetFailures()),
				Silence: duration(h.GetSilenceMs()), Trouble: duration(h.GetTroubleMs()), Probation: duration(h.GetProbationMs()),
			}})
		}
	}
	return t
}

// Encode returns the load as it is reported.
func (l Load) Encode() *rosterpb.PoolLoad {
	const most = 1 << 30
	return &rosterpb.PoolLoad{
		Strands: int32(l.Strands), Capacity: int32(min(l.Capacity, most)), Bytes: l.Bytes, Room: l.Room, LagMs: l.Lag.Milliseconds(),
		Level: uint32(l.Level), HasUnopened: l.HasUnopened,
	}
}

// DecodeLoad reverses [Load.Encode], and brings each figure into range.
func DecodeLoad(m *rosterpb.PoolLoad) Load {
	return Load{
		int(max(m.GetStrands(), 0)), int(max(m.GetCapacity(), 1)), max(m.GetBytes(), 0), max(m.GetRoom(), 0), duration(m.GetLagMs()),
		level.Level(m.GetLevel()), m.GetHasUnopened(),
	}
}

func duration(ms int64) time.Duration {
	const longest = 20 * 365 * 24 * time.Hour // a few of which can be added up
	return time.Duration(min(max(ms, 0), longest.Milliseconds())) * time.Millisecond
}
