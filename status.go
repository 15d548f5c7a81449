package strandline

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/link"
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
	// Left estimates the time to go. It is 0 when unknown.
	Left time.Duration `json:"left_ns,omitempty"`
}

// Status reports what the device knows now.
func (s *Strand) Status(ctx context.Context) (Status, error) { return Status{}, errUnwired }

// NodeStatus describes a node.
type NodeStatus struct {
	Device      string       `json:"device"`
	HostAddress string       `json:"host_address,omitempty"`
	Relays      []RelayState `json:"relays"`
	Strands     []Status     `json:"strands"`
}

// Status reports on the node and all its strands.
func (n *Node) Status(ctx context.Context) (NodeStatus, error) { return NodeStatus{}, errUnwired }

// Severity grades a [Finding].
type Severity string

// The severities.
const (
	Healthy Severity = "ok"
	Warning Severity = "warning"
	Problem Severity = "problem"
)

// Finding is one conclusion of [Node.Doctor], in plain words.
type Finding struct {
	// Strand is the name of the strand concerned, or "" for the node.
	Strand   string   `json:"strand,omitempty"`
	Severity Severity `json:"severity"`
	Summary  string   `json:"summary"`
	// Advice says what to do.
	Advice string `json:"advice,omitempty"`
}

// Doctor tries to reach each strand, and explains what stands in the way. It takes a few seconds if something does.
func (n *Node) Doctor(ctx context.Context) []Finding { return nil }
