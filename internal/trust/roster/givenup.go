package roster

// GivenUp reports whether this is a recovered history, and an admin has chosen the one that it went on from.
func (r *Roster) GivenUp() bool { return r.Shut() == errGivenUp } //nolint:errorlint // any failure with its code would match
