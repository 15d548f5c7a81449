package strandline

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/lists"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/operations/doctor"
	"github.com/strandline/strandline/internal/replication/catchup"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/strands/strand"
)

// State sums up what a replica can do.
type State string

// The states of a replica.
const (
	Ready      State = "ready"
	CatchingUp State = "catching_up"
	Removed    State = "removed"
)

// Status describes one strand as this device sees it.
type Status struct {
	Strand   string   `json:"strand"`
	ID       string   `json:"id"`
	Device   string   `json:"device"`
	Member   string   `json:"member"`
	Can      string   `json:"can"`
	State    State    `json:"state"`
	Position Position `json:"position"`
	// Level is the strand's. Only a program of that level leads it, and one below it may be refused with [ErrUpgradeRequired].
	Level int `json:"level"`
	// NoCopy says that the device keeps no replica, so that it has no position, checksum or size.
	NoCopy bool `json:"no_copy,omitempty"`
	// Confined says that its member reads only through select capabilities, so that it can keep none.
	Confined bool `json:"confined"`
	// Kept lists the views that stale reads can use: see [Strand.KeepViews]. The position and size are then theirs.
	Kept []string `json:"kept"`
	// Deleted says that it is [Removed] because an admin has deleted the strand.
	Deleted bool `json:"deleted,omitempty"`
	// Checksum is equal on replicas that hold the same state.
	Checksum string `json:"checksum"`
	Bytes    int64  `json:"bytes"`
	// Leader is the id of the device last known to lead, or "".
	Leader string `json:"leader"`
	// Storage holds the ids of the voting devices.
	Storage []string `json:"storage"`
	// Queued counts the writes in the outbox that are not settled.
	Queued  int       `json:"queued"`
	CatchUp *Progress `json:"catch_up,omitempty"`
	// Migration is set while a large migration or restore is under way, and until its old pages have been cleared.
	Migration *MigrationProgress `json:"migration,omitempty"`
	// RestoredAt is the position of the last restore, or 0. Restores has the last 256, oldest first.
	RestoredAt Position  `json:"restored_at,omitempty"`
	Restores   []Restore `json:"restores,omitempty"`
	// Paths says how each other storage device is reached, by its id.
	Paths    map[string]Path `json:"paths,omitempty"`
	Relays   []RelayState    `json:"relays,omitempty"`
	Warnings []string        `json:"warnings,omitempty"`
}

// Path describes how a peer is reached.
type Path = link.Path

// RelayState describes this device's standing with one relay.
type RelayState = link.RelayState

// Progress describes a copy that is under way.
type Progress struct {
	DoneBytes  int64 `json:"done_bytes"`
	TotalBytes int64 `json:"total_bytes"`
	// PeerBytes is the part of DoneBytes that came from devices other than storage, and DirectBytes the part that no relay carried.
	PeerBytes   int64 `json:"peer_bytes,omitempty"`
	DirectBytes int64 `json:"direct_bytes,omitempty"`
	// Left estimates the time to go. It is 0 when unknown.
	Left time.Duration `json:"left_ns,omitempty"`
	// WaitingForWiFi says that the copy has paused until the device is on a network that isn't metered.
	WaitingForWiFi bool `json:"waiting_for_wifi,omitempty"`
	// WaitingForRoom says that it has paused for lack of disk. If the strand would fit in place of the old copy, a warning
	// says so: call [Strand.DropCopy] and then [Strand.FetchCopy].
	WaitingForRoom bool `json:"waiting_for_room,omitempty"`
}

func progressOf(p *catchup.Progress) *Progress {
	if p == nil {
		return nil
	}
	return &Progress{
		DoneBytes: int64(p.Done), TotalBytes: int64(p.Total), PeerBytes: int64(p.FromPeers), DirectBytes: int64(p.Direct),
		Left: p.Left, WaitingForWiFi: p.Metered, WaitingForRoom: p.Full || p.NoRoom != nil,
	}
}

// MigrationProgress describes a migration or restore that is too large for one step.
type MigrationProgress struct {
	// Stage is "preparing" while the leader runs the SQL, "writing" while the new pages go to the storage devices,
	// and "clearing" once it has committed or failed.
	Stage string `json:"stage"`
	// DoneBytes have been prepared or written. TotalBytes are to be written, or have yet to be cleared.
	DoneBytes  int64 `json:"done_bytes"`
	TotalBytes int64 `json:"total_bytes"`
}

