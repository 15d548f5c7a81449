package node_test

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// A removed founder makes a strand with the same id, and brings it to its first hosts, step for step. They are then the very
// voters that a sleeping phone knows.
func TestFormerHostsDoNotSpeakForAFalseStrandWithItsID(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		const salt = 7
		c.devices[0].stop()
		c.devices = nil
		founder, rollBackRelay := c.newDevice(), c.net.SnapshotRecords()
		c.must(founder.node.CreateWith(c.Context(), "s", salt))
		founder.mustExec("CREATE TABLE t(n, pad)", "INSERT INTO t VALUES(0, NULL)")
		hosts := []*device{c.newHost(node.HostQuota{}), c.newHost(node.HostQuota{})}
		enlist := func(host *device) error {
			defer time.Sleep(time.Minute)
			return founder.node.Enlist(c.Context(), host.node.HostAddress(), founder.hostLink(), 0)
		}
		c.must(errors.Join(enlist(hosts[0]), enlist(hosts[1])))
		c.awaitVoters(3, c.devices...)
		phone := c.join("write")
		phone.mustExec(increment)
		time.Sleep(time.Minute)
		phone.stop()
		heirs := []*device{c.join("admin,storage"), c.join("write,storage"), c.join("write,storage")}
		for _, d := range append(hosts, founder) {
			time.Sleep(time.Minute)
			heirs[0].remove(d)
		}
		c.eventually("the hosts give it up", func() bool { return len(hosts[0].node.Strands())+len(hosts[1].node.Strands()) == 0 })

		c.isolate(heirs...)
		founder.empty()
		rollBackRelay()
		founder.start()
		c.must(founder.node.CreateWith(c.Context(), "s", salt))
		for _, host := range hosts {
			if err := enlist(host); !errors.Is(err, failure.Forbidden) {
				c.Error("a former host's answer is", err)
			}
		}
		c.must(founder.strand().Delete(c.Context()))
		time.Sleep(time.Minute)
		phone.start()
		if _, err := phone.count(strand.Fresh); !errors.Is(err, failure.NoQuorum) {
			c.Error("while the true voters are away, the phone gets", err)
		}
		if time.Sleep(time.Minute); phone.strand().Deleted() {
			c.Error("the phone believes that its strand has been deleted")
		}
	})
}

// endorsements has the hosts of a strand that this device leads sign a council as the next.
func (d *device) endorsements(next *wire.Council, hosts ...*device) (signatures []*wire.Signature) {
	var mu sync.Mutex
	var usual *wire.Envelope
	d.loseEnvelopes(func(from, _ ids.Device, e *wire.Envelope) bool {
		mu.Lock()
		defer mu.Unlock()
		if from == d.id && e.GetPeer().GetStamp() != nil {
			usual = e
		}
		signatures = append(signatures, e.GetPeer().GetEndorse().GetSignatures()...)
		return false
	})
	d.mustExec("CREATE TABLE pad(n)")
	mu.Lock()
	usual.Body = &wire.Envelope_Peer{Peer: &wire.Peer{Stamp: usual.GetPeer().GetStamp(), Claims: usual.GetPeer().GetClaims(), Endorse: next}}
	request := wire.Marshal(usual)
	mu.Unlock()
	for _, host := range hosts {
		host.node.Receive(d.id, link.Urgent, request)
	}
	time.Sleep(time.Second)
	d.net.SetFate(healthy)
	mu.Lock()
	defer mu.Unlock()
	return signatures
}

func (d *device) bringTo(hosts ...*device) {
	d.Helper()
	for _, host := range hosts {
		d.must(d.node.Enlist(d.Context(), host.node.HostAddress(), d.hostLink(), 0))
		time.Sleep(time.Minute)
	}
	d.awaitVoters(1+len(hosts), append(hosts, d)...)
}

