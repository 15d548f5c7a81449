package jsonapi

import "github.com/strandline/strandline/internal/replication/backup"

// Folder names one on the node's machine.
type Folder struct {
	Path string `json:"path"`
}

// ToBackUp lists the states of a host's guests.
type ToBackUp struct {
	Guests []backup.Guest `json:"guests"`
}

// BackedUp lists their files.
type BackedUp struct {
	Strands []backup.Saved `json:"strands"`
}
