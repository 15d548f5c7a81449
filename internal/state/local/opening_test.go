package local_test

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/catchup"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestAReplicasUpkeepMayRunBeforeItsStrandHasOpened(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		check := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		id, disk := ids.Strand{1}, vfs.NewCrashableMem()
		turns := loop.New()
		defer turns.Close()
		d := &local.Device{
			Device: member.Device{Self: ids.Device{1}, Network: offline{loop: turns}, Logger: slog.New(slog.DiscardHandler)},
			Pool:   engine.NewPool(""), Donor: catchup.NewDonor(turns),
		}
		defer d.Pool.Close()
		defer d.Donor.Close()
		mount := func(fs vfs.FS) {
			var err error
			d.Disk, err = store.Open("/data", store.Options{FS: fs})
			check(err)
		}
		use := func(hooks member.Hooks, do func(*replica.Replica)) {
			s, err := local.Open(d, id, new(wire.Membership), hooks, nil)
			check(err)
			do(s.Replica)
			s.Cancel(nil)
			check(errors.Join(s.Replica.Close(), d.Disk.Close()))
		}

		mount(disk)
		held, err := d.Disk.Pages(id)
		check(err)
		check(replica.Beginning{From: pages.Empty{}, Councils: []*wire.Council{council.New(0, 0, d.Self)}, Seat: 1, Change: func(s programs.System) error {
			return roster.Genesis(s, roster.Founding{Name: "s", Device: d.Self, Seat: 1, Consent: make([]byte, 64)})
		}}.Install(t.Context(), d.Pool, held))
		var crashed vfs.FS
		use(member.Hooks{Changed: func() {}}, func(r *replica.Replica) {
			entries := []*raftpb.Entry{{Index: new(r.State().Index + 1), Term: new(uint64(1))}}
			check(errors.Join(r.Log().AppendCommitted(entries), r.Apply(entries), r.Log().Sync()))
			crashed = disk.CrashClone(vfs.CrashCloneCfg{})
		})

		// The replay wakes the replica, and the opening then stalls for long enough that it checkpoints.
		mount(crashed)
		use(member.Hooks{Changed: func() { time.Sleep(time.Hour) }}, func(r *replica.Replica) {
			if r.State().Index != 2 {
				t.Error("it opened at index", r.State().Index)
			}
		})
	})
}

// offline is a network that has nothing but its loop.
type offline struct {
	link.Network
	loop *loop.Loop
}

func (o offline) Loop() *loop.Loop { return o.loop }
