package strandline

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/backup"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/strands/recovery"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/invite"
)

// Backup saves the whole strand for [Node.RecoverFrom]: its rows, its members, and its record of writes and keys. Commits go on meanwhile.
// It is fresh unless given [Stale]. Only an admin's device or a storage device may make one.
//
// The file holds the strand's secrets, and only its owner can read it. It replaces any backup at path, once it is whole.
func (s *Strand) Backup(ctx context.Context, path string, opts ...Option) (Stamp, error) {
	p := s.strand()
	reading, err := p.ReadForBackup(ctx, gather(opts).ofReplica())
	if err != nil {
		return Stamp{}, err
	}
	return Stamp(reading.Stamp()), awaitExport(ctx, path, func() error {
		defer reading.Release()
		return backup.Save(ctx, path, func(to io.Writer) error { return p.WriteBackup(ctx, reading, to) })
	})
}

// GuestBackup is one guest's file, from [Node.BackUpGuests].
type GuestBackup = backup.Saved

// BackUpGuests keeps a [Strand.Backup] of each of this host's guests in a folder, and copies only those that have changed.
// One with no majority is saved as it is. The file of a former guest stays, and so does one from before a recovery.
// If some guests fail, it returns the others with the error.
func (n *Node) BackUpGuests(ctx context.Context, dir string) ([]GuestBackup, error) {
	host := n.node().Host()
	guests, err := host.GuestsToBackUp(ctx)
	if err != nil {
		return nil, err
	}
	saved, err := backup.SaveAll(ctx, dir, guests, func(id, path string) (uint64, error) {
		s, err := n.StrandContext(ctx, id)
		if err != nil {
			return 0, err
		}
		stamp, err := s.Backup(ctx, path, Stale())
		return stamp.Position, err
	})
	if err != nil {
		return saved, err
	}
	return saved, host.NoteBackup(ctx)
}

// Backup describes a file from [Strand.Backup].
type Backup struct {
	// Strand is the strand's id, and Name what it was created as.
	Strand   string    `json:"strand"`
	Name     string    `json:"name"`
	Position Position  `json:"position"`
	Made     time.Time `json:"made"`
	Members  []Member  `json:"members"`
}

// ReadBackup checks all of a backup, and says what it holds. It needs no node.
func ReadBackup(ctx context.Context, path string) (Backup, error) {
	pool := engine.NewPool(os.TempDir())
	defer pool.Close()
	file, err := backup.Open(ctx, path, pool, level.Latest)
	if err != nil {
		return Backup{}, err
	}
	return backupOf(file), file.Close()
}

func backupOf(f *backup.File) Backup {
	return Backup{Strand: f.Strand.String(), Name: f.State.Roster.Name, Position: f.State.Position, Made: f.Made, Members: membersOf(f.State.Roster)}
}

// String lists those whom the backup would bring back, a member to a line.
func (b Backup) String() string {
	var lines strings.Builder
	fmt.Fprintf(&lines, "The backup is from %s, at position %d, and has these members:", b.Made.Format("2006-01-02 15:04 MST"), b.Position)
	for _, m := range b.Members {
		var devices []string
		for _, d := range m.Devices {
			if !d.Removed {
				devices = append(devices, strings.TrimSpace(d.ID[:8]+" "+d.Name))
			}
		}
		if !m.Removed {
			fmt.Fprintf(&lines, "\n  %s (%s): %s", m.Name, m.Can, strings.Join(devices, ", "))
		}
	}
	return lines.String()
}

// RecoverFromOptions are for [Node.RecoverFrom].
type RecoverFromOptions struct {
	RecoverOptions
	// ConfirmMembers is the admin's word that the backup's members and devices still belong, but for those in Remove. See [ReadBackup].
	ConfirmMembers bool `json:"confirm_members,omitempty"`
	// Remove names those that don't. Their copies are passed over.
	Remove []string `json:"remove,omitempty"`
	// Overrule adopts the backup though the strand has gone on without its last commits, and has made others. Those are saved to a file.
	Overrule bool `json:"overrule,omitempty"`
}

// RecoverFrom is [Strand.RecoverWith] with a backup as one more copy within reach. The most advanced is adopted.
// It works on an admin's device even with no copy, and with a RecoveryKey on one that has never joined, where name is then the strand's.
// A file that is cut, damaged or another strand's changes nothing.
//
// The backup's members may be out of date. So it fails with [ErrInvalid], and lists them, unless they are confirmed.
// It also removes every device that one within reach knows to be removed, and ends all invitations and recovery keys.
func (n *Node) RecoverFrom(ctx context.Context, name, path string, o RecoverFromOptions) (Recovery, error) {
	inner := n.node()
	file, err := backup.Open(ctx, path, inner.Pool(), level.Latest)
	if err != nil {
		return Recovery{}, err
	}
	defer file.Close()
	held, unheld := n.Strand(name)
	if unheld != nil && (!errors.Is(unheld, ErrNotFound) || o.RecoveryKey == "") {
		return Recovery{}, failure.New(failure.From(unheld).Code, "%v. A new device needs an admin's recovery key to recover from a backup", unheld)
	} else if unheld == nil && held.strand().ID() != file.Strand {
		return Recovery{}, failure.New(ErrInvalid, "%s is a backup of another strand, which was created as %q", path, file.State.Roster.Name)
	}
	key, from, err := o.wordOn(file)
	if err != nil {
		return Recovery{}, err
	}
	if unheld == nil && (held.strand().Admission().Joined() || key == nil) {
		return held.recover(ctx, key, o.RecoverOptions, from)
	}
	voters := file.State.Council()
	link := invite.Link{
		Strand: file.Strand, Name: name, Key: key, Replaces: true, Relays: file.State.Roster.Relays,
		View: wire.Marshal(council.Renumbered(voters, voters.GetNumber(), council.Devices(voters)...)),
	}
	var result Recovery
	err = inner.Succeed(ctx, link, func(s *strand.Strand) (err error) {
		result, err = n.wrap(inner, s).recover(ctx, key, o.RecoverOptions, from)
		return err
	})
	return result, err
}

// wordOn checks the options against a backup.
func (o RecoverFromOptions) wordOn(file *backup.File) (key ed25519.PrivateKey, _ *recovery.Backup, err error) {
	if o.RecoveryKey != "" {
		if key, err = recoveryKeyOf(file.Strand, o.RecoveryKey); err != nil {
			return nil, nil, err
		}
	}
	from := &recovery.Backup{File: file, Overrule: o.Overrule}
	for _, who := range o.Remove {
		target, err := file.State.Roster.Find(who)
		if err != nil {
			return nil, nil, err
		}
		from.Remove = append(from.Remove, target)
	}
	if !o.ConfirmMembers {
		return nil, nil, failure.New(ErrInvalid, "the strand was not recovered, since nobody has confirmed the backup's members, of whom some may have been removed since. "+
			"Name those with --remove WHO, and confirm the rest with --yes. %v", backupOf(file))
	}
	return key, from, nil
}
