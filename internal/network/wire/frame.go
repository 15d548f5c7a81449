package wire

import (
	"bytes"
	"encoding/binary"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
)

// A frame is a shorter form of several envelopes from one storage member to another, each with a [Peer].
// What they would all say of the sender's node, its [Stamp], is said once. Numbers and lengths are uvarints.
//
//	frame: length, Stamp, parts
//	part:  strand (16 bytes), history, the stamp's incarnation, length, Peer

// MaxFrameParts and maxFrameBytes bound the work that one message can cause. A frame is decoded by the network's one
// reader, before anybody knows whether its sender is a storage member.
const MaxFrameParts, maxFrameBytes = 64, 16 << 10

const frameField = 100

var (
	framePrefix = protowire.AppendTag([]byte{Version}, frameField, protowire.BytesType)
	errFrame    = errors.New("malformed frame")
)

// FitsFrame reports whether a message can be a part. Nested messages can't, since they may take far more memory than bytes.
func (m *Peer) FitsFrame() bool {
	return m.GetStamp() == nil && m.GetEndorse() == nil && m.GetChallenge() == nil && len(m.GetClaims()) == 0
}

// AppendPart adds a message to the parts of a frame.
func AppendPart(parts []byte, strand ids.Strand, history, incarnation uint64, m *Peer) []byte {
	parts = append(parts, strand[:]...)
	parts = binary.AppendUvarint(binary.AppendUvarint(parts, history), incarnation)
	return appendCounted(parts, m)
}

func appendCounted(b []byte, m proto.Message) []byte {
	return appendSized(binary.AppendUvarint(b, uint64(proto.Size(m))), m)
}

// MarshalFrame encodes a frame, as an [Envelope].
func MarshalFrame(stamp *Stamp, parts []byte) []byte {
	size := protowire.SizeBytes(proto.Size(stamp)) + len(parts)
	b := append(make([]byte, 0, len(framePrefix)+protowire.SizeBytes(size)), framePrefix...)
	return append(appendCounted(binary.AppendUvarint(b, uint64(size)), stamp), parts...)
}

// IsFrame reports whether an encoded [Envelope] is a frame.
func IsFrame(b []byte) bool { return bytes.HasPrefix(b, framePrefix) }

// UnmarshalFrame calls each with the envelopes that a frame stands for, and the size of their parts, up to any that is malformed.
// They share their stamp, which must not be changed, and nothing with b.
func UnmarshalFrame(b []byte, each func(e *Envelope, size int)) error {
	if len(b) > maxFrameBytes {
		return errFrame
	}
	r := frameReader{rest: bytes.TrimPrefix(b, framePrefix)}
	r.rest = r.take(r.number())
	stamp := new(Stamp)
	r.message(stamp)
	for parts := 0; len(r.rest) > 0; parts++ {
		// One allocation holds them all.
		p := new(struct {
			envelope Envelope
			body     Envelope_Peer
			peer     Peer
			strand   ids.Strand
		})
		before := len(r.rest)
		copy(p.strand[:], r.take(uint64(len(p.strand))))
		history, incarnation := r.number(), r.number()
		r.message(&p.peer)
		if r.malformed || !p.peer.FitsFrame() || parts == MaxFrameParts {
			return errFrame
		}
		if incarnation != stamp.GetIncarnation() {
			stamp = proto.CloneOf(stamp)
			stamp.Incarnation = incarnation
		}
		p.envelope.Strand, p.envelope.History, p.envelope.Body = p.strand[:], history, &p.body
		p.body.Peer, p.peer.Stamp = &p.peer, stamp
		each(&p.envelope, before-len(r.rest))
	}
	if r.malformed {
		return errFrame
	}
	return nil
}

// The fields of a [Stamp] before stampCounterField, and from stampGenerationField on, last for a run.
// Those of a Raft message before raftIndexField last for a term.
const stampCounterField, stampGenerationField, raftField, raftIndexField = 4, 6, 2, 6

// FrameStems is a [link.Message.Stems] for a frame: what it says of its sender's run, and each part of its strand and seats.
func FrameStems(b []byte, each func(from, to int)) {
	r := frameReader{rest: b[len(framePrefix):]}
	r.number()
	at := func() int { return len(b) - len(r.rest) }
	stamp := r.take(r.number())
	start := at() - len(stamp)
	each(start, start+sizeBefore(stamp, stampCounterField))
	each(start+sizeBefore(stamp, stampGenerationField), at())
	for len(r.rest) > 0 {
		start = at()
		_, _, _ = r.take(uint64(len(ids.Strand{}))), r.number(), r.number()
		each(start, at())
		if f := ReadFields(r.take(r.number())); f.Next() && f.Number == raftField {
			start = at() - len(f.rest) - len(f.Bytes)
			each(start, start+sizeBefore(f.Bytes, raftIndexField))
		}
	}
}

// sizeBefore measures the first fields of a message, which have lower numbers.
func sizeBefore(b []byte, number protowire.Number) (size int) {
	for f := ReadFields(b); f.Next() && f.Number < number; {
		size = len(b) - len(f.rest)
	}
	return size
}

// frameReader is empty once anything has been malformed.
type frameReader struct {
	rest      []byte
	malformed bool
}

func (r *frameReader) fail() { r.rest, r.malformed = nil, true }

func (r *frameReader) take(n uint64) (taken []byte) {
	if n > uint64(len(r.rest)) {
		r.fail()
		return nil
	}
	taken, r.rest = r.rest[:n], r.rest[n:]
	return taken
}

func (r *frameReader) number() uint64 {
	value, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.fail()
		return 0
	}
	r.rest = r.rest[n:]
	return value
}

func (r *frameReader) message(m proto.Message) {
	if (proto.UnmarshalOptions{Merge: true, DiscardUnknown: true}).Unmarshal(r.take(r.number()), m) != nil {
		r.fail()
	}
}
