package link

import "context"

type awaitedKey struct{}

// Awaited marks lookups that must not queue behind the node's others, since their caller takes a delay for a relay's silence.
func Awaited(ctx context.Context) context.Context { return context.WithValue(ctx, awaitedKey{}, true) }

// IsAwaited reports whether ctx comes from [Awaited].
func IsAwaited(ctx context.Context) bool { return ctx.Value(awaitedKey{}) != nil }
