package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// Small leaves give the index many keys, and merges that stop halfway.
func TestADeletedWordIsNoKeyOfTheIndex(t *testing.T) {
	for seed, options := range []string{``, `, prefix = '8', detail = none`, `, content = '', contentless_delete = 0`} {
		s := newStrand(t, `CREATE VIRTUAL TABLE "The Words" USING fts5(body`+options+`); INSERT INTO "the words"("the words", rank) VALUES('pgsz', 64)`)
		random, held := rand.New(rand.NewPCG(uint64(seed), 0)), map[int]bool{}
		for round := range 30 {
			script := "SELECT 1"
			for range 25 {
				id := 1000 + random.IntN(400)
				body := fmt.Sprintf("'secret%d common'", id)
				switch held[id] = !held[id]; {
				case held[id]:
					script += fmt.Sprintf(`; INSERT INTO "the words"(rowid, body) VALUES(%d, %s)`, id, body)
				case seed == 2:
					script += fmt.Sprintf(`; INSERT INTO "the words"("the words", rowid, body) VALUES('delete', %d, %s)`, id, body)
				default:
					script += fmt.Sprintf(`; DELETE FROM "the words" WHERE rowid = %d`, id)
				}
			}
			if round%4 == 0 {
				script += `; INSERT INTO "the words"("the words", rank) VALUES('merge', -9)`
			}
			s.exec(script)
			words := []string{"common"}
			for id, is := range held {
				if is {
					words = append(words, fmt.Sprint("secret", id))
				}
			}
			for _, row := range s.query(`SELECT CAST(substr(term, 2) AS TEXT) FROM "the words_idx"`) { // the first byte names the index
				if key := text(row[0]); !slices.ContainsFunc(words, func(word string) bool { return strings.HasPrefix(word, key) }) {
					t.Fatalf("options %q, round %d: the key %s starts no word that is left", options, round, key)
				}
			}
			if round%10 != 9 { // searching for every word is slow
				continue
			}
			s.want(`SELECT (SELECT count(*) FROM generate_series(1000, 1399) JOIN "the words"('secret' || value) w WHERE w.rowid = value),
				(SELECT count(*) FROM "the words"('secret1*')), (SELECT count(*) FROM "the words"('common')), integrity_check FROM pragma_integrity_check`,
				fmt.Sprintf("%d|%[1]d|%[1]d|ok", len(words)-1))
		}
	}
}
