package consensus

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/strandline/strandline/internal/network/wire"
)

// rpc is one of Raft's messages, without its entries. It travels as a [raftpb.Message], which in memory would take an
// allocation for each number. The zero rpc is no message.
type rpc struct {
	kind raftpb.MessageType
	// reject refuses an append or a vote. chosen says that a candidate stands without a pre-vote.
	reject, chosen bool
	to, from, term uint64
	// at is the entry before an append's, the end of a candidate's log, or the first index of a leader's that a member has fallen behind.
	// In an acknowledgement its index is the last that the two logs share.
	// In the refusal of an append it has that append's index, and the term at hint, which is the last index that they may share.
	at           Position
	commit, hint uint64
}

// The numbers of the fields of [raftpb.Message], and of those nested in it.
const (
	kindField, toField, fromField, termField, atTermField, atIndexField = 1, 2, 3, 4, 5, 6
	entryField, commitField, snapshotField, rejectField, hintField      = 7, 8, 9, 10, 11
	contextField                                                        = 12

	entryKindField, entryTermField, entryIndexField, entryDataField = 1, 2, 3, 4
	metadataField, metadataIndexField                               = 2, 2
)

// chosenContext is how that library marks a chosen candidate's requests.
const chosenContext = "CampaignTransfer"

func (m *rpc) isAnswer() bool {
	return m.kind == raftpb.MsgAppResp || m.kind == raftpb.MsgHeartbeatResp || m.kind == raftpb.MsgPreVoteResp || m.kind == raftpb.MsgVoteResp
}

// appendTo encodes the message with some entries.
func (m *rpc) appendTo(b []byte, entries []*raftpb.Entry) []byte {
	for i, number := range [...]uint64{uint64(m.kind), m.to, m.from, m.term, m.at.Term, m.at.Index} {
		b = wire.AppendNumber(b, kindField+protowire.Number(i), number)
	}
	var room [32]byte
	for _, e := range entries {
		head := wire.AppendNumber(room[:0], entryKindField, uint64(e.GetType()))
		head = wire.AppendNumber(wire.AppendNumber(head, entryTermField, e.GetTerm()), entryIndexField, e.GetIndex())
		size := len(head) + wire.SizeOfBytes(entryDataField, len(e.GetData()))
		b = protowire.AppendVarint(protowire.AppendTag(slices.Grow(b, size+len(room)), entryField, protowire.BytesType), uint64(size))
		b = wire.AppendBytes(append(b, head...), entryDataField, e.GetData())
	}
	b = wire.AppendNumber(b, commitField, m.commit)
	switch {
	case m.kind == raftpb.MsgSnap:
		b = wire.AppendBytes(b, snapshotField, wire.AppendBytes(nil, metadataField, wire.AppendNumber(nil, metadataIndexField, m.at.Index)))
	case m.reject:
		b = wire.AppendNumber(wire.AppendNumber(b, rejectField, 1), hintField, m.hint)
	case m.chosen:
		b = wire.AppendBytes(b, contextField, []byte(chosenContext))
	}
	return b
}

// decodeRPC reverses appendTo. The entries share the memory of b.
func decodeRPC(b []byte) (m rpc, entries []*raftpb.Entry, ok bool) {
	f := wire.ReadFields(b)
	for ok = true; ok && f.Next(); {
		switch f.Number {
		case kindField:
			m.kind = raftpb.MessageType(f.Value)
		case toField:
			m.to = f.Value
		case fromField:
			m.from = f.Value
		case termField:
			m.term = f.Value
		case atTermField:
			m.at.Term = f.Value
		case atIndexField:
			m.at.Index = f.Value
		case entryField:
			entries, ok = decodeEntry(entries, f.Bytes)
		case commitField:
			m.commit = f.Value
		case snapshotField:
			m.at.Index = wire.FindField(wire.FindField(f.Bytes, metadataField).Bytes, metadataIndexField).Value
		case rejectField:
			m.reject = f.Value != 0
		case hintField:
			m.hint = f.Value
		case contextField:
			m.chosen = len(f.Bytes) > 0
		}
	}
	return m, entries, ok && !f.Malformed
}

func decodeEntry(earlier []*raftpb.Entry, b []byte) (_ []*raftpb.Entry, ok bool) {
	var kind raftpb.EntryType
	var at Position
	var data []byte
	f := wire.ReadFields(b)
	for f.Next() {
		switch f.Number {
		case entryKindField:
			kind = raftpb.EntryType(f.Value)
		case entryTermField:
			at.Term = f.Value
		case entryIndexField:
			at.Index = f.Value
		case entryDataField:
			data = f.Bytes
		}
	}
	if earlier == nil {
		return oneEntry(kind, at, data), !f.Malformed
	}
	return append(earlier, oneEntry(kind, at, data)...), !f.Malformed
}

// oneEntry returns a list of one entry. It makes one allocation, where a literal would make five.
func oneEntry(kind raftpb.EntryType, at Position, data []byte) []*raftpb.Entry {
	e := &struct {
		raftpb.Entry
		at   Position
		kind raftpb.EntryType
		list [1]*raftpb.Entry
	}{at: at, kind: kind}
	e.Type, e.Term, e.Index, e.Data, e.list[0] = &e.kind, &e.at.Term, &e.at.Index, data, &e.Entry
	return e.list[:]
}

// acceptable reports whether a member could have sent a message.
func acceptable(m rpc, entries []*raftpb.Entry) bool {
	if m.term == 0 || !isSeat(m.from) {
		return false
	}
	switch m.kind {
	case raftpb.MsgApp:
		return consecutive(m, entries)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgSnap, raftpb.MsgTimeoutNow,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
		return len(entries) == 0
	default:
		return false
	}
}

// consecutive reports whether an append's entries follow one another.
func consecutive(m rpc, entries []*raftpb.Entry) bool {
	last := m.at
	for _, e := range entries {
		if e.GetIndex() != last.Index+1 || e.GetIndex() == 0 || e.GetTerm() < last.Term {
			return false
		}
		last = Position{e.GetTerm(), e.GetIndex()}
	}
	return last.Term <= m.term && last.Index < math.MaxUint64
}

// Sender returns the seat that a message's Raft message is from, or 0 if it has none.
func Sender(p *wire.Peer) uint64 { return wire.FindField(p.GetRaft(), fromField).Value }
