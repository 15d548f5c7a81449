// Package relaypb holds the messages between a device and a relay.
package relaypb

//go:generate protoc --go_out=. --go_opt=paths=source_relative relay.proto
