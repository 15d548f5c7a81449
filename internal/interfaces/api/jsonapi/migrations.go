package jsonapi

import "github.com/strandline/strandline"

// Roles lists a strand's roles.
type Roles struct {
	Roles []strandline.Role `json:"roles"`
}

// SetRole gives a role its capabilities.
type SetRole struct {
	Can string `json:"can"`
}

// Migrate holds all of an application's migrations.
type Migrate struct {
	Migrations []strandline.Migration `json:"migrations"`
}

// MigratedAll has a result for each of the node's strands.
type MigratedAll struct {
	Strands []strandline.Migrated `json:"strands"`
}

// MigrationKey is the public key whose signed migrations any member may apply. It is empty for none, and must be given.
type MigrationKey struct {
	Key *string `json:"key"`
}
