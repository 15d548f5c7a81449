package wire

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// PartBytes is the size of every part of an upload but the last.
const PartBytes = 32 << 10

// Parts cuts up a Submit that has transactions, and leaves out the parts that the leader holds.
func Parts(m *Submit, held *Upload) (parts []*Upload) {
	data := Append(nil, &Submit{Transactions: m.GetTransactions()})
	id := xxh3.HashSeed(data[:proto.Size(&Submit{Transactions: m.GetTransactions()[:1]})], m.GetIncarnation())
	first, last := 0, len(data)/PartBytes
	if held.GetId() == id {
		first = int(min(held.GetIndex(), uint32(last)))
	}
	for i := first; i <= last; i++ {
		parts = append(parts, &Upload{Id: id, Index: uint32(i), Data: data[i*PartBytes : min((i+1)*PartBytes, len(data))]})
	}
	end, digest := parts[len(parts)-1], sha256.Sum256(data)
	end.Submit, end.Digest = new(Submit), digest[:]
	m.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if field.Name() != "transactions" {
			end.Submit.ProtoReflect().Set(field, value)
		}
		return true
	})
	return parts
}

// Assemble reverses [Parts], given the data of all the parts before the last.
func Assemble(earlier [][]byte, last *Upload) (*Submit, error) {
	data := slices.Concat(append(slices.Clip(earlier), last.GetData())...)
	if digest := sha256.Sum256(data); !bytes.Equal(digest[:], last.GetDigest()) {
		return nil, errors.New("the parts are not those of one upload")
	}
	m := last.GetSubmit()
	return m, proto.UnmarshalOptions{Merge: true}.Unmarshal(data, m)
}
