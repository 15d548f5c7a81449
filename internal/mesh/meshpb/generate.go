// Package meshpb holds the messages with which two devices set up paths.
package meshpb

//go:generate protoc --go_out=. --go_opt=paths=source_relative mesh.proto
