package engine

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/dbfile"
)

func TestUTF16IsDecodedExactlyOrRefused(t *testing.T) {
	for order, halves := range map[unicode.Endianness][2]string{
		unicode.LittleEndian: {"\x3d\xd8", "\x00\xde"}, unicode.BigEndian: {"\xd8\x3d", "\xde\x00"},
	} {
		encode := func(mark unicode.BOMPolicy, text string) string {
			encoded, err := unicode.UTF16(order, mark).NewEncoder().String(text)
			must(t, err)
			return encoded
		}
		want := strings.Repeat("Zoë 😀 \uFFFD\n", 2000)
		got, err := io.ReadAll(DecodeText(iotest.OneByteReader(strings.NewReader(encode(unicode.UseBOM, want)))))
		if err != nil || string(got) != want {
			t.Errorf("got %.40q, %v", got, err)
		}

		start, end := encode(unicode.UseBOM, "CREATE TABLE t(v);\nINSERT INTO t VALUES('"), encode(unicode.IgnoreBOM, "');")
		for rest, reason := range map[string]string{
			halves[0] + end:             "line 2 has half a UTF-16 surrogate pair (U+D83D)",
			halves[1] + halves[0] + end: "line 2 has half a UTF-16 surrogate pair (U+DE00)",
			end + halves[0]:             "line 2 ends in half",
			end + "-":                   "line 2 ends in half",
		} {
			_, _, err := Import(background, writeFile(t, start+rest), dbfile.TempSpace{Dir: t.TempDir()})
			wantFailure(t, err, failure.Invalid, reason)
		}
	}
}
