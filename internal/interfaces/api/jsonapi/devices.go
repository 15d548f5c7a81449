package jsonapi

import "github.com/strandline/strandline"

// DeviceName names a device, or a member.
type DeviceName struct {
	Name string `json:"name"`
}

// DraftKey is a recovery key that has yet to be committed.
type DraftKey struct {
	Key string `json:"key,omitempty"`
}

// JoinAll asks for a lost device's place in each of its strands on a pool.
type JoinAll struct {
	Pool string `json:"pool"`
	strandline.JoinOptions
}

// Outcomes answers a request that concerns many strands.
type Outcomes struct {
	Strands []strandline.StrandOutcome `json:"strands"`
}
