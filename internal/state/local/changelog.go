package local

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/changelog"
	"github.com/strandline/strandline/internal/replication/changelog/changelogpb"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// archiving is a voter's part in the changelog. A strand that has never kept one has no archive.
type archiving struct {
	once    sync.Once
	archive *changelog.Archive
	cursors atomic.Pointer[changelog.Cursors]
	mending atomic.Bool
	// mendedFor is the replica's configuration when gaps were last filled. A copy of pages or a new seat brings another.
	mendedFor atomic.Pointer[wire.Config]
	erasing   atomic.Bool
	// erasedFor is the setting to which the archive was last cut down.
	erasedFor atomic.Pointer[roster.Changelog]
	// opened says that the replica is there to be asked.
	opened atomic.Bool
}

// Archive returns this device's records of commits.
func (s *Strand) Archive() *changelog.Archive {
	s.archiving.once.Do(func() {
		s.archiving.archive = &changelog.Archive{
			Disk: s.Device.Disk.Records(), Prefix: changelog.PrefixOf(s.ID), Lock: task.NewLongLock(), Mending: task.NewLongLock(),
			Spare: s.spareForArchive,
			Count: func(bytes int64) { s.Device.Quota.CountArchive(s.ID, bytes) },
		}
	})
	return s.archiving.archive
}

// spareForArchive doesn't count the node's temporary files, or a restore could erase the history that it is made from.
func (s *Strand) spareForArchive() int64 {
	size, temp := int64(s.Replica.Pages().Count())*pages.Size, dbfile.TempSpace{Dir: s.Device.Pool.TempDir()}
	if _, ever := temp.Used(); !ever {
		return s.largestSize() - size
	}
	return min(s.spareWithoutTemp(), s.Device.Quota.Room(s.ID)-size)
}

func (s *Strand) spareWithoutTemp() int64 {
	used := func() int64 { bytes, _ := dbfile.TempSpace{Dir: s.Device.Pool.TempDir()}.Used(); return bytes }
	return s.Device.Disk.SpareWithout(used, s.Replica.UsedBytes(), s.grantedToOthers())
}

// RoomBesideArchive returns how many bytes a file that stays may take, without the archive having to give way.
func (s *Strand) RoomBesideArchive() int64 {
	room := s.Device.Disk.SpareForTemp()
	if contents, _ := s.Archive().Contents(); contents.GetBytes() > 0 { // one that can't be read is fetched again anyway
		room = min(room, max(store.WriteCost(s.spareWithoutTemp()-contents.GetBytes()), 0))
	}
	return room
}

// Cursors returns what this device has told its feeds' consumers.
func (s *Strand) Cursors() *changelog.Cursors {
	if s.archiving.cursors.Load() == nil {
		s.archiving.cursors.CompareAndSwap(nil, &changelog.Cursors{Disk: s.Device.Disk.Records(), Prefix: changelog.PrefixOf(s.ID), Lock: task.NewLongLock()})
	}
	return s.archiving.cursors.Load()
}

func (s *Strand) hasKeptChangelog(state *replica.State) bool {
	return state.Roster != nil && state.Roster.Changelog.From != 0
}

// openArchive has it counted against the host's quota.
func (s *Strand) openArchive() {
	if s.archiving.opened.Store(true); s.hasKeptChangelog(s.Replica.State()) {
		contents, _ := s.Archive().Contents() // its next use reports any trouble
		if kept := s.Replica.State().Roster.Changelog; kept.Keep != 0 || contents.GetBytes() == 0 {
			s.archiving.erasedFor.Store(&kept)
		}
	}
}

var errOpening = errors.New("the strand is still opening")

// saveRecords precedes each trimming of the log. On a full disk the log goes regardless, and the other voters fill the gap later.
func (s *Strand) saveRecords(state *replica.State) error {
	switch stores, _ := s.keepLog(state); {
	case !s.hasKeptChangelog(state):
		return nil
	case !s.archiving.opened.Load():
		return errOpening
	case !stores:
		return unlessFull(s.Archive().Clear())
	}
	if err := s.Archive().Save(s.Replica); err != nil {
		return unlessFull(err)
	}
	s.MendArchiveSoon()
	return s.Archive().Disk.Sync()
}

