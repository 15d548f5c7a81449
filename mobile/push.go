package mobile

import "context"

// SetPushAddress has this device woken through a Web Push or UnifiedPush endpoint when a commit names its member.
// key is the subscription's VAPID secret in base64url, or empty. An empty url ends that.
func (s *Strand) SetPushAddress(url, key string) (int64, error) {
	return call(s, func(ctx context.Context) (int64, error) { return position(s.strand.SetPushAddress(ctx, url, key)) })
}
