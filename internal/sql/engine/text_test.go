package engine

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"unicode/utf8"
)

// The manual gives this check.
func TestSQLCanKeepOutTextThatIsNotUTF8(t *testing.T) {
	s := newStrand(t, `CREATE TABLE notes(body TEXT CHECK (body NOT REGEXP '[\uFFFD]' AND NOT instr(CAST(body AS BLOB), x'00')))`)
	pieces := []string{"a", "é", "語", "😀", "\x00", "\x80", "\x8f", "\x90", "\xa0", "\xbf", "\xc0", "\xc2", "\xe0", "\xed", "\xf0", "\xf4", "\xf5", "\xff"}
	random := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		text := ""
		for range 1 + random.IntN(4) {
			text += pieces[random.IntN(len(pieces))]
		}
		err := s.try(admin, fmt.Sprintf(`INSERT INTO notes VALUES (CAST(x'%x' AS TEXT))`, text))
		if fit := utf8.ValidString(text) && !strings.ContainsAny(text, "\x00\uFFFD"); fit != (err == nil) {
			t.Fatalf("%q gave %v", text, err)
		}
	}
}
