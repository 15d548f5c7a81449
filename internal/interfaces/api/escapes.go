package api

import (
	"bytes"
	"fmt"
	"strconv"
	"unicode"
	"unicode/utf16"
)

// escapeSize is that of JSON's \uXXXX.
const escapeSize = 6

// checkEscapes refuses JSON with half a UTF-16 surrogate pair, which the decoders would silently turn into U+FFFD.
func checkEscapes(json []byte) error {
	for {
		i := bytes.IndexByte(json, '\\')
		if i < 0 {
			return nil
		}
		json = json[i:]
		size := 2 // which passes over an escaped backslash
		if r := escapedUnit(json); utf16.IsSurrogate(r) {
			if size = 2 * escapeSize; utf16.DecodeRune(r, escapedUnit(json[escapeSize:])) == unicode.ReplacementChar {
				return fmt.Errorf("%s is half a UTF-16 surrogate pair, and no character: was a string cut short?", json[:escapeSize])
			}
		}
		json = json[min(size, len(json)):]
	}
}

// escapedUnit returns the value of the \u escape that json starts with, or else 0.
func escapedUnit(json []byte) rune {
	if len(json) < escapeSize || json[0] != '\\' || json[1] != 'u' {
		return 0
	}
	unit, _ := strconv.ParseUint(string(json[2:escapeSize]), 16, 16) // the decoder reports a malformed one
	return rune(unit)
}
