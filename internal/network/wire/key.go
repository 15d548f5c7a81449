package wire

import (
	"regexp"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/strandline/strandline/internal/basics/failure"
)

const (
	// AutomaticKey starts the idempotency keys that the command line makes for itself. Their results are kept no longer than
	// those of a write with no key, so that what a DELETE returned doesn't stay in the strand.
	AutomaticKey = "strandline-automatic-"
	// DirectKey starts those of them that are made for a direct write. A queued write with one is a repeat.
	DirectKey = AutomaticKey + "direct-"
	// MaxKey bounds an idempotency key, in bytes.
	MaxKey = 256
)

// keyNumber ends a [NumberedKey].
var keyNumber = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`\n[0-9]{1,10}$`) })

// NumberedKey returns the key under which a strand with no level stored the outcome of a request's nth transaction,
// counting from 1. Stored rows and outboxes may still hold such keys.
func NumberedKey(key string, n int) string {
	if n == 1 {
		return key
	}
	return key + "\n" + strconv.Itoa(n)
}

// RequestKey reverses [NumberedKey].
func RequestKey(numbered string) string {
	if at := strings.LastIndexByte(numbered, '\n'); at >= 0 && keyNumber().MatchString(numbered[at:]) {
		return numbered[:at]
	}
	return numbered
}

// CheckKey refuses a key that could be taken for another. U+FFFD is what JSON and the phones' bindings make of any bytes
// that are not text, before the key gets here.
func CheckKey(key string) error {
	switch {
	case len(key) > MaxKey:
		return failure.New(failure.TooLarge, "an idempotency key may have at most %d bytes", MaxKey)
	case strings.ContainsRune(key, utf8.RuneError):
		return failure.New(failure.Invalid, "an idempotency key must be UTF-8 text with no U+FFFD, and %q is not: "+
			"write other bytes in hex or base64, and keep to ASCII in a header, which most clients send as Latin-1", key)
	case RequestKey(key) != key:
		return failure.New(failure.Invalid, "an idempotency key can't end in a line of digits, as %q does", key)
	}
	return nil
}

// SetKey takes an application's key, which may be empty.
func (x *Transaction) SetKey(key string) error {
	x.Key = key
	return CheckKey(key)
}

// RunsNothing reports whether the transaction is only a cancellation of another, or a question about its key.
func (x *Transaction) RunsNothing() bool { return x.GetCancel() || x.GetQuestion() != nil }