func migrationProgressOf(p engine.Progress) *MigrationProgress {
	done, total := int64(p.Done)*pages.Size, int64(p.Total)*pages.Size
	switch {
	case total > 0:
		return &MigrationProgress{"writing", done, total}
	case done > 0:
		return &MigrationProgress{"preparing", done, 0}
	case p.Parked > 0:
		return &MigrationProgress{"clearing", 0, int64(p.Parked) * pages.Size}
	}
	return nil
}

// reachTime is how long Status waits to hear who leads.
const reachTime = time.Second

// Status reports what the device knows now. If it hasn't heard of a leader lately, it asks first, for up to a second.
func (s *Strand) Status(ctx context.Context) (Status, error) {
	if !s.strand().Node.Suspended() && !s.strand().Removed() {
		reach, cancel := context.WithTimeout(ctx, reachTime)
		defer cancel()
		err := s.strand().Reach(reach)
		if err == nil && s.strand().KeepsNoCopy() { // which gets no commits, and so no news of a restore
			err = s.strand().RenewOutline(reach)
		}
		if errors.Is(err, strand.ErrClosed) {
			return Status{}, err
		}
	}
	status := s.status()
	if status.Migration != nil {
		s.strand().FollowProgress()
	}
	status.Warnings = append(status.Warnings, s.strand().Quarantined()...)
	return status, nil
}

func (s *Strand) status() Status {
	known := doctor.ReportOn(s.held)
	status := Status{
		Strand: known.Name, ID: s.ID(), Device: known.Device.String(), Member: s.Member(), State: CatchingUp, Level: int(known.Level),
		NoCopy: known.NoCopy, Confined: s.strand().IsConfined(), Kept: append([]string{}, known.Kept...), Deleted: known.Deleted,
		Position: known.Position, Checksum: fmt.Sprintf("%016x", known.Checksum), Bytes: known.Bytes,
		Storage: lists.Map(known.Storage, ids.Device.String), Queued: known.Queued, CatchUp: progressOf(known.CatchUp),
		Paths: map[string]Path{}, Relays: known.Relays, Warnings: known.Warnings, Migration: migrationProgressOf(known.Overhaul),
	}
	if known.Removed {
		status.State = Removed
	} else if known.Ready && known.CatchUp == nil {
		status.State = Ready
	}
	if !known.Leader.IsZero() {
		status.Leader = known.Leader.String()
	}
	if r, err := s.strand().Roster(); err == nil && !known.Removed {
		_, can, _ := r.Authority(known.Device) // none until the replica has reached this device's joining
		status.Can, status.RestoredAt = can.String(), r.Restores.Latest()
		for _, restore := range r.Restores {
			status.Restores = append(status.Restores, restoreOf(restore))
		}
	}
	for d, path := range known.Paths {
		status.Paths[d.String()] = path
	}
	return status
}

// NodeStatus describes a node.
type NodeStatus struct {
	Device      string       `json:"device"`
	HostAddress string       `json:"host_address,omitempty"`
	Relays      []RelayState `json:"relays"`
	Strands     []Status     `json:"strands"`
	// Level is that of the node's program.
	Level int `json:"level"`
	// Warnings name the strands that can't be opened, and so are not listed.
	Warnings []string `json:"warnings,omitempty"`
}

// Status reports on the node and all its strands, without using the network.
func (n *Node) Status(ctx context.Context) (NodeStatus, error) {
	if err := n.node().AwaitAllOpen(ctx, true); err != nil {
		return NodeStatus{}, err
	}
	var warnings []string
	for _, u := range n.node().Unopened() {
		warnings = append(warnings, u.Err().Error())
	}
	return NodeStatus{
		Device: n.Device(), HostAddress: n.HostAddress(), Warnings: warnings, Level: n.level(),
		Relays: append([]RelayState{}, n.node().Network().Relays(ids.Strand{})...), Strands: lists.Map(n.Strands(), (*Strand).status),
	}, ctx.Err()
}

func (n *Node) level() int { return int(n.node().Network().Level(n.node().Device())) }
