package jsonapi

// KeyLifetime is how long a strand remembers an idempotency key.
type KeyLifetime struct {
	Seconds int32 `json:"seconds"`
}
