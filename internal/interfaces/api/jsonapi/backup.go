package jsonapi

import "github.com/strandline/strandline"

// Backup asks the node to write one.
type Backup struct {
	Path string `json:"path"`
	Read Level  `json:"read,omitempty"`
}

// Recover asks for a recovery. From, unless empty, is the path of a backup.
type Recover struct {
	From string `json:"from,omitempty"`
	strandline.RecoverFromOptions
}
