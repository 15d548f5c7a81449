package voting

import (
	"bytes"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/wire"
)

func writes(fills ...byte) *wire.Submit {
	m := &wire.Submit{Incarnation: 7, Floor: 1, Ordered: true, JoinedAt: 3}
	for i, fill := range fills {
		m.Transactions = append(m.Transactions, &wire.Transaction{Sequence: uint64(i + 1), Program: bytes.Repeat([]byte{fill}, 3*wire.PartBytes)})
	}
	return m
}

// send gives the first count parts that the leader lacks, and returns the Submit if they complete it.
func (u *uploads) send(m *wire.Submit, count int) *wire.Submit {
	parts := wire.Parts(m, u.offer(uploader{}))
	for _, part := range parts[:min(count, len(parts))] {
		if earlier, complete := u.add(uploader{}, part); complete {
			if whole, err := wire.Assemble(earlier, part); err == nil {
				return whole
			}
		}
	}
	return nil
}

func TestAnUploadGoesOnUnlessItsWritesHaveChanged(t *testing.T) {
	for name, c := range map[string]struct {
		then        *wire.Submit
		parts, more int // that it takes to finish, and to start again after that
	}{
		"the same":             {writes(1, 2), 2, 0},
		"one more write":       {writes(1, 2, 3), 5, 0},
		"one write fewer":      {writes(1), 1, 0},
		"another first write":  {writes(9, 2), 7, 0},
		"another second write": {writes(1, 9), 2, 7},
	} {
		var u uploads
		u.send(writes(1, 2), 5)
		got := u.send(c.then, c.parts)
		if c.more > 0 {
			if got != nil {
				t.Errorf("%s: parts of two uploads were joined", name)
			}
			got = u.send(c.then, c.more)
		}
		if !proto.Equal(got, c.then) || u.parts != 0 {
			t.Errorf("%s: it did not arrive whole, or left %d parts", name, u.parts)
		}
	}
}

func TestUploadsKeepToTheirRoom(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var u uploads
		data, newcomer := make([]byte, wire.PartBytes), uploader{device: ids.Device{99}}
		fill := func(device byte, parts uint32) {
			for index := range parts {
				if u.add(uploader{device: ids.Device{device}}, &wire.Upload{Index: index, Data: data}); u.parts > maxParts {
					t.Fatal("the node holds", u.parts, "parts")
				}
			}
		}
		if fill(0, maxUploadParts+5); u.parts > maxUploadParts {
			t.Error("one upload has", u.parts, "parts")
		}
		for device := range byte(4) {
			fill(device, maxUploadParts)
		}
		if u.offer(newcomer) != nil {
			t.Error("room is offered that uploads under way have")
		}
		if time.Sleep(idleUpload); u.offer(newcomer) == nil || u.parts == 0 {
			t.Error("idle uploads did not give way, or all did")
		}
		if time.Sleep(keepUpload); u.offer(newcomer) == nil || u.parts != 0 {
			t.Error("uploads outlast their time")
		}
	})
}
