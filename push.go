package strandline

import (
	"context"

	"github.com/strandline/strandline/internal/trust/roster"
)

// SetPushAddress has this device woken through a Web Push subscription, after each commit of another device that calls
// strand_notify() with its member. key is the subscription's VAPID secret in base64url, or empty. An empty url ends that.
// It works only while the strand's leader allows the url's origin: see [Config.PushOrigins].
func (s *Strand) SetPushAddress(ctx context.Context, url, key string) (Position, error) {
	op, err := roster.SetPushAddress(url, key)
	if err != nil {
		return 0, err
	}
	return positionOf(s.held.Change(ctx, op))
}
