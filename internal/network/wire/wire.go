// Package wire defines what nodes send one another and what they store. docs/formats/protocol.md tells the story.
package wire

//go:generate protoc -Istrandline/wire=. --go_out=. --go_opt=module=github.com/strandline/strandline/internal/network/wire strandline/wire/history.proto strandline/wire/messages.proto strandline/wire/records.proto strandline/wire/witness.proto

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/network/link"
)

// Version is the first byte of every message and record.
const Version = 1

// Sender queues a message about one strand. It never blocks, and may deliver to the local device before it returns.
type Sender func(to ids.Device, lane link.Lane, e *Envelope)

// MaxUrgentBytes is the size of the largest transactions or results that may overtake other traffic.
const MaxUrgentBytes = 32 << 10

// LaneFor returns the lane for transactions or results of a size.
func LaneFor(bytes int) link.Lane {
	if bytes > MaxUrgentBytes {
		return link.Steady
	}
	return link.Urgent
}

// Marshal encodes a message or record.
func Marshal(m proto.Message) []byte {
	return appendSized(append(make([]byte, 0, 1+proto.Size(m)), Version), m)
}

// Append encodes m without a version, as a part of something that has one.
func Append(b []byte, m proto.Message) []byte {
	return appendSized(slices.Grow(b, proto.Size(m)), m)
}

// appendSized is Append for a message that [proto.Size] has just measured.
func appendSized(b []byte, m proto.Message) []byte {
	encoded, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(b, m)
	if err == nil {
		return encoded
	}
	// Only a string that isn't UTF-8 can fail. Callers clean their own, but some come from pages that any voter may have made.
	m = proto.Clone(m)
	_ = protorange.Range(m.ProtoReflect(), cleanString) // which returns no error
	if encoded, err = (proto.MarshalOptions{}).MarshalAppend(b, m); err != nil {
		panic(err)
	}
	return encoded
}

func cleanString(at protopath.Values) error {
	last := at.Index(-1)
	s, isString := last.Value.Interface().(string)
	if !isString {
		return nil
	}
	if parent, clean := at.Index(-2).Value, protoreflect.ValueOfString(Text(s)); last.Step.Kind() == protopath.ListIndexStep {
		parent.List().Set(last.Step.ListIndex(), clean)
	} else {
		parent.Message().Set(last.Step.FieldDescriptor(), clean)
	}
	return nil
}

// Unmarshal reverses [Marshal].
func Unmarshal(b []byte, m proto.Message) error {
	if len(b) == 0 {
		return errors.New("empty record")
	}
	if b[0] != Version {
		return fmt.Errorf("format %d is not one that this program reads; upgrade it", b[0])
	}
	return proto.Unmarshal(b[1:], m)
}

// FailureOf describes err for the wire. It returns nil for nil.
func FailureOf(err error) *Failure {
	e := failure.From(err)
	if e == nil {
		return nil
	}
	return &Failure{
		Code: string(e.Code), Message: Text(e.Message), Sqlite: int32(e.SQLite), Statement: int32(e.Statement),
		RetryAfterMs: uint32(e.RetryAfter.Milliseconds()), OvertakenAt: failure.OvertakenAt(e), CommittedAt: e.CommittedAt,
	}
}

// Err reverses [FailureOf].
func (f *Failure) Err() error {
	if f == nil {
		return nil
	}
	return failure.Overtaken(&failure.Error{
		Code: failure.Code(f.GetCode()), Message: f.GetMessage(), SQLite: int(f.GetSqlite()), Statement: int(f.GetStatement()),
		RetryAfter: time.Duration(f.GetRetryAfterMs()) * time.Millisecond, CommittedAt: f.GetCommittedAt(),
	}, f.GetOvertakenAt())
}

// Is reports whether f has the given code.
func (f *Failure) Is(code failure.Code) bool { return f.GetCode() == string(code) }

// Kind says which of its sender's forms a submission bears.
func (m *Submit) Kind() level.Change {
	if slices.ContainsFunc(m.GetTransactions(), func(tx *Transaction) bool { return tx.GetOp() != nil }) {
		return level.Operations
	}
	return level.Programs
}
