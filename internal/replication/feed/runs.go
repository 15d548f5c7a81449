package feed

import (
	"bytes"
	"errors"
	"io"
	"sync"

	"github.com/klauspost/compress/flate"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/network/wire"
)

// A leap needs the pages at its start, which nobody has kept for a phone that wakes. Its small entries travel as a run,
// which says only once what each repeats of the last, and is deflated. That saves a quarter of a payment's bytes, where
// zstd, which finds no short matches at any speed that a host can afford, saves a sixth.
const (
	minRun = 3
	// An entry over maxRunEntry has been compressed already.
	maxRunEntry = 1200
	// runLevel is the fastest that finds those matches.
	runLevel = 4
	// A run of up to plainRun bytes has too few to be worth the compressor's cold tables, and is stored as it is.
	plainRun = 800
)

var (
	deflaters = sync.Pool{New: func() any {
		w, _ := flate.NewWriter(nil, runLevel) // only a wrong level fails
		return w
	}}
	inflaters = sync.Pool{New: func() any { return flate.NewReader(nil) }}

	errRun = errors.New("malformed run of entries")
)

type inflater interface {
	io.Reader
	flate.Resetter
}

// packRuns returns consecutive entries in a shorter form, which [unpack] reverses.
func packRuns(entries []*wire.Entry) (packed []*wire.Entry) {
	for len(entries) >= minRun {
		run := leadingRun(entries)
		count := max(len(run.GetDeltas()), 1)
		if last := entries[count-1]; count >= minRun {
			packed = append(packed, &wire.Entry{Index: last.GetIndex(), Term: last.GetTerm(), Skipped: uint64(count - 1), Run: true, Data: deflate(run)})
		} else {
			packed = append(packed, entries[:count]...)
		}
		entries = entries[count:]
	}
	return append(packed, entries...)
}

// leadingRun takes the first entries that are small batches of one term, each built on the one before.
func leadingRun(entries []*wire.Entry) *wire.Run {
	run := new(wire.Run)
	for i, e := range entries {
		if raftpb.EntryType(e.GetType()) != raftpb.EntryNormal || e.GetTerm() != entries[0].GetTerm() || len(e.GetData()) > maxRunEntry {
			break
		}
		batch, err := wire.BatchOf(e.GetData())
		if i == 0 {
			run.Checksums = []uint64{batch.GetBefore()}
		}
		if err != nil || batch.GetBefore() != run.GetChecksums()[i] {
			break
		}
		run.Checksums, run.Deltas = append(run.Checksums, batch.GetAfter()), append(run.Deltas, batch.GetDelta())
		batch.Before, batch.After, batch.Delta = 0, 0, nil
		run.Rests = append(run.Rests, batch)
	}
	return run
}

func deflate(run *wire.Run) []byte {
	plain := wire.Marshal(run)
	if n := uint16(len(plain)); len(plain) <= plainRun {
		const lastStoredBlock = 1 // RFC 1951, 3.2.4
		return append([]byte{lastStoredBlock, byte(n), byte(n >> 8), ^byte(n), ^byte(n >> 8)}, plain...)
	}
	w, _ := deflaters.Get().(*flate.Writer)
	defer deflaters.Put(w)
	var out bytes.Buffer
	w.Reset(&out)
	_, _ = w.Write(plain) // a buffer takes everything
	_ = w.Close()
	return out.Bytes()
}

// unpack returns the entries that a run stands for. Any other entry, such as a leap, stands for itself.
func unpack(e *wire.Entry) ([]*raftpb.Entry, error) {
	if !e.GetRun() {
		return []*raftpb.Entry{raftEntry(e)}, nil
	}
	run, err := inflate(e.GetData())
	count := len(run.GetDeltas())
	if err != nil || count == 0 || uint64(count-1) != e.GetSkipped() || len(run.GetRests()) != count || len(run.GetChecksums()) != count+1 {
		return nil, errors.Join(errRun, err)
	}
	entries := make([]*raftpb.Entry, count)
	for i, batch := range run.GetRests() {
		batch.Before, batch.After, batch.Delta = run.GetChecksums()[i], run.GetChecksums()[i+1], run.GetDeltas()[i]
		entries[i] = raftEntry(&wire.Entry{Index: e.GetIndex() - e.GetSkipped() + uint64(i), Term: e.GetTerm(), Data: wire.MarshalEntry(batch, nil)})
	}
	return entries, nil
}

func inflate(data []byte) (*wire.Run, error) {
	const limit = 2 * messageBytes
	r, _ := inflaters.Get().(inflater)
	defer inflaters.Put(r)
	if err := r.Reset(bytes.NewReader(data), nil); err != nil {
		return nil, err
	}
	encoded, err := io.ReadAll(io.LimitReader(r, limit))
	if err != nil || len(encoded) == limit {
		return nil, errors.Join(errRun, err)
	}
	run := new(wire.Run)
	return run, wire.Unmarshal(encoded, run)
}
