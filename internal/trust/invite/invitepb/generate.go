// Package invitepb is the encoding of an invitation link.
package invitepb

//go:generate protoc -Istrandline/invitepb=. --go_out=. --go_opt=module=github.com/strandline/strandline/internal/trust/invite/invitepb strandline/invitepb/invite.proto
