package migration

import (
	"context"
	"errors"

	"github.com/strandline/strandline/internal/basics/failure"
)

// VersionQuery reads how many migrations a strand has had.
const VersionQuery = "PRAGMA main.user_version"

// Strand is what [Apply] needs of a device.
type Strand interface {
	// Progress is a fresh read of the strand's version, and of the last migration that it ran.
	Progress(ctx context.Context) (version int64, last Place, _ error)
	Commit(ctx context.Context, program []byte) error
}

// Apply commits those of a list that a strand lacks. It returns the version that is known to be reached, and the names of
// the migrations that it committed itself, even with an error.
func Apply(ctx context.Context, s Strand, list []Migration) (version int64, applied []string, err error) {
	applied = []string{}
	version, pending, err := lacking(ctx, s, list)
	if err == nil {
		err = checkSlips(pending)
	}
	for err == nil && len(pending) > 0 {
		m := pending[0]
		switch refusal := s.Commit(ctx, m.Program()); {
		case refusal == nil:
			version, pending, applied = m.Version, pending[1:], append(applied, m.Name)
		case errors.Is(refusal, failure.Rejected): // perhaps because another device was first
			switch reached, rest, unread := lacking(ctx, s, list); {
			case unread != nil: // the rejection would pass for a fault of the file
				err = reword(unread, "migration %.100q was refused, perhaps because it had just been applied, and the strand's version can't be read to tell: %v", m.Name, unread)
			case reached >= m.Version:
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
	version, last, err := s.Progress(ctx)
	if err == nil {
		pending, err = Pending(list, version, last)
	}
	return version, pending, err
}
