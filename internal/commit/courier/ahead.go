package courier

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// A queued write is promised no refusal, so it need not wait for proof of a quorum. It goes *ahead*, beside the probes,
// to whoever led last. That voter may have been removed since, so its word counts only once the round has confirmed it.
// The copy travels in the Early lane, where a relay can replay it. So it expires, and no refusal settles it.

const (
	// HintLife is for how long after a majority has vouched for a leader it is sent writes ahead. One that has been removed can read those.
	HintLife = time.Hour
	// mostAhead leaves room in a first letter for the envelope.
	mostAhead = 800
	// mostHeld is more answers than an honest voter gives to one write.
	mostHeld = 4
)

// ahead is a delivery that has been sent ahead. It stays parked until a round is confirmed.
type ahead struct {
	*delivery
	to route
	at time.Time
	// held is what that voter has said of it meanwhile.
	held []*wire.Verdicts
}

// noteHint follows each round that is confirmed. An earlier level's leader would drop a write in the Early lane unanswered.
// With fewer than three voters the leader is likely to be a member's own device, which must see no write after its removal.
func (m *machine) noteHint() {
	if m.hint = nil; m.levelOf != nil && len(m.council.GetDevices()) >= 3 && m.levelOf(m.route.leader) >= level.Ledger {
		m.hint = &wire.LeaderHint{Leader: slices.Clone(m.route.leader[:]), Term: m.route.term, History: council.History(m.council), At: m.wall().Unix()}
		m.hinted = m.hint
	}
}

// sendAhead sends the first parked delivery that may go with no proof. It uses the hint up, so an outage costs one copy.
func (m *machine) sendAhead(now time.Time) {
	if m.hint == nil || m.parked.Len() == 0 {
		return
	}
	hint, wall, d := m.hint, m.wall(), deliveryAt(m.parked.Front())
	leader, _ := ids.DeviceFrom(hint.GetLeader())
	age := wall.Sub(time.Unix(hint.GetAt(), 0))
	switch {
	case !d.submit.GetOrdered() || d.submit.GetBacklog() || d.sends > 0 || m.proven(now, d.began) || proto.Size(d.submit) > mostAhead:
	case age < 0 || age >= HintLife || hint.GetHistory() != council.History(m.council) || !council.Has(m.council, leader) || !m.maySendAhead():
	default:
		out, _ := m.pack(d)
		out.Expires = wall.Add(wire.AheadLife).Unix()
		for i := range d.parcels {
			d.parcels[i].replayable = true
		}
		m.hint, m.ahead = nil, &ahead{delivery: d, to: route{leader, hint.GetTerm()}, at: now}
		m.messages = append(m.messages, Message{
			To: leader, Lane: link.Early, Deadline: now.Add(ProbeLife), Envelope: &wire.Envelope{Body: &wire.Envelope_Submit{Submit: out}},
		})
	}
}

// holdsBack reports whether answers are about queued writes that no confirmed leader has been sent. It keeps those that may yet count.
// The rest could come only from a voter that has learned the writes' ids without a majority's word.
func (m *machine) holdsBack(from ids.Device, list *wire.Verdicts) bool {
	i := slices.IndexFunc(list.GetVerdicts(), func(v *wire.Verdict) bool {
		p := m.parcels[parcelID{v.GetIncarnation(), v.GetSequence()}]
		return p != nil && p.isUnsent() && p.delivery.submit.GetOrdered()
	})
	if a := m.ahead; i >= 0 && a != nil && from == a.to.leader && len(a.held) < mostHeld {
		a.held = append(a.held, list)
	}
	return i >= 0
}

// arrivedAhead is asked as a delivery is about to leave, and reports whether the confirmed leader has been sent it already,
// and has not turned it down. If so, what that has said counts from now on.
func (m *machine) arrivedAhead(now time.Time, d *delivery) bool {
	a := m.ahead
	if a == nil || a.delivery != d {
		return false
	}
	turnedDown := func(list *wire.Verdicts) bool {
		return slices.ContainsFunc(list.GetVerdicts(), func(v *wire.Verdict) bool { return v.GetRefused() || v.GetMissing() })
	}
	if m.ahead = nil; a.to != m.route || slices.ContainsFunc(a.held, turnedDown) {
		return false
	}
	m.depart(now, d, link.Urgent)
	d.sentAt = a.at
	for _, list := range a.held {
		m.verdicts(now, a.to.leader, list)
	}
	return true
}
