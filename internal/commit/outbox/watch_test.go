package outbox

import (
	"context"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/bubble"
)

func TestWatchingCostsNoMoreThanLinearTime(t *testing.T) {
	listed := func(writes int) (total int) {
		bubble.Test(t, func(t *testing.T) {
			o := openOffline(t)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			go func() {
				for range writes {
					if _, err := o.Add(t.Context(), []byte("a program"), "", time.Time{}); err != nil {
						t.Error(err)
					}
					time.Sleep(time.Millisecond)
				}
			}()
			if err := o.Watch(ctx, func(list []Write) bool { total += len(list); return len(list) < writes }); err != nil {
				t.Errorf("the last write was never shown: %v", err)
			}
		})
		return total
	}
	if few, many := listed(500), listed(2000); many > 5*few {
		t.Errorf("500 writes were listed %d times, and 2,000 %d times", few, many)
	}
}
