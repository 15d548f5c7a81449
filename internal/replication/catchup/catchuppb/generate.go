// Package catchuppb holds the messages of the catch-up protocol.
package catchuppb

//go:generate protoc --go_out=. --go_opt=paths=source_relative catchup.proto
