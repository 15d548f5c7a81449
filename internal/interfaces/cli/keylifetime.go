package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/interfaces/api/client"
)

func (a *app) keyLifetimeCommand() *cobra.Command {
	return &cobra.Command{
		Use: "key-lifetime NAME [TIME]", Short: "Show or change how long a strand remembers idempotency keys",
		Long: `Shows or changes how long a strand remembers idempotency keys: from 1h to 30d, which is the default.
Each takes about 27 bytes on every device, for twice that time. A write that is made after its key's time is a new one,
and a keyed write that waits in the outbox for about that long is rejected. So choose longer than members stay offline.
A change takes an admin, and applies to keys that are used after it.`,
		Example: "  strandline key-lifetime market 2d",
		Args:    arguments(1, 2), ValidArgsFunction: a.completing(strandNames),
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			if len(args) == 1 {
				life, stale, err := freshIfAble(ctx, a, s.KeyLifetime)
				if err != nil {
					return err
				}
				return a.tell(object{"seconds": life.Seconds(), "stale": stale}, "Keys of %s last %s.", args[0], (*lifetime)(&life))
			}
			var life time.Duration
			if err := (*lifetime)(&life).Set(args[1]); err != nil {
				return usagef("%q is no TIME: %v", args[1], err)
			}
			life = life.Truncate(time.Second)
			position, err := s.SetKeyLifetime(ctx, life)
			if err != nil {
				return err
			}
			return a.tell(object{"seconds": life.Seconds(), "position": position}, "From now on, keys of %s last %s.", args[0], (*lifetime)(&life))
		}),
	}
}
