package rendezvous

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/strandline/strandline/internal/basics/ids"
)

// A gated record lasts, and a relay hands it only to a device that has the signature of a key which the record names.
// So its secret may be one that former members know. The relay can't read it, and doesn't know the keys until one is used.
// It files one under a tag that is bound to its publisher, so nobody else can crowd it out.
//
// It is put and read by requests of its own, so that an earlier relay, which would hand it to anybody, never holds one.
const (
	gatedPrefix = "gates:"
	// MaxReaders is how many keys a gate may name.
	MaxReaders = 16
	// MaxGated is the size of the largest content. The gate is in a filing twice: for the relay, and under the signature.
	MaxGated = 640

	saltSize, readerSize = 16, 8
)

// Gated returns the secret under which a record is a gated one. Its content must come from [Secret.Gate].
func Gated(secret Secret) Secret {
	copy(secret[:], gatedPrefix)
	return secret
}

func isGated(name []byte) bool { return bytes.HasPrefix(name, []byte(gatedPrefix)) }

// SecretOf is all that a roster keeps of an invitation's key or a recovery key, and so is what a gate names any key by.
func SecretOf(key ed25519.PublicKey) Secret {
	return sha256.Sum256(append([]byte("strandline invitation rendezvous\x00"), key...))
}

func (s Secret) salt() []byte { return s.derive("gate", nil)[:saltSize] }

func readerName(salt []byte, reader Secret) []byte {
	sum := sha256.Sum256(slices.Concat(salt, reader[:]))
	return sum[:readerSize]
}

// Gate returns the record that gives some content to these readers.
func (s Secret) Gate(readers []Secret, content []byte) []byte {
	if len(readers) > MaxReaders || len(content) > MaxGated {
		panic("rendezvous: a gated record would not fit a request")
	}
	record, salt := []byte{byte(len(readers) * readerSize)}, s.salt()
	for _, reader := range readers {
		record = append(record, readerName(salt, reader)...)
	}
	return append(record, content...)
}

// Pass returns the content of a record that [Secret.Gate] has made, or nil unless it names the key.
func (s Secret) Pass(record []byte, key ed25519.PublicKey) []byte { return pass(record, s.salt(), key) }

func pass(record cryptobyte.String, salt []byte, key ed25519.PublicKey) []byte {
	var gate cryptobyte.String
	record.ReadUint8LengthPrefixed(&gate)
	name := readerName(salt, SecretOf(key))
	for reader := range slices.Chunk(gate, readerSize) {
		if bytes.Equal(reader, name) {
			return record
		}
	}
	return nil
}

// gateOf returns the start of a record that [Secret.Gate] has made.
func gateOf(record []byte) []byte { return record[:1+int(record[0])] }

// boundTo returns the tag under which a relay holds what a device has filed under this one.
func (t Tag) boundTo(publisher ids.Device) Tag {
	if !isGated(t[:]) {
		return t
	}
	sum := sha256.Sum256(slices.Concat(publisher[:], t[:]))
	return Tag(append([]byte(gatedPrefix), sum[:]...))
}

// permit is what a key signs to let one device read one record. The tag is that of one relay.
func permit(tag Tag, reader ids.Device) []byte {
	return slices.Concat([]byte("strandline gate\x00"), tag[:], reader[:])
}

// Read returns the content of a publisher's gated record, or nil if the relay has none for that key.
func Read(ctx context.Context, ask Ask, secret Secret, relay, publisher, self ids.Device, key ed25519.PrivateKey) ([]byte, error) {
	tag, signer := secret.tag(relay, time.Time{}), ids.DeviceOf(key)
	reply, err := ask(ctx, slices.Concat([]byte{opRead}, publisher[:], tag[:], secret.salt(), signer[:], ed25519.Sign(key, permit(tag, self))))
	sealed, isAnswer := bytes.CutPrefix(reply, []byte{opRead})
	if err != nil || !isAnswer {
		return nil, err
	}
	if r, ok := secret.open(Filing{tag, sealed}, func(r Record) bool { return r.Publisher == publisher }); ok {
		return secret.Pass(r.Content, signer[:]), nil
	}
	return nil, nil
}

// serveRead answers a stranger as it does for a record that isn't there.
func (b *Board) serveRead(reply []byte, from ids.Device, request cryptobyte.String, now time.Time) []byte {
	var publisher, signer ids.Device
	var tag Tag
	var salt []byte
	reply = append(reply, opRead)
	if !request.CopyBytes(publisher[:]) || !request.CopyBytes(tag[:]) || !request.ReadBytes(&salt, saltSize) || !request.CopyBytes(signer[:]) || !isGated(tag[:]) {
		return reply
	}
	found, _ := b.find([]Tag{tag.boundTo(publisher)}, now)
	for _, f := range found {
		if sealed := pass(f.Sealed, salt, signer[:]); sealed != nil && signer.Verify(permit(tag, from), request) {
			return append(reply, sealed...)
		}
	}
	return reply
}
