package jsonapi

// KeyLifetime is how long a strand remembers an idempotency key.
type KeyLifetime struct {
	Seconds int32 `json:"seconds"`
}

// Forgetting is the standing order to forget idempotency keys once they are spent.
type Forgetting struct {
	Always *bool `json:"always"`
}
