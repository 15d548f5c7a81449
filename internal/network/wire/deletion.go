package wire

import (
	"slices"

	"google.golang.org/protobuf/proto"
)

// With returns a deletion that has some more signatures, but for those that it has or that are nil.
func (d *Deletion) With(more ...*Signature) *Deletion {
	all := slices.Clone(d.GetSignatures())
	for _, s := range more {
		if s != nil && !slices.ContainsFunc(all, func(had *Signature) bool { return proto.Equal(had, s) }) {
			all = append(all, s)
		}
	}
	return &Deletion{Signatures: all}
}
