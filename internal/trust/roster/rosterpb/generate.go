// Package rosterpb is the encoding of changes to a roster, and of a strand's settings.
package rosterpb

//go:generate protoc --go_out=. --go_opt=paths=source_relative roster.proto
