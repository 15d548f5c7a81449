package demo

import (
	"strings"
	"testing"
)

func TestAuditCatchesEachBreach(t *testing.T) {
	a, b, c := entry{"a", "ada", "ben", 60}, entry{"b", "ben", "ada", 10}, entry{"c", "ada", "ben", 60}
	paid := []*payment{{entry: a, position: 4}, {entry: b, position: 7}}
	right := map[string]int64{"ada": -50, "ben": 50}
	if err := (books{[]entry{a, b}, right}).check(paid); err != nil {
		t.Fatalf("honest books failed: %v", err)
	}
	for _, breach := range []struct {
		want  string
		books books
		paid  []*payment
	}{
		{"is missing", books{[]entry{a}, right}, paid},
		{"has b where a", books{[]entry{b, a}, right}, paid},
		{"has a where b", books{[]entry{a, a, b}, right}, paid},
		{"never acknowledged", books{[]entry{a, b, c}, right}, paid},
		{"the balances are", books{[]entry{a, b}, map[string]int64{"ada": -50, "ben": 51}}, paid},
		{"both given", books{[]entry{a, b}, right}, []*payment{{entry: a, position: 4}, {entry: b, position: 4}}},
		{"credit limit", books{[]entry{a, c}, right}, []*payment{{entry: a, position: 4}, {entry: c, position: 5}}},
	} {
		if err := breach.books.check(breach.paid); err == nil || !strings.Contains(err.Error(), breach.want) {
			t.Errorf("got %v, want an error with %q", err, breach.want)
		}
	}
}
