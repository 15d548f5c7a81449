package sequencer

import (
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/ledger"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/sql/programs"
)

const (
	// recentBytes is the size of each of the two generations of results kept in memory.
	recentBytes = 4 << 20
	// backfillEntries is how far back a new leader looks for its predecessor's results while other transactions wait.
	backfillEntries = 4096
)

// recentResults lets a transaction that is sent again get its rows as well as its position.
// Every write has results, which would swell the database and the feeds. So they ride in the voters' log, and are read back
// only when asked for.
type recentResults struct {
	replica      *replica.Replica
	newer, older map[uint64][]byte // by position
	bytes        int
	inherited    map[uint64][]byte
}

func (r *recentResults) remember(position uint64, results []byte) {
	const overhead = 64
	if len(results) == 0 {
		return
	}
	if r.newer == nil || r.bytes > recentBytes {
		r.newer, r.older, r.bytes = map[uint64][]byte{}, r.newer, 0
	}
	r.newer[position] = results
	r.bytes += overhead + len(results)
}

// findResults returns nil if neither the log nor the transaction's key has the results of its verdict.
func (h *head) findResults(j *job, v *wire.Verdict) ([]byte, error) {
	if j.tx.GetKey() != "" {
		e, err := h.keyEntry(j, h.roster.Devices.Get(j.from).Member)
		if results := e.ResultsOf(ledger.WriteOf(j.tx, false), v, h.open.now); results != nil || err != nil {
			return results, err
		}
	}
	if v.GetFailure() != nil { // the position of a rejection is that of another's commit
		return nil, nil
	}
	return h.memory.results(v.GetPosition())
}

// results returns nil if they are no longer kept.
func (m *memory) results(position uint64) ([]byte, error) {
	r := &m.recentResults
	for _, kept := range []map[uint64][]byte{r.newer, r.older} {
		if results := kept[position]; results != nil {
			return results, nil
		}
	}
	if results, err := m.storedResults(position); results != nil || err != nil {
		return results, err
	}
	if r.inherited == nil {
		r.inherited = map[uint64][]byte{}
		if err := r.backfill(); err != nil {
			r.inherited = nil
			return nil, err
		}
	}
	return r.inherited[position], nil
}

func (r *recentResults) backfill() error {
	entries, bytes := 0, 0
	return r.replica.PastResults(func(_ uint64, kept *wire.Results) bool {
		for i, results := range kept.GetResults() {
			r.inherited[kept.GetPositions()[i]] = results
			bytes += len(results)
		}
		entries++
		return entries < backfillEntries && bytes < 4*recentBytes
	})
}

// wantsResults reports whether a transaction's verdict should wait while its results are sought.
func (j *job) wantsResults() bool {
	if j.tx.RunsNothing() {
		return j.tx.GetKey() != "" && !j.submit.GetOrdered() // the key's outcome is asked for
	}
	return !j.submit.GetOrdered() && !programs.ShowedAll(j.tx.GetProgram())
}

// seekResults tells the verdicts that lack their results, once those have been sought in all the voters' logs.
// Their transactions are held meanwhile, so the devices wait.
func (s *Sequencer) seekResults(lacking map[ids.Device]*wire.Verdicts, index uint64) {
	var positions []uint64
	for _, list := range lacking {
		for _, v := range list.GetVerdicts() {
			positions = append(positions, v.GetPosition())
		}
	}
	s.SeekResults(index, positions, func(found map[uint64][]byte) {
		for _, list := range lacking {
			list.Index, list.TimeMs = index, s.Time().UnixMilli()
			for _, v := range list.GetVerdicts() {
				v.Results = found[v.GetPosition()]
				v.ResultsLost = v.GetResults() == nil
			}
		}
		s.tell(lacking)
	})
}
