package transactions_test

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestAQueuedRepeatPaysOnceThoughTheClockWasFastOnlyOffline(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		ctx, pay, key := e.Context(), testkit.Statements("INSERT INTO payments VALUES (1)"), strandline.Key("rent")
		must(e.Voter.Exec(ctx, "CREATE TABLE payments(coins)"))
		must(e.Voter.SetKeyLifetime(ctx, time.Hour))
		must(e.Voter.KeepForgettingKeys(ctx, true))
		nowhere := simnet.New(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return 0, true })
		payments := func(fast time.Duration) int {
			must(e.Voter.Exec(ctx, "DELETE FROM payments"))
			disk := vfs.NewMem()
			phone := e.OpenOn(disk, nil)
			must(must(phone.Join(ctx, e.Link(strandline.InviteOptions{Can: "write"}), strandline.JoinOptions{})).Batch(ctx, pay, key))
			phone.Close()
			phone = testkit.Wrap(must(node.Open(node.Config{Dir: "/data", FS: disk, Connect: nowhere.Connect, Now: func() time.Time { return time.Now().Add(fast) }})))
			id := must(phone.Strands()[0].Queue(ctx, pay, key))
			phone.Close()
			for range 10 { // only commits sweep old keys away
				time.Sleep(10 * time.Minute)
				must(e.Voter.Batch(ctx, testkit.Statements("UPDATE payments SET coins = coins + 1"), strandline.Key(time.Now().String())))
			}
			e.Logf("the repeat is %+v", must(e.OpenOn(disk, nil).Strands()[0].Await(ctx, id)))
			return len(must(e.Voter.Query(ctx, strandline.SQL("SELECT * FROM payments"))).Rows)
		}
		if paid := payments(0); paid != 1 {
			e.Fatalf("a phone with the right time made %d payments", paid)
		}
		if paid := payments(time.Hour); paid != 1 {
			e.Errorf("the fast phone made %d payments", paid)
		}
	})
}

// withoutMember returns a queued write's id as an earlier release would have given it out.
func withoutMember(p *testkit.Peer, id string) string {
	head, packed, _ := strings.Cut(id, ".")
	key := new(wire.Transaction)
	must(0, wire.Unmarshal(must(base64.RawURLEncoding.DecodeString(packed)), key))
	key.Member = ""
	bare, tail := head[:strings.LastIndex(head, "-")], "."+base64.RawURLEncoding.EncodeToString(wire.Marshal(key))
	device, strand := must(ids.ParseDevice(p.Node.Device())), must(ids.ParseStrand(p.ID()))
	check := sha256.Sum256(fmt.Appendf(nil, "%x %x %s true %s", device[:], strand[:], bare, tail))
	return fmt.Sprintf("%s-%x%s", bare, check[:4], tail)
}

func TestACommittedIDThatNamesNoMemberIsNotRejectedOnceItsDeviceIsAnotherMembers(t *testing.T) {
	n := testkit.NewNetwork(t)
	phone, pay, key := n.Join("ada", "write"), testkit.Statements("INSERT INTO notes(body) VALUES ('rent')"), strandline.Key("rent")
	must(phone.Batch(n.Ctx, pay, key))
	must(phone.Leave(n.Ctx))
	first := must(phone.Await(n.Ctx, must(phone.Queue(n.Ctx, pay, key))))
	if first.State != strandline.Committed {
		t.Fatalf("the repeat is %+v", first)
	}
	id := withoutMember(phone, first.ID)
	unpaid := withoutMember(phone, must(phone.Await(n.Ctx, must(phone.Queue(n.Ctx, pay, strandline.Key("eggs"))))).ID)
	n.Is(phone.Node.Forget(phone.Name()), nil)
	bob := must(phone.Node.Join(n.Ctx, must(n.Root.Invite(n.Ctx, strandline.InviteOptions{Can: "write"})).Link, strandline.JoinOptions{As: "bob"}))
	n.Is(errOf(bob.Await(n.Ctx, id)), strandline.ErrUnknownOutcome)
	if w := must(bob.Await(n.Ctx, unpaid)); w.State != strandline.Rejected {
		t.Errorf("a write that never committed is %+v", w)
	}
}

func TestAPhoneThatOnlyReadsMayQueueAKeyedWriteBetweenReboots(t *testing.T) {
	queueBetweenReboots(t, func(e *testkit.Errands, club *strandline.Strand) {
		time.Sleep(2 * time.Hour)
		must(club.Query(e.Context(), strandline.SQL("SELECT * FROM payments")))
	})
}

func TestAPhoneThatOnlyWatchesMayQueueAKeyedWriteBetweenReboots(t *testing.T) {
	for _, busy := range []bool{false, true} {
		queueBetweenReboots(t, func(e *testkit.Errands, club *strandline.Strand) {
			ctx, stop := context.WithTimeout(e.Context(), 2*time.Hour)
			defer stop()
			go func() {
				for ; busy && ctx.Err() == nil; time.Sleep(time.Minute) {
					_, _ = e.Voter.Exec(ctx, "INSERT INTO payments VALUES (2)") // the last may be cut short
				}
			}()
			for _, err := range club.Watch(ctx, strandline.SQL("SELECT count(*) FROM payments")) {
				must(0, err)
			}
		})
	}
}

func queueBetweenReboots(t *testing.T, use func(*testkit.Errands, *strandline.Strand)) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		ctx, disk := e.Context(), vfs.NewMem()
		must(e.Voter.Exec(ctx, "CREATE TABLE payments(coins)"))
		must(e.Voter.SetKeyLifetime(ctx, time.Hour))
		must(e.Voter.KeepForgettingKeys(ctx, true))
		phone := e.OpenOn(disk, nil)
		club := must(phone.Join(ctx, e.Link(strandline.InviteOptions{Can: "write"}), strandline.JoinOptions{}))
		use(e, club)
		time.Sleep(time.Second)
		phone.Close()
		nowhere := simnet.New(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return 0, true })
		phone = testkit.Wrap(must(node.Open(node.Config{Dir: "/data", FS: disk, Connect: nowhere.Connect})))
		id := must(phone.Strands()[0].Queue(ctx, testkit.Statements("INSERT INTO payments VALUES (1)"), strandline.Key("rent")))
		phone.Close()
		if w := must(e.OpenOn(disk, nil).Strands()[0].Await(ctx, id)); w.State != strandline.Committed {
			e.Errorf("it is %+v", w)
		}
	})
}
