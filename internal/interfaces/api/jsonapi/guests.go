package jsonapi

import "github.com/strandline/strandline"

// Evicted lists the strands that a host has deleted.
type Evicted struct {
	Evicted []strandline.Eviction `json:"evicted"`
}

// HostAddress is a host's new address.
type HostAddress struct {
	HostAddress string `json:"host_address"`
}
