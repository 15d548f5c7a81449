package store

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
)

var errBadRecord = fmt.Errorf("%w: a record of the node's log is not as it was written", ErrDamaged)

// logRecord is the payload of a frame: one change to one strand's log. It has the whole state that follows, so that
// replaying it twice does no harm.
type logRecord struct {
	strand ids.Strand
	state  *wire.LogState
	// entry, unless nil, is the last of that state. It replaces all that came after the entry that prev names.
	entry               *raftpb.Entry
	prevIndex, prevTerm uint64
}

func (r logRecord) appendTo(b []byte) []byte {
	s := r.state
	b = appendNumbers(append(b, r.strand[:]...), s.GetTerm(), s.GetVote(), s.GetCommit(), s.GetBaseIndex(), s.GetBaseTerm(),
		s.GetLastIndex(), s.GetLastTerm(), s.GetBytes(), uint64(s.GetDivergence()), s.GetLeaptTo())
	if r.entry == nil {
		return b
	}
	return append(appendNumbers(b, r.prevIndex, r.prevTerm, uint64(r.entry.GetType())), r.entry.GetData()...)
}

// decodeRecord returns a record whose entry shares the payload.
func decodeRecord(payload []byte) (r logRecord, err error) {
	if len(payload) < len(r.strand) {
		return r, errBadRecord
	}
	in := numbers{rest: payload[copy(r.strand[:], payload):]}
	r.state = &wire.LogState{
		Term: in.next(), Vote: in.next(), Commit: in.next(), BaseIndex: in.next(), BaseTerm: in.next(),
		LastIndex: in.next(), LastTerm: in.next(), Bytes: in.next(), Divergence: wire.LogState_Divergence(in.next()), LeaptTo: in.next(),
	}
	base, last := r.state.GetBaseIndex(), r.state.GetLastIndex()
	if len(in.rest) > 0 {
		r.entry = &raftpb.Entry{Index: new(last), Term: new(r.state.GetLastTerm())}
		r.prevIndex, r.prevTerm = in.next(), in.next()
		if kind := raftpb.EntryType(in.next()); kind != raftpb.EntryNormal {
			r.entry.Type = &kind
		}
		if len(in.rest) > 0 {
			r.entry.Data = in.rest
		}
	}
	if in.short || base > last || (r.entry != nil && (r.prevIndex < base || r.prevIndex >= last)) {
		return logRecord{}, errBadRecord
	}
	return r, nil
}

func appendNumbers(b []byte, values ...uint64) []byte {
	for _, v := range values {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

// numbers reads what appendNumbers wrote. Once that has run short, it gives zeros.
type numbers struct {
	rest  []byte
	short bool
}

func (n *numbers) next() uint64 {
	v, size := binary.Uvarint(n.rest)
	if size <= 0 {
		n.rest, n.short = nil, true
		return 0
	}
	n.rest = n.rest[size:]
	return v
}

// cloneState is several times quicker than [proto.Clone], and is called for each entry.
func cloneState(s *wire.LogState) *wire.LogState {
	return &wire.LogState{
		Term: s.GetTerm(), Vote: s.GetVote(), Commit: s.GetCommit(), BaseIndex: s.GetBaseIndex(), BaseTerm: s.GetBaseTerm(),
		LastIndex: s.GetLastIndex(), LastTerm: s.GetLastTerm(), Bytes: s.GetBytes(), Divergence: s.GetDivergence(), LeaptTo: s.GetLeaptTo(),
	}
}

func hasEntries(s *wire.LogState) bool { return s.GetLastIndex() > s.GetBaseIndex() }

// isBlank reports whether a state is that of a strand which was never stored, or has been erased.
func isBlank(s *wire.LogState) bool {
	return s.GetTerm()|s.GetVote()|s.GetLastIndex() == 0 && s.GetDivergence() == wire.LogState_NONE
}