// EraseArchiveSoon carries out a change of how long records are kept. The next checkpoint may be a day away.
func (s *Strand) EraseArchiveSoon() {
	state, last := s.Replica.State(), s.archiving.erasedFor.Load()
	if !state.Usable() || !s.hasKeptChangelog(state) || last != nil && *last == state.Roster.Changelog {
		return
	}
	s.Chore(&s.archiving.erasing, func(context.Context) error {
		err := s.TrimArchive()
		if err == nil {
			s.archiving.erasedFor.Store(new(state.Roster.Changelog))
		}
		if err == nil && state.Roster.Changelog.Keep == 0 {
			s.Replica.Settle() // whose log has the latest records
		}
		return err
	})
}

// TrimArchive drops the records that are no longer wanted, or have no room, and frees their disk.
func (s *Strand) TrimArchive() error {
	if stores, _ := s.keepLog(s.Replica.State()); !stores {
		return nil
	}
	from, to, err := s.Archive().Trim(s.Replica)
	if err != nil {
		return err
	}
	_ = s.Device.Disk.ShrinkRecords(from, to) // or it is freed as more is written
	return nil
}

func unlessFull(err error) error {
	if errors.Is(err, kv.ErrFull) {
		return nil
	}
	return err
}

// MendArchive is [changelog.Archive.Mend] from the other voters.
func (s *Strand) MendArchive(ctx context.Context) (_ *changelogpb.Run, silent int, _ error) {
	return s.Archive().Mend(ctx, s.Replica, s.OtherArchives())
}

// InheritArchive must succeed before a device votes in a new seat, since any other voter may then be lost or replaced.
//
// Each record was committed by a majority, so any majority has them all. A newcomer that has all that a majority has keeps
// that true, however many voters are replaced. A voter that has lost its disk is such a newcomer, and no part of that
// majority. A new seat takes one anyway, so a dead voter holds up no repair.
func (s *Strand) InheritArchive(ctx context.Context) error {
	if !s.KeepsChangelog() {
		return nil
	}
	fellows := s.OtherArchives()
	_, silent, err := s.Archive().Mend(ctx, s.Replica, fellows)
	if err == nil && silent > 0 && len(fellows)-silent < council.Majority(s.Courier.Voters()) {
		return changelog.ErrSilent
	}
	return err
}

// OtherArchives returns a way to ask each of the other voters.
func (s *Strand) OtherArchives() (fellows []changelog.Ask) {
	for _, voter := range council.Devices(s.Courier.Voters()) {
		if voter != s.Device.Self {
			fellows = append(fellows, s.ArchiveOf(voter, link.Bulk))
		}
	}
	return fellows
}

// ArchiveOf returns a way to ask one storage device.
func (s *Strand) ArchiveOf(device ids.Device, lane link.Lane) changelog.Ask {
	return AskChangelog(func(ctx context.Context, call *wire.Call) (*wire.Reply, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		silence := time.AfterFunc(timing.Answer, cancel)
		defer silence.Stop()
		return s.Device.Call(ctx, device, lane, s.ID, call, func(within time.Duration) { silence.Reset(within + timing.Answer) })
	})
}

// KeepsChangelog reports whether this device is to have an archive.
func (s *Strand) KeepsChangelog() bool {
	state := s.Replica.State()
	if !state.Usable() || state.Roster.Changelog.Keep == 0 {
		return false
	}
	stores, _ := s.keepLog(state)
	return stores
}

// MendArchiveSoon fills gaps in the background, until every voter has answered.
func (s *Strand) MendArchiveSoon() {
	if config := s.Replica.State().Config; s.KeepsChangelog() && (config != s.archiving.mendedFor.Load() || s.Archive().HasNewGap()) {
		s.Chore(&s.archiving.mending, func(ctx context.Context) error {
			_, silent, err := s.MendArchive(ctx)
			if silent > 0 {
				return changelog.ErrSilent
			} else if err == nil {
				s.archiving.mendedFor.Store(config)
			}
			return err
		})
	}
}

// AskChangelog sends queries by a way of calling a voter.
func AskChangelog(call func(context.Context, *wire.Call) (*wire.Reply, error)) changelog.Ask {
	return func(ctx context.Context, q *changelogpb.Query) (*changelogpb.Answer, error) {
		reply, err := call(ctx, &wire.Call{Request: &wire.Call_Changelog{Changelog: append([]byte{}, wire.Marshal(q)...)}})
		if err != nil {
			return nil, err
		}
		answer := new(changelogpb.Answer)
		return answer, wire.Unmarshal(reply.GetBody(), answer)
	}
}
