package failure

import "errors"

// ErrClosed ends whatever is waiting on a strand that closes. It has no code, so that nothing inside the node takes it
// for a verdict, or for a reason to try again.
var ErrClosed = errors.New("the strand was closed on this device: the node has stopped, or is deleting or reopening it")

// Reported is [From] for an error that is leaving the node, for a client that sees only its code and text.
// A closed strand is no fault, and a client's next request finds out what has become of it. A call that may have taken
// effect before it closed is [Unfinished], and stays so.
func Reported(err error) *Error {
	f := From(err)
	if f != nil && f.Code == Internal && errors.Is(err, ErrClosed) {
		return New(Overloaded, "%v; try again", err)
	}
	return f
}
