// Package changelogpb holds the records and messages of package changelog.
package changelogpb

//go:generate protoc -Istrandline/changelogpb=. --go_out=. --go_opt=module=github.com/strandline/strandline/internal/replication/changelog/changelogpb strandline/changelogpb/changelog.proto
