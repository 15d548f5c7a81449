// Package jsonapi holds what the two ends of the JSON API share: the messages that are not already types of the
// root package, and the files through which a client finds a node. docs/http.md lists the routes.
package jsonapi

import (
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
)

// The files that a node writes in its data folder. Only their owner can read them.
const (
	// TokenFile holds the bearer token, which outlasts restarts.
	TokenFile = "api.token"
	// AddressFile holds the API's URL while the node runs.
	AddressFile = "api.address"
	// AddressLink stands in for it on a full disk. It is a symbolic link whose text is the URL, which takes no block.
	AddressLink = ".api.link"
)

// TimeoutHeader says for how many milliseconds the client will wait. Work that can't start by then is dropped.
const TimeoutHeader = "Strandline-Timeout"

// The names of server-sent events. A stream that fails ends with an EventError, which holds a [Failure].
const (
	EventResult   = "result"   // a Result
	EventOutbox   = "outbox"   // an Outbox
	EventProgress = "progress" // a strandline.Progress
	EventJoined   = "joined"   // a strandline.Status
	EventError    = "error"
)

// Level says where a read runs. The zero Level is Fresh.
type Level string

// The levels.
const (
	Fresh Level = "fresh"
	Stale Level = "stale"
	// WithQueued is Stale, with the device's queued writes run on top.
	WithQueued Level = "queued"
	Remote     Level = "remote"
	// Optimistic is for Hrana only. It is Fresh, except that BEGIN IMMEDIATE starts at once on the local snapshot.
	Optimistic Level = "optimistic"
)

// Failure is the body of every answer that is not a success.
type Failure struct {
	Error Error `json:"error"`
}

// Error explains a failure.
type Error struct {
	Code    failure.Code `json:"code"`
	Message string       `json:"message"`
	// ID names the transaction whose outcome is unknown.
	ID string `json:"id,omitempty"`
	// RecoveryKey is the new key, if the unknown outcome is that of making one.
	RecoveryKey string `json:"recovery_key,omitempty"`
	// Statement counts, from 1, the statement that failed.
	Statement int `json:"statement,omitempty"`
	// RetryAfterMs is how long to stay away after an overloaded error.
	RetryAfterMs int64 `json:"retry_after_ms,omitempty"`
	// CommittedAt is where a transaction committed under a key that is spent.
	CommittedAt uint64 `json:"committed_at,omitempty"`
}

// FailureFrom describes err.
func FailureFrom(err error) Failure {
	f := failure.Reported(err)
	return Failure{Error{
		Code: f.Code, Message: f.Message, ID: f.ID, RecoveryKey: f.RecoveryKey, Statement: f.Statement,
		RetryAfterMs: f.RetryAfter.Milliseconds(), CommittedAt: f.CommittedAt,
	}}
}

// Err is the inverse of FailureFrom.
func (f Failure) Err() error {
	e := f.Error
	return &failure.Error{
		Code: e.Code, Message: e.Message, ID: e.ID, RecoveryKey: e.RecoveryKey, Statement: e.Statement,
		RetryAfter: time.Duration(e.RetryAfterMs) * time.Millisecond, CommittedAt: e.CommittedAt,
	}
}

// Statement is one SQL statement and its arguments.
type Statement struct {
	SQL   string `json:"sql"`
	Args  Values `json:"args,omitempty"`
	Named Named  `json:"named,omitempty"`
}

// Transaction is SQL to run, or to queue, as one transaction.
type Transaction struct {
	// SQL is a whole script. With Args or Named it must be a single statement.
	SQL   string `json:"sql,omitempty"`
	Args  Values `json:"args,omitempty"`
	Named Named  `json:"named,omitempty"`
	// Statements is the alternative to SQL.
	Statements []Statement `json:"statements,omitempty"`
	// Read applies if no statement writes.
	Read Level `json:"read,omitempty"`
	// Key makes a write safe to repeat. The Idempotency-Key header does the same.
	Key string `json:"key,omitempty"`
	// Expires rejects a queued write that has not committed by then.
	Expires time.Time `json:"expires,omitzero"`
}

// Table is what one statement produced.
type Table struct {
	Columns      []string `json:"columns"`
	Rows         Rows     `json:"rows"`
	RowsAffected int64    `json:"rows_affected"`
	LastInsertID *int64   `json:"last_insert_id,omitempty"`
}

// Result is what a transaction produced. Its own Table is that of the last statement.
type Result struct {
	strandline.Stamp
	Table
	// Results has a Table for each statement, if the request listed Statements.
	Results []Table `json:"results,omitempty"`
}

// Write is an entry of the outbox, with arguments that keep their types in JSON.
type Write struct {
	strandline.Write
	Statements []Statement `json:"statements"`
}

// Create asks for a new strand.
type Create struct {
	Name string `json:"name"`
	strandline.CreateOptions
}

// Join redeems an invitation.
type Join struct {
	Link string `json:"link"`
	strandline.JoinOptions
}

// Invite asks for an invitation.
type Invite struct {
	strandline.InviteOptions
	// Lifetime is InviteOptions.Expires as people write it, such as "24h".
	Lifetime string `json:"expires,omitempty"`
}

// Grant replaces capabilities.
type Grant struct {
	Role string `json:"role,omitempty"`
	Can  string `json:"can"`
}

// Address names a relay or a host.
type Address struct {
	Address string `json:"address"`
}

// Export asks for a snapshot in a new file, at an absolute path on the node's machine.
type Export struct {
	At   *strandline.Position `json:"at,omitempty"`
	Path string               `json:"path"`
	Read Level                `json:"read,omitempty"`
}

// Restore asks for a strand's data to be replaced with a file's, at an absolute path on the node's machine.
type Restore struct {
	// At stands in for a path.
	At   *strandline.Position `json:"at,omitempty"`
	Path string               `json:"path"`
}

// Committed answers a request that made one commit.
type Committed struct {
	Position strandline.Position `json:"position"`
}

// Queued answers a request that queued a write.
type Queued struct {
	ID string `json:"id"`
}

// Outbox lists the writes that have not been dismissed, oldest first.
type Outbox struct {
	Writes []Write `json:"writes"`
}

// Strands lists a node's strands.
type Strands struct {
	Strands []strandline.Status `json:"strands"`
}

// Members lists a strand's members.
type Members struct {
	Members []strandline.Member `json:"members"`
}

// Invitations lists the invitations that can still be redeemed.
type Invitations struct {
	Invitations []strandline.Invitation `json:"invitations"`
}

// Relays lists the addresses of a strand's relays.
type Relays struct {
	Relays []string `json:"relays"`
}

// Hosts lists the ids of a strand's hosts.
type Hosts struct {
	Hosts []string `json:"hosts"`
	// Pool is the id of the pool that chooses them, if one does.
	Pool string `json:"pool,omitempty"`
}

// SlowCommits lists those of a strand.
type SlowCommits struct {
	Commits []strandline.SlowCommit `json:"commits"`
}

// Findings is the doctor's report.
type Findings struct {
	Findings []strandline.Finding `json:"findings"`
}
