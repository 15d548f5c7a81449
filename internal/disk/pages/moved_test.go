package pages_test

import (
	"math/rand/v2"
	"testing"

	"github.com/strandline/strandline/internal/disk/pages"
)

func TestBytesThatMoveOutOfEmptiedPagesAreNotSentAgain(t *testing.T) {
	const count, shift = 200, 13
	bytes := make([]byte, (count+1)*pages.Size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(bytes)
	base := pages.Overlay{Base: pages.Empty{}, Changes: pages.Changes{Count: count, Pages: map[uint32]*pages.Page{}}}
	moved := pages.Changes{Count: 2 * count, Pages: map[uint32]*pages.Page{}}
	for n := range uint32(count) {
		base.Changes.Pages[n] = (*pages.Page)(bytes[n*pages.Size:])
		moved.Pages[n], moved.Pages[count+n] = pages.Blank, (*pages.Page)(bytes[n*pages.Size+shift:])
	}
	delta, want, err := new(pages.Encoder).Encode(base, 0, moved)
	if err != nil || len(delta) > count*20 {
		t.Fatal("the delta takes", len(delta), "bytes:", err)
	}
	if _, got, err := pages.Decode(base, 0, delta); err != nil || got != want {
		t.Error("it decodes to other pages:", err)
	}
}
