// Package catchuppb holds the messages of the catch-up protocol.
package catchuppb

//go:generate protoc -Istrandline/catchuppb=. --go_out=. --go_opt=module=github.com/strandline/strandline/internal/replication/catchup/catchuppb strandline/catchuppb/catchup.proto
