package privacy_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// inPhotoMarket runs a test on the manual's schema and grants, with the quotas cut to 30 and 50 kB.
func inPhotoMarket(t *testing.T, test func(w *testkit.SmallWorld, ann, eve *strandline.Strand)) {
	manual := regexp.MustCompile("(?s)## Photos.*?```sql(.*?)```\\s*Grant `(.*?)`").FindStringSubmatch(string(must(os.ReadFile("../../docs/privacy.md"))))
	testkit.InSmallWorld(t, func(w *testkit.SmallWorld) {
		must(w.Strand.Batch(w.Context(), must(strandline.Script(strings.NewReplacer("8e6", "30e3", "500e6", "50e3").Replace(manual[1])))))
		test(w, w.Admit(w.Open(), manual[2]+",insert:t"), w.Admit(w.Open(), manual[2]+",insert:t"))
	})
}

func picture(of string) []byte { return bytes.Repeat([]byte(of), 10_000/len(of)) }

func hashOf(of string) []byte {
	hash := sha256.Sum256(picture(of))
	return hash[:]
}

// outcome words a statement's rows or its error.
func outcome(w *testkit.SmallWorld, s *strandline.Strand, sql string, args ...any) string {
	reply, err := s.Run(w.Context(), []strandline.Statement{strandline.SQL(sql, args...)})
	if err != nil {
		return err.Error()
	}
	return fmt.Sprint(reply.Results[0].Rows)
}

const (
	offer      = "INSERT INTO offer VALUES (?, 'bike', ?)"
	photoCheck = "SELECT sha256(bytes) = hash FROM photo WHERE hash = ?"
)

func TestPhotosKeepToTheirQuotasAndGoWithTheirListings(t *testing.T) {
	inPhotoMarket(t, func(w *testkit.SmallWorld, ann, eve *strandline.Strand) {
		expect := func(want string, s *strandline.Strand, sql string, args ...any) {
			w.Helper()
			if got := outcome(w, s, sql, args...); !strings.Contains(got, want) {
				w.Errorf("%s gave %q, want %q", sql, got, want)
			}
		}
		expect("[]", ann, offer, "a1", picture("a"))
		expect("[]", ann, offer, "a2", picture("b"))
		expect("your_photos_full", ann, offer, "a3", picture("c"))
		expect("[]", ann, offer, "a4", picture("a")) // which takes no more room
		expect("[]", eve, offer, "e1", picture("a"))
		expect("photos_full", eve, offer, "e2", picture("d"))
		expect("[]", eve, offer, "e3", nil)
		expect("[]", eve, "INSERT INTO t VALUES ('a payment')")

		expect("[[1]]", eve, photoCheck, hashOf("a"))
		expect("[[1]]", eve, photoCheck, hashOf("b"))
		expect("select:photo", eve, "SELECT count(*) FROM photo")
		expect("select:files", eve, "SELECT count(*) FROM files")

		expect("[]", eve, "DELETE FROM offer WHERE id LIKE 'a%'")
		expect("[]", ann, "DELETE FROM offer WHERE id = 'a1'")
		expect("[[3]]", w.Strand, "SELECT count(*) FROM files")
		expect("[]", ann, "DELETE FROM offer")
		expect("[[1]]", w.Strand, "SELECT count(*) FROM files")
		expect("[]", eve, photoCheck, hashOf("b"))
		expect("[[1]]", ann, photoCheck, hashOf("a"))
	})
}

func TestAMemberCannotTellWhetherAHiddenFileIsOneThatItGuesses(t *testing.T) {
	var told []string
	for _, hidden := range []string{"guessed", "another"} {
		inPhotoMarket(t, func(w *testkit.SmallWorld, ann, eve *strandline.Strand) {
			must(w.Strand.Exec(w.Context(), "INSERT INTO files VALUES (sha256(?1), ?2, 1, ?1)", picture(hidden), ann.Member()))
			guess := hashOf("guessed")
			told = append(told, strings.Join([]string{
				outcome(w, eve, photoCheck, guess),
				outcome(w, eve, "SELECT count(*) FROM (SELECT ? AS hash) JOIN photo USING (hash)", guess),
				outcome(w, eve, "SELECT hash FROM photo WHERE hash IN (?, ?)", guess, hashOf("another")),
				outcome(w, eve, "SELECT hash FROM photo WHERE hash > x''"),
				outcome(w, eve, offer, "e1", picture("guessed")),
				outcome(w, eve, "SELECT count(*) FROM photo WHERE hash = ?", guess),
				outcome(w, eve, offer, "e2", picture("b")),
				outcome(w, eve, offer, "e3", picture("c")), // which would fit, if the first had been free
				outcome(w, eve, "DELETE FROM offer"),
				outcome(w, eve, photoCheck, guess),
			}, "\n"))
		})
	}
	if told[0] != told[1] || !strings.Contains(told[0], "your_photos_full") {
		t.Errorf("with the file hidden:\n%s\nwith another:\n%s", told[0], told[1])
	}
}
