package outbox

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/commit/courier"
)

func (o *Outbox) countParts() (n int) {
	_ = o.Disk.Scan(storeKey(o.Strand, byPart), storeKey(o.Strand, byPart+1), func(_, _ []byte) bool { n++; return true })
	return n
}

func TestALargeProgramIsStoredInPartsAndSentWholeOrNotAtAll(t *testing.T) {
	o, program := openOffline(t), make([]byte, 3*partBytes+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(program)
	change := func(key, value []byte) {
		batch := o.Disk.NewBatch()
		if batch.Set(key, value); batch.Commit(false) != nil {
			t.Fatal("the disk failed")
		}
	}
	for number := range uint64(9) { // as a crash would leave them
		change(storeKey(o.Strand, byPart, 1, number), []byte("stray"))
	}
	o.Close()
	o.Courier = courier.New(courier.Options{})
	o, _ = Open(o.Options)
	defer o.Close()
	id, err := o.Add(t.Context(), program, "k", time.Time{})
	if again, _ := o.Add(t.Context(), program, "k", time.Time{}); err != nil || again != id || o.countParts() != 4 {
		t.Fatalf("it was queued as %s and %s, in %d parts: %v", id, again, o.countParts(), err)
	}
	if _, err := o.Add(t.Context(), program[1:], "k", time.Time{}); err == nil {
		t.Error("the key took another program")
	}
	fetched, _ := o.Get(id)
	prospects, _ := o.Prospects(o.Now())
	prospect, _ := o.Whole(prospects[0])
	_, m, _ := o.oldest(&o.waiting, func() {})
	for i, got := range [][]byte{fetched.Program, prospect.GetTransaction().GetProgram(), m.GetTransactions()[0].GetProgram()} {
		if !bytes.Equal(got, program) {
			t.Errorf("reader %d got %d other bytes", i, len(got))
		}
	}

	change(storeKey(o.Strand, byPart, 1, 2), make([]byte, partBytes))
	if _, m, _ = o.oldest(&o.waiting, func() {}); !m.GetTransactions()[0].GetCancel() || m.GetTransactions()[0].GetProgram() != nil {
		t.Error("a damaged program would be sent")
	}
}

func TestStrayPartsSpoilNoLaterWriteWhenTheEntriesBeforeThemHaveGone(t *testing.T) {
	o := openOffline(t)
	batch := o.Disk.NewBatch()
	for number := range uint64(9) { // a crash left them after a first entry, which has since been dismissed
		batch.Set(storeKey(o.Strand, byPart, 2, number), []byte("stray"))
	}
	if err := batch.Commit(false); err != nil {
		t.Fatal(err)
	}
	o.Close()
	o.Courier = courier.New(courier.Options{})
	o, _ = Open(o.Options)
	defer o.Close()
	large := bytes.Repeat([]byte{1}, partBytes+1)
	for _, program := range [][]byte{{1}, large} {
		if _, err := o.Add(t.Context(), program, "", time.Time{}); err != nil {
			t.Fatal(err)
		}
	}
	if _, m, _ := o.oldest(&o.waiting, func() {}); m.GetTransactions()[1].GetCancel() || o.countParts() != 2 {
		t.Errorf("the large write is cancelled, or the outbox has %d parts", o.countParts())
	}
}
