// Package rosterpb is the encoding of changes to a roster, and of a strand's settings.
package rosterpb

//go:generate protoc -Istrandline/rosterpb=. --go_out=. --go_opt=module=github.com/strandline/strandline/internal/trust/roster/rosterpb strandline/rosterpb/roster.proto
