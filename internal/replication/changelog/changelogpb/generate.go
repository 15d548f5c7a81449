// Package changelogpb holds the records and messages of package changelog.
package changelogpb

//go:generate protoc --go_out=. --go_opt=paths=source_relative changelog.proto
