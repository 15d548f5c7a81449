package rendezvous

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/fairshare"
)

// A register is a lasting record that holds one number, which is 0 until it is first set. It changes only by compare and
// swap, so no request that is late or repeated can bring an old number back. The relay answers once it has synced.
//
// A swap is the register's tag, the number expected and the next. Its reply is opSwap, the number now held, and a byte
// that is 1 if the relay has no room or can't save. An earlier relay replies to any unknown request with one byte.

// ErrNoRegisters is the answer of a relay of an earlier release.
var ErrNoRegisters = errors.New("the relay is too old to keep a register")

const (
	registerSize  = 8
	swapReplySize = 1 + registerSize + 1
)

// Swap sets a register to next if it holds old, and returns what it holds then.
func Swap(ctx context.Context, ask Ask, secret Secret, relay ids.Device, old, next uint64) (held uint64, _ error) {
	tag := Lasting(secret).tag(relay, time.Time{})
	reply, err := ask(ctx, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append([]byte{opSwap}, tag[:]...), old), next))
	switch {
	case err != nil:
		return 0, err
	case len(reply) == 1:
		return 0, ErrNoRegisters
	case len(reply) != swapReplySize || reply[0] != opSwap:
		return 0, errMalformed
	case reply[swapReplySize-1] != 0:
		return 0, ErrNoRoom
	}
	return binary.BigEndian.Uint64(reply[1:]), nil
}

// isSwapped reports whether a reply gives a register's number. Even one that the request didn't change may be unsaved.
func isSwapped(request, reply []byte) bool {
	return bytes.HasPrefix(request, []byte{opSwap}) && len(reply) == swapReplySize && reply[swapReplySize-1] == 0
}

func (b *Board) serveSwap(reply []byte, from ids.Device, at fairshare.Source, request cryptobyte.String, now time.Time) []byte {
	var tag Tag
	var old, next, held uint64
	var failed byte = 1
	if request.CopyBytes(tag[:]) && request.ReadUint64(&old) && request.ReadUint64(&next) && request.Empty() && tag.lasts() && !isGated(tag[:]) {
		b.mu.Lock()
		defer b.mu.Unlock()
		saved := cryptobyte.String(b.entryAt(place{from, tag}).sealed)
		if saved.ReadUint64(&held); held != old {
			failed = 0
		} else if b.file(from, at, Filing{tag, binary.BigEndian.AppendUint64(nil, next)}, now) {
			held, failed = next, 0
		}
	}
	return append(binary.BigEndian.AppendUint64(append(reply, opSwap), held), failed)
}
