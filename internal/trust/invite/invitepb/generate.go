// Package invitepb is the encoding of an invitation link.
package invitepb

//go:generate protoc --go_out=. --go_opt=paths=source_relative invite.proto
