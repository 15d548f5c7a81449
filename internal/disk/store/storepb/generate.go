// Package storepb holds the messages that package store writes to disk.
package storepb

//go:generate protoc --go_out=. --go_opt=paths=source_relative store.proto
