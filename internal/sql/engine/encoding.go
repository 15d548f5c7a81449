package engine

import (
	"bufio"
	"encoding/binary"
	"io"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// DecodeText returns a reader of r's text in UTF-8, without its byte order mark. It is UTF-16 if that mark says so.
func DecodeText(r io.Reader) io.Reader {
	text := bufio.NewReader(r)
	start, _ := text.Peek(len(sqltext.ByteOrderMark)) // an error shows when the rest is read
	decoder := &utf16Decoder{line: 1}
	switch string(start[:min(len(start), 2)]) {
	case "\xff\xfe":
		decoder.order = binary.LittleEndian
	case "\xfe\xff":
		decoder.order = binary.BigEndian
	default:
		if string(start) == sqltext.ByteOrderMark {
			_, _ = text.Discard(len(start)) // they have been peeked at
		}
		return text
	}
	_, _ = text.Discard(2)
	return transform.NewReader(text, decoder)
}

// utf16Decoder refuses half a character, for which the library's decoder would silently write U+FFFD.
type utf16Decoder struct {
	transform.NopResetter
	order binary.ByteOrder
	line  int
}

func (d *utf16Decoder) Transform(dst, src []byte, atEOF bool) (written, read int, _ error) {
	for read < len(src) {
		r, size := d.next(src[read:])
		switch {
		case size == 0 && !atEOF:
			return written, read, transform.ErrShortSrc
		case size == 0:
			return written, read, failure.New(failure.Invalid, "line %d ends in half a UTF-16 character: the text may have been cut short", d.line)
		case utf16.IsSurrogate(r):
			return written, read, failure.New(failure.Invalid, "line %d has half a UTF-16 surrogate pair (U+%04X), which is no character", d.line, r)
		case len(dst)-written < utf8.UTFMax:
			return written, read, transform.ErrShortDst
		case r == '\n':
			d.line++
		}
		written, read = written+utf8.EncodeRune(dst[written:], r), read+size
	}
	return written, read, nil
}

// next returns the first character or lone surrogate of src, or a size of 0 if that takes more bytes to tell.
func (d *utf16Decoder) next(src []byte) (r rune, size int) {
	const firstLowSurrogate = 0xdc00
	if len(src) < 2 {
		return 0, 0
	}
	if r = rune(d.order.Uint16(src)); !utf16.IsSurrogate(r) || r >= firstLowSurrogate {
		return r, 2
	}
	if len(src) < 4 {
		return 0, 0
	}
	if pair := utf16.DecodeRune(r, rune(d.order.Uint16(src[2:]))); pair != utf8.RuneError {
		return pair, 4
	}
	return r, 2
}
