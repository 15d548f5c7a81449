package jsonapi

// Withdraw asks for an idempotency key's verdict, and makes that a rejection if it has none.
type Withdraw struct {
	Key string `json:"key"`
}
