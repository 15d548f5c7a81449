package migration

import (
	"context"
	"errors"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
)

// overtaken is a strand that rejects a migration, and then can't be read.
type overtaken struct{ unread error }

func (s *overtaken) Progress(context.Context) (Progress, error) { return Progress{}, s.unread }

func (s *overtaken) Commit(context.Context, []byte) error {
	s.unread = failure.New(failure.NoQuorum, "nobody answers")
	return failure.New(failure.Rejected, "it follows version 0, and the strand's user_version is 1")
}

func TestARejectionThatCannotBeExplainedIsNotBlamedOnTheFile(t *testing.T) {
	_, _, err := Apply(t.Context(), new(overtaken), []Migration{{Place: Place{1, 1}, Name: "1.sql", SQL: "CREATE TABLE t(a)"}})
	if errors.Is(err, failure.Rejected) || failure.From(err).Code != failure.NoQuorum {
		t.Error("got", err)
	}
}
