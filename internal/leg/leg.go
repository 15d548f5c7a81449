// Package leg makes single hops: authenticated connections that carry many streams, over QUIC or, where UDP is
// blocked, over TCP. On the wire they are libp2p connections, built from go-libp2p's TLS identity, multistream and
// yamux. There is no swarm, which would fix the keep-alive, allow 256 streams and hide their priorities.
package leg

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-yamux/v5"
	"github.com/multiformats/go-multistream"
	"github.com/quic-go/quic-go"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/shaper"
)

// MaxStreams is how many streams the other end may have open on one connection.
const MaxStreams = 1 << 15

// Code says why a connection was closed.
type Code uint32

// ClosedError is what [Conn.Accept] returns once the other end has closed the connection.
type ClosedError struct{ Code Code }

func (e ClosedError) Error() string { return fmt.Sprintf("closed by the other end (code %d)", e.Code) }

// Conn is a connection to a device or a relay.
type Conn interface {
	Peer() ids.Device
	Remote() netip.AddrPort
	// OverUDP reports whether this is QUIC, whose addresses are worth punching.
	OverUDP() bool
	RoundTrip() time.Duration
	// Queueing is how far the latest round trip exceeded the quickest, or 0 if that isn't known.
	Queueing() time.Duration
	// Loss is the share of the packets sent that were lost, or 0 if that isn't known.
	Loss() float64
	// Received grows whenever anything arrives.
	Received() uint64
	// Open costs no round trip.
	Open() (Stream, error)
	// Accept fails once the connection has ended.
	Accept() (Stream, error)
	Close(Code)
}

// Stream is a reliable byte stream. Every stream must end in Reset, or in CloseWrite and a read that fails.
type Stream interface {
	io.ReadWriter
	Conn() Conn
	CloseWrite() error
	// Reset abandons both directions.
	Reset()
	// Yield lets the connection's streams of earlier classes go first.
	Yield(shaper.Class)
	// Overtake puts it ahead of them all.
	Overtake()
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

// IsCut reports whether a stream failed because its whole connection ended.
func IsCut(err error) bool {
	_, quicReset := errors.AsType[*quic.StreamError](err)
	_, tcpReset := errors.AsType[*yamux.StreamError](err)
	return err != nil && !quicReset && !tcpReset && !errors.Is(err, os.ErrDeadlineExceeded) && !errors.Is(err, yamux.ErrTimeout)
}

// CodeOf returns the code with which either end closed a connection, if that is why one of its streams failed.
func CodeOf(err error) (code Code, closed bool) {
	if e, ok := errors.AsType[*quic.ApplicationError](err); ok {
		return Code(e.ErrorCode), true
	}
	if e, ok := errors.AsType[*yamux.GoAwayError](err); ok {
		return Code(e.ErrorCode), true
	}
	return 0, false
}

// PeerID is libp2p's name for a device.
func PeerID(d ids.Device) peer.ID {
	key, _ := crypto.UnmarshalEd25519PublicKey(d[:]) // only a wrong length fails
	id, _ := peer.IDFromPublicKey(key)
	return id
}

// DeviceOf reverses [PeerID].
func DeviceOf(id []byte) (ids.Device, error) {
	key, err := peer.ID(id).ExtractPublicKey()
	if err != nil {
		return ids.Device{}, err
	}
	return deviceOfKey(key)
}

func deviceOfKey(key crypto.PubKey) (ids.Device, error) {
	if key == nil || key.Type() != crypto.Ed25519 {
		return ids.Device{}, errors.New("the peer's key is not Ed25519")
	}
	raw, err := key.Raw()
	d, _ := ids.DeviceFrom(raw)
	return d, err
}

// Propose returns the bytes that open a stream of the given protocol. A request may follow in the same write.
func Propose(protocol string) (b []byte) {
	for _, token := range []string{multistream.ProtocolID, protocol} {
		b = append(append(binary.AppendUvarint(b, uint64(len(token)+1)), token...), '\n')
	}
	return b
}

// Confirm reads the answer to [Propose].
func Confirm(r io.Reader, protocol string) error {
	for _, want := range []string{multistream.ProtocolID, protocol} {
		got, err := multistream.ReadNextToken[string](r)
		if err != nil {
			return err
		}
		if got != want {
			return fmt.Errorf("the other end doesn't speak %s; one of the two needs an upgrade", protocol)
		}
	}
	return nil
}

// Protocols answers proposals.
type Protocols struct {
	muxer *multistream.MultistreamMuxer[string]
}

// Speak returns the answerer that agrees to the given protocols.
func Speak(names ...string) Protocols {
	muxer := multistream.NewMultistreamMuxer[string]()
	for _, name := range names {
		muxer.AddHandler(name, nil)
	}
	return Protocols{muxer}
}

// Agree returns the protocol that the other end chose.
func (p Protocols) Agree(rw io.ReadWriter) (string, error) {
	name, _, err := p.muxer.Negotiate(unclosed{rw})
	return name, err
}

type unclosed struct{ io.ReadWriter }

func (unclosed) Close() error { return nil }

// AppendMessage appends m, preceded by its length.
func AppendMessage(b []byte, m proto.Message) []byte {
	b = binary.AppendUvarint(b, uint64(proto.Size(m)))
	b, _ = proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(b, m) // only invalid UTF-8 fails, and no message has text
	return b
}

// WriteMessage sends m, preceded by its length.
func WriteMessage(w io.Writer, m proto.Message) error {
	_, err := w.Write(AppendMessage(nil, m))
	return err
}

// ReadMessage reads a message of at most limit bytes, and nothing beyond it.
func ReadMessage(r io.Reader, m proto.Message, limit int) error {
	size, err := binary.ReadUvarint(&byteReader{Reader: r})
	if err != nil {
		return err
	}
	if size > uint64(limit) {
		return fmt.Errorf("a message of %d bytes is over the limit of %d", size, limit)
	}
	b := make([]byte, size)
	if _, err := io.ReadFull(r, b); err != nil {
		return err
	}
	return proto.Unmarshal(b, m)
}

type byteReader struct {
	io.Reader
	one [1]byte
}

func (r *byteReader) ReadByte() (byte, error) {
	_, err := io.ReadFull(r.Reader, r.one[:])
	return r.one[0], err
}

// Within runs exchange, and resets the stream if that fails or ctx ends first.
func Within(ctx context.Context, s Stream, exchange func() error) error {
	stop := context.AfterFunc(ctx, s.Reset)
	err := exchange()
	if !stop() {
		return ctx.Err()
	}
	if err != nil {
		s.Reset()
	}
	return err
}
