// Package storepb holds the messages that package store writes to disk.
package storepb

//go:generate protoc -Istrandline/storepb=. --go_out=. --go_opt=module=github.com/strandline/strandline/internal/disk/store/storepb strandline/storepb/store.proto
