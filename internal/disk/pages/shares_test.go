package pages

import (
	"errors"
	"testing"

	"github.com/strandline/strandline/internal/basics/task"
)

func TestAPanicInAShareReachesTheEncodersCaller(t *testing.T) {
	err := task.Guard(func() error {
		return eachShare(divide(nil, maxShares*keepPages), func(s *share) {
			if s.from > 0 {
				panic("a planted fault")
			}
		})
	})
	if p, ok := errors.AsType[*task.PanicError](err); !ok || p.Value != "a planted fault" {
		t.Error("got", err)
	}
}