// claimDeletion shows some devices a handover to this one alone, and its word that it has then applied a deletion.
func (d *device) claimDeletion(id ids.Strand, handover *wire.Council, to ...*device) {
	claim := &wire.Standing{Councils: []*wire.Council{handover}, Deletion: new(wire.Deletion).With(d.node.SignDeletion(id, handover))}
	for _, other := range to {
		other.node.Receive(d.id, link.Urgent, wire.Marshal(&wire.Envelope{Strand: id[:], Body: &wire.Envelope_Standing{Standing: claim}}))
	}
	time.Sleep(time.Minute)
}

// This test is expected to fail: it passes only for as long as the fault is there.
// A stranger knows a strand's id, and has the addresses of two hosts that it will move to. Any voter tells it the present history.
func TestAStrangerCannotEndARecoveredStrandByWhatItsHostsSignedBeforeItCame(t *testing.T) {
	run(t, 2, 0, func(c *cluster) {
		founder := c.devices[0]
		c.devices[1].stop()
		founder.mustRecover(c.devices[1])
		phone, stranger := c.join("write"), c.newDevice()
		history := council.SinceRecovery(founder.strand().Councils())[0]
		id, hosts := founder.strand().ID(), []*device{c.newHost(node.HostQuota{}), c.newHost(node.HostQuota{})}
		holdNothing := func() bool { return !slices.ContainsFunc(hosts, (*device).holdsStrand) }
		c.must(stranger.node.CreateFalsely(c.Context(), "s", id, council.Renumbered(history, 0, stranger.id)))
		stranger.bringTo(hosts...)
		handover := council.Renumbered(history, 3, stranger.id)
		handover.Signatures = stranger.endorsements(handover, hosts...)

		// A host keeps only the last council of a deleted strand, so a recovery has it forget the one in which it has signed.
		hosts[0].stop()
		hosts[1].stop()
		stranger.mustRecover(hosts...)
		recovered := stranger.hostLink()
		c.must(stranger.strand().Delete(c.Context()))
		for _, host := range hosts {
			host.start()
			_ = stranger.node.Enlist(c.Context(), host.node.HostAddress(), recovered, 0) // it follows, and hears of the deletion
		}
		c.eventually("the hosts give the false strand up", holdNothing)
		c.isolate(stranger)

		founder.bringTo(hosts...)
		phone.mustExec(increment)
		c.converge(1, founder, phone, hosts[0], hosts[1])
		stranger.claimDeletion(id, handover, founder, phone, hosts[0], hosts[1])
		if !holdNothing() || !founder.strand().Deleted() || !phone.strand().Deleted() {
			c.Fatal(faultIsGone)
		}
		if _, err := founder.strand().Recover(c.Context(), idsOf(hosts...)...); !errors.Is(err, failure.Removed) {
			c.Error("a recovery gives", err)
		}
		founder.wantCount(strand.Stale, 1)
		phone.wantCount(strand.Stale, 1)
	})
}

// A signature there would be good for the true strand, once that had moved to the host.
func TestAHostSignsNothingForAStrandWhoseVotersDoNotLeadFromItsID(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		founder := c.devices[0]
		id := founder.strand().ID()
		signs := func(d *device) (handovers, deletions int) {
			host := c.newHost(node.HostQuota{})
			c.must(d.node.Enlist(c.Context(), host.node.HostAddress(), d.hostLink(), 0))
			time.Sleep(time.Minute)
			chain := d.strand().Councils()
			voters := chain[len(chain)-1]
			handovers = len(d.endorsements(council.New(0, voters.GetNumber()+1, d.id), host))
			c.must(d.op(roster.Delete()))
			time.Sleep(time.Second)
			return handovers, len(d.node.AskForDeletion(c.Context(), host.id, id, voters))
		}
		stranger := c.newDevice()
		c.must(stranger.node.CreateFalsely(c.Context(), "s", id, council.New(0, 2, stranger.id)))
		if handovers, deletions := signs(stranger); handovers+deletions != 0 {
			c.Errorf("for a false strand it signs %d handovers and %d deletions", handovers, deletions)
		}
		stranger.stop()
		if handovers, deletions := signs(founder); handovers == 0 || deletions == 0 {
			c.Errorf("for the true strand it signs %d handovers and %d deletions", handovers, deletions)
		}
	})
}
