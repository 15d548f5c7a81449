package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/interfaces/api/client"
)

func (a *app) keyLifetimeCommand() *cobra.Command {
	return &cobra.Command{
		Use: "key-lifetime NAME [TIME]", Short: "Show or change how long an idempotency key gives its outcome",
		Long: `Shows or changes how long an idempotency key gives its first outcome again: from 1h to 30d, which is the default.
After that the key is spent. A write under it is not run, and fails with "spent", until "forget-keys" makes it free.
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

func (a *app) forgetKeysCommand() *cobra.Command {
	return &cobra.Command{
		Use: "forget-keys NAME [always|never|once]", Short: "Have a strand forget spent idempotency keys, to get their room back",
		Long: `A strand keeps every idempotency key, at about 27 bytes each, so that no repeat can ever run twice. An admin can have it
forget those that are spent, which are past their "key-lifetime". A direct write under a forgotten key runs as a new one.

  always   forgets each key soon after it is spent. A keyed write is refused as "spent" if it was queued
           on a device that has been out of touch for longer than a key's life. Busy strands should use this.
  never    ends that order. This is the default.
  once     forgets all that are spent now. Keyed writes that wait in any outbox are then refused as "spent",
           and so are those that a device queues before it has heard of this.

Once keys have been dropped, a device of an earlier release can't queue under keys of its own until it is upgraded.
So "always" drops none until no such device has done that for 30 days.

With none of these, it shows whether the strand has the order.`,
		Example: "  strandline forget-keys market always",
		Args:    arguments(1, 2), ValidArgsFunction: a.completing(strandNames, words("always", "never", "once")),
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			policy := map[bool]string{true: "%s forgets keys once they are spent.", false: "%s keeps spent keys."}
			if len(args) == 1 {
				always, stale, err := freshIfAble(ctx, a, s.ForgetsKeys)
				if err != nil {
					return err
				}
				return a.tell(object{"always": always, "stale": stale}, policy[always], args[0])
			}
			switch args[1] {
			case "always", "never":
				always := args[1] == "always"
				position, err := s.KeepForgettingKeys(ctx, always)
				if err != nil {
					return err
				}
				return a.tell(object{"always": always, "position": position}, "From now on, "+policy[always], args[0])
			case "once":
				position, err := s.ForgetKeys(ctx)
				if err != nil {
					return err
				}
				return a.tell(object{"position": position}, "%s has forgotten its spent keys, at position %d.", args[0], position)
			}
			return usagef("%q is not always, never or once", args[1])
		}),
	}
}
