package cli

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
)

func TestAListWithNoCopyToFallBackOnGivesTheOutage(t *testing.T) {
	var notes strings.Builder
	errs := map[client.Level]error{client.Fresh: failure.New(failure.NoQuorum, "no majority"), client.Stale: failure.New(failure.Invalid, "no copy")}
	_, _, err := freshIfAble(t.Context(), &app{stderr: &notes}, func(_ context.Context, level client.Level) (int, error) { return 0, errs[level] })
	if !errors.Is(err, failure.NoQuorum) || notes.Len() > 0 {
		t.Errorf("it gave %v, and said %q", err, &notes)
	}
}
