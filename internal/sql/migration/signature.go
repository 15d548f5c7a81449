package migration

import (
	"crypto/ed25519"
	"crypto/rand"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
)

const (
	signatureLine = directive + " signature "
	// The two halves of a key are spelt differently, so that a secret can't be given to a strand by mistake.
	publicPrefix, secretPrefix = "migrations-", "migrations-secret-"
)

// Key is the public half of a key that signs migrations. The zero Key signs none.
type Key [ed25519.PublicKeySize]byte

// ParseKey reverses [Key.String].
func ParseKey(text string) (Key, error) {
	if text = strings.TrimSpace(text); text == "" {
		return Key{}, nil
	}
	key, ok := decodeKey(text, publicPrefix)
	if !ok {
		return Key{}, failure.New(failure.Invalid, "that is not a public key for migrations, as `strandline sign` prints it")
	}
	return Key(key), nil
}

func decodeKey(text, prefix string) ([]byte, bool) {
	encoded, ok := strings.CutPrefix(strings.TrimSpace(text), prefix)
	key, err := ids.Encoding.DecodeString(encoded)
	return key, ok && err == nil && len(key) == len(Key{})
}

// String is empty for the zero Key.
func (k Key) String() string {
	if k == (Key{}) {
		return ""
	}
	return publicPrefix + ids.Encoding.EncodeToString(k[:])
}

// NewSecret returns a new secret key, as its file holds it.
func NewSecret() string {
	var seed [ed25519.SeedSize]byte
	rand.Read(seed[:])
	return secretPrefix + ids.Encoding.EncodeToString(seed[:])
}

// Sign returns the files in order, each with its signature as its first line, and the key that checks them.
func Sign(files []File, secret string) (signed []File, _ Key, _ error) {
	seed, ok := decodeKey(secret, secretPrefix)
	if !ok {
		return nil, Key{}, failure.New(failure.Invalid, "that is not a secret key for migrations, which starts with %q", secretPrefix)
	}
	key := ed25519.NewKeyFromSeed(seed)
	list, err := Parse(files)
	if err == nil {
		err = checkSlips(list)
	}
	for _, m := range list {
		signature := ids.Encoding.EncodeToString(ed25519.Sign(key, m.message()))
		signed = append(signed, File{m.Name, signatureLine + signature + "\n" + m.SQL + "\n"})
	}
	return signed, Key(ids.DeviceOf(key)), err
}

// SignedBy reports whether the key has signed this text for this place in the order.
func (m Migration) SignedBy(key Key) bool {
	return key != Key{} && ed25519.Verify(key[:], m.message(), m.Signature)
}

func (m Migration) message() []byte { return m.appendSigned([]byte("strandline migration\x00")) }

func cutSignature(text string) (sql string, signature []byte, err error) {
	text, signed := strings.CutPrefix(strings.TrimSpace(text), signatureLine)
	if !signed {
		return text, nil, nil
	}
	encoded, sql, _ := strings.Cut(text, "\n")
	if signature, err = ids.Encoding.DecodeString(strings.TrimSpace(encoded)); err != nil || len(signature) != ed25519.SignatureSize {
		return "", nil, failure.New(failure.Invalid, "the signature on its first line is damaged: delete that line, and sign it again")
	}
	return strings.TrimSpace(sql), signature, nil
}
