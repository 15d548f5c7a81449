package vitals

import (
	"cmp"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/network/link"
)

// A link that loses one packet in a hundred already doubles the slowest payments' wait, and pings would take minutes to
// show that. So the transport's counts of all packets are compared too, over the same rounds.
const (
	// harmfulLoss is the share at which about one payment in a hundred needs a resend.
	harmfulLoss = 0.003
	// A rival is sounder if it has lost no more than a part of what it would have at the leader's rate, and that is at least
	// leastExpected packets. At the same rate, chance does that 3 times in 1,000.
	soundPart, leastExpected = 0.2, 8
	// Losses must have gone on for lastingLoss. A relay is counted each second, so a rival's may be that much later to show.
	lastingLoss = 1500 * time.Millisecond
	// That leaves out one loss in strayPart at each end. A packet that is only overtaken counts as lost for a while, and one
	// of those, seconds before or after, would make a moment's burst look lasting.
	strayPart = 8
)

// losses sums what some counts have gained.
type losses struct {
	packets, lost int
	last          time.Time // of the rounds that showed any
	// peaks are the rounds in which lost was higher than ever, oldest first.
	peaks []peak
	// sound counts the packets since the last loss, and lately the losses since they last seemed to have ended.
	sound, lately int
}

type peak struct {
	at   time.Time
	lost int
}

// add takes a count's next reading, and keeps it in place of the last.
func (l *losses) add(at time.Time, last *link.Count, next link.Count) {
	packets, lost := int(int32(next.Packets-last.Packets)), int(int32(next.Lost-last.Lost))
	continues := last.Packets != 0 && packets > 0 // a count begins again with each route
	*last = next
	if !continues {
		return
	}
	l.packets, l.lost = l.packets+packets, l.lost+lost
	l.sound, l.lately = l.sound+packets, l.lately+lost
	if lost > 0 {
		l.last, l.sound = at, 0
	}
	if l.lost > l.most() {
		l.peaks = append(l.peaks, peak{at, l.lost})
	}
	if at.Sub(l.last) > lastingLoss && l.share()*float64(l.sound) >= leastExpected {
		l.lately = 0
	}
}

func (l *losses) most() int {
	if len(l.peaks) == 0 {
		return 0
	}
	return l.peaks[len(l.peaks)-1].lost
}

// span is how long the losses went on, but for strays. There must have been some.
func (l *losses) span() time.Duration {
	timeOf := func(nth int) time.Time {
		i, _ := slices.BinarySearchFunc(l.peaks, nth, func(p peak, n int) int { return cmp.Compare(p.lost, n) })
		return l.peaks[i].at
	}
	strays := min((l.most()+strayPart-1)/strayPart, l.most()/2)
	return timeOf(l.most() - strays).Sub(timeOf(strays + 1))
}

func (l *losses) share() float64 { return float64(l.lost) / float64(max(l.packets, 1)) }

// lossesOf sums a voter's, between it and its relays, and between it and this node. This node's own are those to all but the leader.
func lossesOf(rounds []*round, voter, leader int) (sum losses) {
	var relays link.Count
	routes := make([]link.Count, len(rounds[0].pings))
	for _, r := range rounds {
		figures, own := r.figures(voter), r.pings[voter] == nil
		if figures != nil {
			sum.add(r.at, &relays, link.Count{Packets: figures.GetRelayPackets(), Lost: figures.GetRelayLost()})
		}
		for i, p := range r.pings {
			// A full relay drops most from whoever leads, so its drops are held only against a rival.
			if p == nil || voter == leader && p.route.Indirect {
				continue
			}
			if i == voter || (own && voter != leader && i != leader) {
				sum.add(r.at, &routes[i], p.route)
			}
		}
	}
	return sum
}

// losesMore reports whether the leader has lost a harmful share of its packets in some rounds, and a rival clearly fewer.
func losesMore(rounds []*round, leader, rival int) bool {
	leaders := lossesOf(rounds, leader, leader)
	if leaders.lately < leastExpected || leaders.share() < harmfulLoss || leaders.span() < lastingLoss {
		return false
	}
	if rounds[len(rounds)-1].at.Sub(leaders.last) > lastingLoss {
		return false // they have ended, as when routes have left a lossy relay
	}
	rivals := lossesOf(rounds, rival, leader)
	expected := leaders.share() * float64(rivals.packets)
	return expected >= leastExpected && float64(rivals.lost) <= soundPart*expected
}
