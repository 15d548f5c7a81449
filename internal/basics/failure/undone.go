package failure

import "errors"

// IsUndone reports whether err tells of a commit that a restore has undone, or may have.
func IsUndone(err error) bool { return errors.Is(err, Undone) || errors.Is(err, MaybeUndone) }
