package node_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

const onlyOwn = "select:own,insert:own,devices"

func (c *cluster) addSecrets() {
	c.devices[0].mustExec("CREATE TABLE secrets(owner, body)", "CREATE VIEW own AS SELECT body FROM secrets WHERE owner = strand_member()",
		"CREATE TRIGGER own INSTEAD OF INSERT ON own BEGIN INSERT INTO secrets VALUES (strand_member(), NEW.body); END")
}

// record returns a function that gives all that has been sent to a device since.
func (c *cluster) record(d ids.Device) func() [][]byte {
	var mu sync.Mutex
	var heard [][]byte
	c.net.SetFate(func(from, to ids.Device, lane link.Lane, message []byte) (time.Duration, bool) {
		mu.Lock()
		defer mu.Unlock()
		if to == d {
			heard = append(heard, slices.Clone(message))
		}
		return healthy(from, to, lane, message)
	})
	return func() [][]byte {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(heard)
	}
}

// fill gives a field a small random value, since those are the likeliest to name a real index or position.
func fill(m protoreflect.Message, f protoreflect.FieldDescriptor, random *rand.Rand, blobs [][]byte, depth int) {
	var v protoreflect.Value
	switch n := random.IntN(12); f.Kind() {
	case protoreflect.MessageKind:
		var inner protoreflect.Message
		if f.IsList() {
			inner = m.Mutable(f).List().AppendMutable().Message()
		} else {
			inner = m.Mutable(f).Message()
		}
		for i, fields := 0, inner.Descriptor().Fields(); i < fields.Len() && depth > 0; i++ {
			if name := fields.Get(i).Name(); random.IntN(3) == 0 && name != "history" && name != "form" {
				fill(inner, fields.Get(i), random, blobs, depth-1)
			}
		}
		return
	case protoreflect.BoolKind:
		v = protoreflect.ValueOf(true)
	case protoreflect.BytesKind:
		v = protoreflect.ValueOf(blobs[random.IntN(len(blobs))])
	case protoreflect.StringKind:
		v = protoreflect.ValueOf([]string{"x", "SELECT * FROM secrets"}[n%2])
	case protoreflect.EnumKind:
		v = protoreflect.ValueOfEnum(protoreflect.EnumNumber(n % 3))
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		v = protoreflect.ValueOf(uint32(n))
	case protoreflect.Int32Kind:
		v = protoreflect.ValueOf(int32(n))
	case protoreflect.Int64Kind:
		v = protoreflect.ValueOf(int64(n))
	default:
		v = protoreflect.ValueOf(uint64(n))
	}
	if f.IsList() {
		m.Mutable(f).List().Append(v)
	} else {
		m.Set(f, v)
	}
}

// The kinds come from the protocol's description, so a new one is tried as soon as it exists.
func TestNoRawMessageGetsAConfinedMemberAnythingHidden(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		founder, ben := c.devices[0], c.devices[3]
		c.addSecrets()
		c.must(founder.op(roster.KeepChangelog(time.Hour)))
		eve := c.join(onlyOwn)
		heard, strandID := c.record(eve.id), founder.strand().ID()
		hidden := [][]byte{[]byte("planted"), ben.id[:], []byte(ben.id.String()), []byte(ben.strand().Membership().GetMember())}
		for range 3 {
			eve.mustExec("INSERT INTO own VALUES ('mine')")
			hidden = append(hidden, binary.LittleEndian.AppendUint64(nil, c.leader().strand().Status().Checksum))
			ben.mustExec("INSERT INTO own VALUES ('planted')")
			time.Sleep(time.Second)
			hidden = append(hidden, binary.LittleEndian.AppendUint64(nil, c.leader().strand().Status().Checksum))
		}
		eve.stop()

		random := rand.New(rand.NewPCG(1, 2))
		blobs := [][]byte{{}, {8, 1}, eve.id[:], founder.id[:], eve.program("SELECT * FROM secrets"), eve.program("SELECT * FROM own")}
		send := func(e *wire.Envelope) {
			e.Strand = strandID[:]
			for _, d := range c.devices[:4] {
				d.node.Receive(eve.id, link.Urgent, wire.Marshal(e))
			}
			time.Sleep(50 * time.Millisecond)
		}
		kinds := (*wire.Envelope)(nil).ProtoReflect().Descriptor().Oneofs().ByName("body").Fields()
		calls := (*wire.Call)(nil).ProtoReflect().Descriptor().Oneofs().ByName("request").Fields()
		asked := map[uint64]protoreflect.Name{}
		for range 25 {
			for i := range kinds.Len() {
				e := new(wire.Envelope)
				if fill(e.ProtoReflect(), kinds.Get(i), random, blobs, 3); e.GetCall() == nil {
					send(e)
				}
			}
			for i := range calls.Len() {
				call := &wire.Call{Id: uint64(1000 + len(asked))}
				fill(call.ProtoReflect(), calls.Get(i), random, blobs, 3)
				if asked[call.GetId()] = calls.Get(i).Name(); call.GetOutline().GetWhole() {
					asked[call.GetId()] = "whole outline"
				}
				send(&wire.Envelope{Body: &wire.Envelope_Call{Call: call}})
			}
		}
		ben.mustExec("INSERT INTO own VALUES ('planted')")
		time.Sleep(time.Minute)

		answered := map[protoreflect.Name]bool{}
		for _, message := range heard() {
			e := new(wire.Envelope)
			c.must(wire.Unmarshal(message, e))
			if i := slices.IndexFunc(hidden, func(secret []byte) bool { return bytes.Contains(message, secret) }); i >= 0 {
				c.Errorf("hidden thing %d is in %v", i, e)
			}
			if e.Checksum != nil || len(e.GetFeed().GetEntries()) > 0 || e.GetPeer() != nil || e.GetStanding().GetRoomPages()+e.GetStanding().GetDiskPages() != 0 {
				c.Errorf("it was sent %v", e)
			}
			if r := e.GetReply(); r != nil && r.GetFailure() == nil && r.GetWithinMs() == 0 && asked[r.GetId()] != "" {
				answered[asked[r.GetId()]] = true
			}
		}
		for kind := range answered {
			if !slices.Contains([]protoreflect.Name{"remote_read", "step", "outline", "would_admit", "close", "shared_strands"}, kind) {
				c.Errorf("the call %s was answered", kind)
			}
		}
		if !answered["remote_read"] || !answered["outline"] {
			c.Errorf("only %v were answered", answered)
		}
	})
}

