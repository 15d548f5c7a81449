package jsonapi

import "github.com/strandline/strandline"

// CreatePool asks for a new pool.
type CreatePool struct {
	Name string `json:"name"`
	strandline.PoolOptions
}

// JoinPool asks a host to join a pool.
type JoinPool struct {
	Link string `json:"link"`
	strandline.JoinPoolOptions
}
