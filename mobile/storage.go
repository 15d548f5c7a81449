package mobile

import (
	"context"
	"strings"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// RelaysJSON lists the addresses of the strand's relays.
func (s *Strand) RelaysJSON() (string, error) { return toJSON(s.strand.Relays()) }

// AddRelay adds a relay, or replaces the entry of one that the strand has, and returns the commit's position.
func (s *Strand) AddRelay(address string) (int64, error) {
	return call(s, func(ctx context.Context) (int64, error) { return position(s.strand.AddRelay(ctx, address)) })
}

// RemoveRelay takes a relay off the strand's list, and returns the commit's position.
func (s *Strand) RemoveRelay(address string) (int64, error) {
	return call(s, func(ctx context.Context) (int64, error) { return position(s.strand.RemoveRelay(ctx, address)) })
}

// HostsJSON lists the device ids of the strand's hosts.
func (s *Strand) HostsJSON() (string, error) { return toJSON(s.strand.Hosts()) }

// AddHost makes a host a storage member. A host can read the whole strand. It votes once it has copied the data.
func (s *Strand) AddHost(address string) error {
	_, err := call(s, func(ctx context.Context) (any, error) { return nil, s.strand.AddHost(ctx, address) })
	return err
}

// RemoveHost removes a host, given its address or device id, and returns the commit's position.
func (s *Strand) RemoveHost(address string) (int64, error) {
	return call(s, func(ctx context.Context) (int64, error) { return position(s.strand.RemoveHost(ctx, address)) })
}

// Recovery reports what [Strand.Recover] did.
type Recovery struct {
	// Adopted is the position of the replica that the strand continues from, and Position the first one afterwards.
	Adopted, Position int64
	// Warning says which promises the recovery suspended. Show it to the admin.
	Warning string
	// Address is what each other member passes to [Node.Join], to follow the recovery.
	Address string
}

// Recover continues a strand whose storage majority is gone for good, with this admin's device as its only storage.
// Commits that only the lost devices held are lost. It may have to copy the whole strand, so it has its own time limit.
func (s *Strand) Recover(timeoutMillis int64) (*Recovery, error) {
	return s.RecoverWithout("", "", timeoutMillis)
}

// RecoverWithKey is Recover for any member's device, when the admin's own was lost along with the majority.
// It leaves the key unused, for the admin to pass to [Node.JoinWithRecoveryKey] with this device's new [Strand.Address].
func (s *Strand) RecoverWithKey(key string, timeoutMillis int64) (*Recovery, error) {
	return s.node.runRecovery(timeoutMillis, func(ctx context.Context) (strandline.Recovery, error) { return s.strand.RecoverWithKey(ctx, key) })
}

// RecoverWithout is Recover, or with a key RecoverWithKey, that doesn't wait for some storage devices, which are gone for good.
// lost has their ids, separated by spaces.
func (s *Strand) RecoverWithout(lost, key string, timeoutMillis int64) (*Recovery, error) {
	return s.RecoverTrusting("", lost, key, timeoutMillis)
}

// RecoverTrusting is RecoverWithout that may adopt the copy of some devices without storage, whose users could have altered it.
// trust has their ids, separated by spaces.
func (s *Strand) RecoverTrusting(trust, lost, key string, timeoutMillis int64) (*Recovery, error) {
	return s.node.runRecovery(timeoutMillis, func(ctx context.Context) (strandline.Recovery, error) {
		return s.strand.RecoverWith(ctx, strandline.RecoverOptions{RecoveryKey: key, Lost: strings.Fields(lost), Trust: strings.Fields(trust)})
	})
}

// RecoverFrom recovers a strand with a backup, even on a device with no copy, or with an admin's recovery key on a new one.
// optionsJSON has the fields of the route POST S/recover, and must set confirm_members: see [Node.ReadBackupJSON].
func (n *Node) RecoverFrom(name, path, optionsJSON string, timeoutMillis int64) (*Recovery, error) {
	var o strandline.RecoverFromOptions
	if err := jsonapi.Parse([]byte(optionsJSON), &o); err != nil {
		return nil, coded(failure.New(failure.Invalid, "the options are malformed: %v", err))
	}
	return n.runRecovery(timeoutMillis, func(ctx context.Context) (strandline.Recovery, error) { return n.node.RecoverFrom(ctx, name, path, o) })
}

// ReadBackupJSON checks all of a backup, and gives its strand, name, position, time and members.
func (n *Node) ReadBackupJSON(path string, timeoutMillis int64) (string, error) {
	return within(n, millis(timeoutMillis), abandoning(func(ctx context.Context) (string, error) { return toJSON(strandline.ReadBackup(ctx, path)) }))
}

func (n *Node) runRecovery(timeoutMillis int64, run func(context.Context) (strandline.Recovery, error)) (*Recovery, error) {
	return within(n, millis(timeoutMillis), func(ctx context.Context) (*Recovery, error) {
		r, err := run(ctx)
		if err != nil {
			return nil, err
		}
		return &Recovery{Adopted: int64(r.Adopted), Position: int64(r.Position), Warning: r.Warning, Address: r.Address}, nil
	})
}

// Export writes a snapshot, at ReadFresh or ReadStale, as an ordinary SQLite file. It has its own time limit, since a strand may be large.
func (s *Strand) Export(path, level string, timeoutMillis int64) (*Stamp, error) {
	return s.save(s.strand.Export, path, level, timeoutMillis)
}

// Backup is [Strand.Export] for the whole strand, with its members and secrets, on an admin's device or a storage device.
func (s *Strand) Backup(path, level string, timeoutMillis int64) (*Stamp, error) {
	return s.save(s.strand.Backup, path, level, timeoutMillis)
}

func (s *Strand) save(write func(context.Context, string, ...strandline.Option) (strandline.Stamp, error), path, level string, timeoutMillis int64) (*Stamp, error) {
	opts, err := readOptions(level)
	if err != nil {
		return nil, err
	}
	return within(s.node, millis(timeoutMillis), abandoning(func(ctx context.Context) (*Stamp, error) {
		stamp, err := write(ctx, path, opts...)
		if err != nil {
			return nil, err
		}
		return stampFrom(stamp), nil
	}))
}

// Restore puts an export's data back, in one commit, and keeps the members. It returns the commit's position.
func (s *Strand) Restore(path string, timeoutMillis int64) (int64, error) {
	return within(s.node, millis(timeoutMillis), func(ctx context.Context) (int64, error) {
		position, err := s.strand.Restore(ctx, path)
		return int64(position), err
	})
}

// DoctorJSON lists, in plain words, whatever stands between the node and this strand.
func (s *Strand) DoctorJSON() (string, error) {
	return call(s, func(ctx context.Context) (string, error) { return toJSON(s.strand.Doctor(ctx), nil) })
}
