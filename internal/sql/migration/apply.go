package migration

import (
	"context"
	"errors"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
)

// VersionQuery reads how many migrations a strand has had.
const VersionQuery = "PRAGMA main.user_version"

// Progress is how far a strand has been migrated.
type Progress struct {
	Version int64
	// Last is the last migration that it ran.
	Last    Place
	Skipped Skipped
}

// Strand is what [Apply] needs of a device.
type Strand interface {
	// Progress is a fresh read.
	Progress(ctx context.Context) (Progress, error)
	Commit(ctx context.Context, program []byte) error
}

// Apply commits those of a list that a strand lacks. It returns the version that is known to be reached, and the names of
// the migrations that it committed itself, even with an error.
func Apply(ctx context.Context, s Strand, list []Migration) (version int64, applied []string, err error) {
	applied = []string{}
	version, pending, err := lacking(ctx, s, list)
	if err == nil {
		err = checkSlips(slices.DeleteFunc(slices.Clone(pending), func(m Migration) bool { return m.Version <= version }))
	}
	for err == nil && len(pending) > 0 {
		m := pending[0]
		switch refusal := s.Commit(ctx, m.Program()); {
		case refusal == nil:
			if m.Version > version || m.changesRoles() {
				applied = append(applied, m.Name)
			}
			version, pending = max(version, m.Version), pending[1:]
		case errors.Is(refusal, failure.Rejected): // perhaps because another device was first
			switch reached, rest, unread := lacking(ctx, s, list); {
			case unread != nil: // the rejection would pass for a fault of the file
				err = reword(unread, "migration %.100q was refused, perhaps because it had just been applied, and the strand's version can't be read to tell: %v", m.Name, unread)
			case reached >= m.Version && (len(rest) == 0 || rest[0].Version > m.Version):
				version, pending = reached, rest
			default:
				err = InFile(m.Name, refusal)
			}
		default:
			err = InFile(m.Name, refusal)
		}
	}
	if err != nil && len(applied) > 0 {
		err = reword(err, "%s. Those before it are committed, and the strand is at version %d", err, version)
	}
	return version, applied, err
}

func lacking(ctx context.Context, s Strand, list []Migration) (version int64, pending []Migration, err error) {
	had, err := s.Progress(ctx)
	if err == nil {
		pending, err = Pending(list, had.Version, had.Last)
	}
	if err == nil {
		pending, err = had.Skipped.before(pending, list, had.Version)
	}
	return had.Version, pending, err
}
