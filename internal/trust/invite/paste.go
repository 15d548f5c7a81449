package invite

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"strings"
	"unicode"

	"github.com/strandline/strandline/internal/basics/ids"
)

const maxText = 64 << 10

// armor writes the prefix, and then in base32 the body and its CRC-32.
func armor(prefix string, body []byte) string {
	return prefix + ids.Encoding.EncodeToString(binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body)))
}

// unarmor finds what [armor] wrote in a text as it was pasted, which may be a whole message.
// It returns nil if the prefix is not there, and otherwise a body that is not empty.
func unarmor(prefix, text string) (body []byte, err error) {
	if len(text) > maxText {
		return nil, invalid("the text is too long to be a link")
	}
	candidates := strings.Split(fromPages.Replace(unwrap(text)), prefix)[1:]
	for _, code := range candidates {
		found := checkedStart(code)
		if body != nil && found != nil && !bytes.Equal(body, found) {
			return nil, invalid("the text holds more than one link: paste just one")
		}
		if found != nil {
			body = found
		}
	}
	switch {
	case body != nil || len(candidates) == 0:
		return body, nil
	case strings.Contains(candidates[0], "…") || strings.Contains(candidates[0], "..."):
		return nil, invalid("the link was cut short by the app that showed it: copy the link itself, not the text on the screen")
	default:
		return nil, invalid("the link is cut short or damaged: copy all of it again")
	}
}

// unwrap undoes line wraps, mail quoting, byte order marks, UTF-16 and a change of case.
func unwrap(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) || r == '>' || r == 0 || r == unicode.ReplacementChar {
			return -1
		}
		return unicode.ToLower(r)
	}, text)
}

// base32Only drops whatever can't be part of a code, such as the hyphens and marks that break a long line.
func base32Only(text string) string {
	return strings.Map(func(r rune) rune {
		if 'a' <= r && r <= 'z' || '2' <= r && r <= '7' {
			return r
		}
		return -1
	}, text)
}

// checkedStart returns the bytes at the start of a code that are followed by their own CRC-32, or nil.
// Only the checksum can tell where a wrapped link ends and the next words begin.
func checkedStart(code string) []byte {
	code = base32Only(code)
	b, _ := ids.Encoding.DecodeString(code + strings.Repeat("a", -len(code)&7)) // whole groups of the alphabet always decode
	b = b[:len(code)*5/8]
	var sum uint32
	for end := 1; end+crc32.Size <= len(b); end++ {
		if sum = crc32.Update(sum, crc32.IEEETable, b[end-1:end]); sum == binary.BigEndian.Uint32(b[end:]) {
			return b[:end]
		}
	}
	return nil
}
