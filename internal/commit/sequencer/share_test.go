package sequencer_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

const limit = 8 << 20

func TestMain(m *testing.M) {
	sequencer.Budget.MaxPages = limit / pages.Size
	must(pages.Decompress(nil, pages.Compress(nil, []byte{0}), 1)) // the shared codec's channels must be made outside any bubble
	os.Exit(m.Run())
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type member struct {
	*testing.T
	*strand.Strand
}

func (m member) exec(key, sql string) error {
	_, err := m.Submit(m.Context(), strand.Request{Program: must(programs.OneShot([]programs.Statement{{SQL: sql}}, programs.OneShotOptions{})), Key: key})
	return err
}

// fill repeats a statement until it is refused for its size, and returns the strand's size then.
func (m member) fill(keyed bool, sql string) int64 {
	for i := range 1000 {
		if err := m.exec(map[bool]string{true: fmt.Sprint(i)}[keyed], sql); errors.Is(err, failure.TooLarge) {
			must(m.Read(m.Context(), strand.Fresh)).Release()
			return m.Status().Bytes
		} else if err != nil {
			m.Fatal(err)
		}
		time.Sleep(5 * time.Second) // long enough for the leader to forget whatever it didn't store
	}
	m.Fatal("nothing stopped", sql)
	return 0
}

func withMembers(t *testing.T, test func(admin member, join func(can string) member)) {
	bubble.Test(t, func(t *testing.T) {
		net := simnet.New(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return time.Millisecond, false })
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for what is still in the network
		open := func() *node.Node {
			n := must(node.Open(node.Config{Dir: "/data", FS: vfs.NewMem(), Connect: net.Connect}))
			t.Cleanup(func() { n.Close() })
			return n
		}
		admin := member{t, must(open().Create(t.Context(), "s", node.CreateOptions{}))}
		must(0, admin.exec("", "CREATE TABLE t(pad)"))
		test(admin, func(can string) member {
			public, key, _ := ed25519.GenerateKey(nil)
			must(admin.Submit(t.Context(), strand.Request{Op: roster.Invite(roster.Offer{Key: public, Kind: roster.NewMember, Caps: caps.MustParse(can), Lifetime: time.Hour})}))
			s := must(open().Join(t.Context(), invite.Link{Strand: admin.ID(), Name: "s", Key: key, View: admin.View()}, ""))
			must(0, s.WaitReady(t.Context()))
			return member{t, s}
		})
	})
}

const insert = "INSERT INTO t VALUES (zeroblob(100000))"

func TestOnlyAnAdminCanFillAStrand(t *testing.T) {
	withMembers(t, func(admin member, join func(string) member) {
		greedy := join("write")
		for i, m := range []member{greedy, join("write"), admin} {
			if size, want := m.fill(false, insert), []int64{limit / 2, limit * 3 / 4, limit}[i]; size < want-limit/32 || size > want+limit/32 {
				t.Errorf("member %d brought the strand to %d bytes, want about %d", i, size, want)
			}
		}
		must(0, greedy.exec("", "DELETE FROM t WHERE rowid < 5"))
		must(0, greedy.exec("", insert))
	})
}

func TestKeptResultsCantFillAStrand(t *testing.T) {
	withMembers(t, func(_ member, join func(string) member) {
		if err := join("read").exec("key", "SELECT zeroblob(100000)"); !errors.Is(err, failure.Forbidden) {
			t.Errorf("a member who can only read had its results kept, or got %v", err)
		}
		if size := join("delete:t").fill(true, "SELECT zeroblob(100000)"); size > limit*6/10 {
			t.Errorf("a member who can add no row brought the strand to %d bytes", size)
		}
		must(0, join("write").exec("", insert))
	})
}
