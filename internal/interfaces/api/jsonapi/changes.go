package jsonapi

import "github.com/strandline/strandline"

// The events of a change feed.
const (
	EventCommit  = "commit"  // a Commit
	EventEnded   = "ended"   // an Ended
	EventCurrent = "current" // the end of a feed that is not followed
)

// History says for how long a strand keeps its commits. 0 is not at all, and must be given.
type History struct {
	Seconds *int64 `json:"seconds"`
}

// Commit is a [strandline.Commit] whose values keep their types. Strand is set in a feed of several.
type Commit struct {
	Strand string `json:"strand,omitempty"`
	strandline.Commit
	Changes []Change `json:"changes"`
}

// Change is likewise.
type Change struct {
	strandline.Change
	Old *Named `json:"old"`
	New *Named `json:"new"`
}

// Ended says why one of several strands' feeds has.
type Ended struct {
	Strand string `json:"strand"`
	Failure
}

// Cursors asks for the commits of all strands, each after its position or else from the start.
type Cursors struct {
	After map[string]strandline.Position `json:"after"`
}

// Undo names the commit to reverse.
type Undo struct {
	Position strandline.Position `json:"position"`
}

// PushAddress says where the device can be woken.
type PushAddress struct {
	URL string `json:"url"`
	Key string `json:"key,omitempty"`
}
