package sequencer

import (
	"bytes"
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/ledger"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestWhatIsLeftOfAStrandNeverCallsACommitRejected(t *testing.T) {
	pool := engine.NewPool("")
	t.Cleanup(pool.Close)
	writer, err := pool.NewWriter(pages.Empty{})
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	const written, kept, member = 500, 40, "ada"
	phone := ids.Device{1}
	write := func(key string, madeAfter uint64) *wire.Transaction {
		return &wire.Transaction{Sequence: 9, Key: key, Program: []byte(key), MadeAfter: &wire.Moment{Position: madeAfter}}
	}
	m := &wire.Remains{Position: written + 1, Devices: []*wire.Remains_Device{{Id: phone[:], Member: member}}}
	if err := writer.System(func(s programs.System) error {
		var book ledger.Book
		err := CreateTables(s)
		for position := uint64(1); position <= written; position++ {
			tx := write(fmt.Sprint(position), 0)
			terms := ledger.Terms{Now: time.Unix(1e9, 0), Life: time.Hour}
			err = cmp.Or(err, book.Record(s, member, tx, &ledger.Facts{Write: ledger.WriteOf(tx, true)}, &wire.Verdict{Position: position, Results: []byte("a row")}, true, terms))
		}
		return cmp.Or(err, readKeys(t.Context(), s, new(roster.Roster), m, kept))
	}); err != nil {
		t.Fatal(err)
	}
	if len(m.GetKeys()) != kept || bytes.Contains(wire.Marshal(m), []byte("a row")) {
		t.Fatalf("what is left is %v", m)
	}
	want := func(from ids.Device, tx *wire.Transaction, position uint64, code failure.Code) {
		t.Helper()
		v := Settle(m, from, &wire.Submit{Incarnation: 7, Ordered: true, Transactions: []*wire.Transaction{tx}}).GetVerdicts()[0]
		if v.GetPosition() != position || v.GetFailure().GetCode() != string(code) {
			t.Errorf("the write %q got %v, want position %d and code %q", tx.GetKey(), v, position, code)
		}
	}
	for position := uint64(1); position <= written; position++ {
		if tx := write(fmt.Sprint(position), position-1); position > written-kept {
			want(phone, tx, position, "")
		} else {
			want(phone, tx, 0, failure.Spent)
		}
	}
	want(phone, write("new", written-kept), 0, failure.Removed)
	want(ids.Device{2}, write(fmt.Sprint(written), written), 0, failure.Removed)
	other := write(fmt.Sprint(written), written)
	other.Program = []byte("another write")
	want(phone, other, 0, failure.Removed)

	want(phone, write("", 0), 0, failure.Removed)
	m.LacksRuns = true
	want(phone, write("", 0), 0, failure.Spent)
	m.Runs = []*wire.Remains_Run{{Name: sessionName{device: phone, incarnation: 7}.unread().name, Floor: 9}}
	want(phone, write("", 0), 0, failure.Removed)
	m.Runs[0].Floor++ // as a phone finds that was restored from a backup
	want(phone, write("", 0), 0, failure.Spent)
}
