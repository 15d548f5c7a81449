package wire_test

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/wire"
)

func TestRecordOfAnotherVersionIsRefused(t *testing.T) {
	record := wire.Marshal(&wire.Stamp{Run: 1})
	record[0]++
	if err := wire.Unmarshal(record, new(wire.Stamp)); err == nil || !strings.Contains(err.Error(), "upgrade") {
		t.Error("a later version gave", err)
	}
	if wire.Unmarshal(nil, new(wire.Stamp)) == nil {
		t.Error("an empty record passed")
	}
}

func TestFailureSurvivesTheWireEvenIfItsTextIsNotUTF8(t *testing.T) {
	got := new(wire.Failure)
	err := wire.Unmarshal(wire.Marshal(wire.FailureOf(&failure.Error{Code: failure.SQL, Message: "no table \xff", SQLite: 1, Statement: 2})), got)
	want := &failure.Error{Code: failure.SQL, Message: "no table \uFFFD", SQLite: 1, Statement: 2}
	if err != nil || !reflect.DeepEqual(got.Err(), error(want)) {
		t.Errorf("got %+v, %v", got, err)
	}
	if wire.FailureOf(nil).Err() != nil || !wire.FailureOf(errors.New("odd")).Is(failure.Internal) {
		t.Error("no error, or one with no code, was described wrongly")
	}
}

func TestFollowersGetAnEntryWithoutItsResults(t *testing.T) {
	batch, results := &wire.Batch{After: 7, Delta: []byte("delta")}, &wire.Results{Positions: []uint64{3}, Results: [][]byte{[]byte("rows")}}
	data := wire.MarshalEntry(batch, results)
	for want, entry := range map[*wire.Results][]byte{results: data, {}: wire.WithoutResults(data)} {
		b, err1 := wire.BatchOf(entry)
		r, err2 := wire.ResultsOf(entry)
		if err1 != nil || err2 != nil || !proto.Equal(b, batch) || !proto.Equal(r, want) {
			t.Errorf("got %v, %v, %v, %v", b, r, err1, err2)
		}
	}
	for size := range len(wire.WithoutResults(data)) {
		if _, err := wire.BatchOf(data[:size]); err == nil {
			t.Errorf("an entry cut to %d bytes passed", size)
		}
	}
}
