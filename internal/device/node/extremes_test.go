package node_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/catchup/catchuppb"
	"github.com/strandline/strandline/internal/strands/strand"
)

// extremes fills messages with values at the ends of their ranges, and with some that mean something to the strand.
type extremes struct {
	*rand.Rand
	numbers []uint64
	blobs   [][]byte
}

func (x extremes) fill(m protoreflect.Message, depth int) {
	fields := m.Descriptor().Fields()
	for _, i := range x.Perm(fields.Len()) {
		f := fields.Get(i)
		if oneOf := f.ContainingOneof(); oneOf != nil && !oneOf.IsSynthetic() {
			if m.WhichOneof(oneOf) != nil {
				continue
			}
		} else if x.IntN(3) == 0 || depth == 0 && f.Message() != nil {
			continue
		}
		if !f.IsList() {
			m.Set(f, x.value(f, m.NewField(f), depth))
			continue
		}
		for list := m.Mutable(f).List(); x.IntN(3) > 0; {
			list.Append(x.value(f, list.NewElement(), depth))
		}
	}
}

func (x extremes) value(f protoreflect.FieldDescriptor, empty protoreflect.Value, depth int) protoreflect.Value {
	n := x.numbers[x.IntN(len(x.numbers))]
	switch empty.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(x.IntN(4) > 0)
	case uint64:
		return protoreflect.ValueOf(n)
	case int64:
		return protoreflect.ValueOf(int64(n))
	case uint32:
		return protoreflect.ValueOf(uint32(n))
	case int32:
		return protoreflect.ValueOf(int32(n))
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(n))
	case string:
		return protoreflect.ValueOf([]string{"", "k", "SELECT 1", "\x00"}[x.IntN(4)])
	case []byte:
		if f.Name() == "pages" {
			request := new(catchuppb.Request)
			x.fill(request.ProtoReflect(), 2)
			encoded, _ := proto.Marshal(request) // its strings are valid
			return protoreflect.ValueOf(encoded)
		}
		return protoreflect.ValueOf(x.blobs[x.IntN(len(x.blobs))])
	}
	x.fill(empty.Message(), depth-1)
	return empty
}

// Nothing that a stranger or a member who may only read can say may crash a node, change the data or stop commits.
func TestWellFormedMessagesWithExtremeFieldsDoNoHarm(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			run(t, 2, 1, func(c *cluster) {
				honest, reader, id := c.devices[:3], c.join("read"), c.devices[0].strand().ID()
				for round := range 3 {
					position := honest[round].mustExec(increment).Position
					x := extremes{
						Rand:    rand.New(rand.NewPCG(seed, uint64(round))),
						numbers: []uint64{0, 1, 2, position, position + 9, math.MaxInt32, math.MaxUint32, math.MaxInt64, 1 << 63, math.MaxUint64 - 1, math.MaxUint64},
						blobs:   [][]byte{nil, {0}, {1, 0xff}, id[:], reader.id[:], honest[0].id[:], make([]byte, 64), reader.program("SELECT 1"), reader.program(increment)},
					}
					for i := range 1500 {
						e := new(wire.Envelope)
						if x.fill(e.ProtoReflect(), 4); i%2 == 0 { // calls have the most kinds
							e.Body = &wire.Envelope_Call{Call: new(wire.Call)}
							x.fill(e.GetCall().ProtoReflect(), 3)
						}
						if e.Strand = id[:]; x.IntN(8) > 0 {
							e.History, e.Checksum = 0, nil
							if call := e.GetCall(); call != nil {
								call.History = 0
							}
						}
						from := []ids.Device{{1}, reader.id, reader.id}[x.IntN(3)]
						for _, d := range honest {
							d.node.Receive(from, link.Urgent, wire.Marshal(e))
						}
						time.Sleep(time.Millisecond)
					}
					for _, d := range honest {
						d.wantCount(strand.Fresh, int64(round+1))
						if status := d.strand().Status(); len(status.Storage) != 2 || !status.Ready {
							c.Fatalf("%s is left as %+v", d.name, status)
						}
					}
				}
			})
		})
	}
}