func TestNoEntryAfterTheLossOfReadReachesADevice(t *testing.T) {
	for _, fault := range []string{"none", "the leader dies", "a follower lags"} {
		t.Run(fault, func(t *testing.T) {
			run(t, 3, 1, func(c *cluster) {
				c.addSecrets()
				eve, leader := c.devices[3], c.leader()
				watcher := eve.strand().Watch()
				defer watcher.Close()
				others := c.followersOf(leader)
				if fault == "a follower lags" {
					others[1].stop()
				}
				heard := c.record(eve.id)
				var writing sync.WaitGroup
				writing.Go(func() {
					for range 100 {
						_, _ = others[0].exec("INSERT INTO own VALUES (randomblob(100))") // some are lost with the leader
					}
				})
				time.Sleep(500 * time.Millisecond)
				lost, err := c.devices[0].strand().Submit(c.Context(), strand.Request{Op: roster.Grant(eve.id.String(), caps.MustParse(onlyOwn))})
				c.must(err)
				switch fault {
				case "the leader dies":
					leader.crash()
				case "a follower lags":
					others[1].start()
				}
				writing.Wait()
				c.eventually("the copy has gone", func() bool { return eve.strand().IsConfined() })
				var last uint64
				for _, message := range heard() {
					e := new(wire.Envelope)
					c.must(wire.Unmarshal(message, e))
					for _, entry := range e.GetFeed().GetEntries() {
						last = max(last, entry.GetIndex())
					}
					if len(e.GetReply().GetBody()) > 4096 {
						c.Errorf("it was sent a reply of %d bytes", len(message))
					}
				}
				if last == 0 || last >= lost.Index {
					c.Errorf("it was fed up to %d, and lost read at %d", last, lost.Index)
				}
			})
		})
	}
}

func TestNobodyIsConfinedWhileAnOlderProgramCouldServeThem(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		founder, voter, phone := c.devices[0], c.devices[2], c.devices[3]
		c.addSecrets()
		c.upgradeVoters(level.Strict, voter)
		phone.install(level.Strict)
		can := caps.MustParse(onlyOwn)
		c.wantUpgrade("a grant", founder.op(roster.Grant(phone.id.String(), can)), voter.id.Short())
		c.wantUpgrade("a role", founder.op(roster.SetRole("trader", can.With(caps.Read))), voter.id.Short())

		voter.stop()
		for _, d := range c.devices[:2] {
			d.stop()
			d.start()
		}
		founder.commitsWithin(time.Minute)
		if err := founder.op(roster.SetRole("trader", can)); !errors.Is(err, failure.Overloaded) && !errors.Is(err, failure.UpgradeRequired) {
			c.Fatalf("with a voter of no known level, a role gave %v", err)
		}
		c.upgradeVoters(level.Latest, voter)
		c.must(founder.op(roster.SetRole("trader", can)))

		// An older program with a copy would serve its pages to a confined member, so it gets no more.
		_, err := phone.count(strand.Fresh)
		c.wantUpgrade("a fresh read", err, "upgrade")
		newcomer, invitation := c.newDevice(), founder.invite(onlyOwn)
		newcomer.install(level.Strict)
		_, err = newcomer.node.Join(c.Context(), invitation, "newcomer")
		c.wantUpgrade("a join", err, "upgrade")
		newcomer.install(level.Latest)
		_, err = newcomer.node.Join(c.Context(), invitation, "newcomer")
		c.must(err)
		newcomer.mustExec("INSERT INTO own VALUES ('mine')")
	})
}
