package screen

import (
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
)

func TestSafe(t *testing.T) {
	for text, want := range map[string]string{
		`café "東京" 👩‍👧 \n`:       `café "東京" 👩‍👧 \n`,
		"\x1b]0;title\a":         `\x1b]0;title\a`,
		"one\r\ntwo\tthree":      `one\r\ntwo\tthree`,
		"pay \u202e001\u2066":    `pay \u202e001\u2066`,
		"\u009b31m\x9b\xff\x7f�": `\u009b31m\x9b\xff\x7f�`,
	} {
		if got := Safe(text); got != want {
			t.Errorf("Safe(%q) = %q, want %q", text, got, want)
		}
	}
}

func TestTableAlignsAndWraps(t *testing.T) {
	table := Table{Header: []string{"name", "sum", "note"}, Right: []bool{false, true}}
	table.Add("東京", "5", "a\nb")
	table.Add("ada", "-1200", "twenty-four letters long")
	for limit, want := range map[int]string{
		0: `
name    sum  note
----  -----  ------------------------
東京      5  a\nb
ada   -1200  twenty-four letters long
`,
		28: `
name    sum  note
----  -----  ---------------
東京      5  a\nb
ada   -1200  twenty-four let
             ters long
`,
	} {
		var out strings.Builder
		if err := table.write(&out, limit); err != nil {
			t.Fatal(err)
		}
		if diff := cmp.Diff(want, "\n"+out.String()); diff != "" {
			t.Errorf("in %d columns: %s", limit, diff)
		}
	}
}

func TestBar(t *testing.T) {
	if got, want := Bar(500e6, 2e9, 14600*time.Millisecond), "[#####...............] 25%, 500 MB of 2.0 GB, 15s left"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestQRRefusesWhatNoCodeHolds(t *testing.T) {
	var out strings.Builder
	if err := QR(&out, strings.Repeat("x", 4000)); err == nil || out.Len() > 0 {
		t.Errorf("drew %d bytes, with error %v", out.Len(), err)
	}
}
