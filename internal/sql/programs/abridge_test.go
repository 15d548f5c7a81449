package programs

import (
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
)

func TestAListLeavesOutOnlyWhatIsLarge(t *testing.T) {
	fits, large := strings.Repeat("x", maxListedArgument), make([]byte, maxListedArgument+1)
	got := Abridge([]Statement{{SQL: "a", Args: []any{int64(1), fits, large, []byte{}}}, {SQL: "b", Named: map[string]any{"n": nil, "p": string(large)}}})
	omitted := Omitted{len(large)}
	want := []Statement{{SQL: "a", Args: []any{int64(1), fits, omitted, []byte{}}}, {SQL: "b", Named: map[string]any{"n": nil, "p": omitted}}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %.100v", got)
	}
}

func TestAnAbridgedWriteIsShortAndRunsOnlyIfItIsWhole(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		size := func() int { return random.IntN(1 << random.IntN(18)) }
		statements := make([]Statement, 1+random.IntN(12))
		for i := range statements {
			statements[i] = Statement{SQL: "SELECT ? --" + strings.Repeat("é", size()/2), Args: []any{make([]byte, size()/16)}}
		}
		listed := Abridge(statements)
		if _, err := OneShot(listed, OneShotOptions{}); (err == nil) != reflect.DeepEqual(listed, statements) {
			t.Fatalf("seed %d: running the listed write gives %v", seed, err)
		}
		if SizeOf(listed) > maxListedWrite+2*listedStart || !reflect.DeepEqual(Abridge(listed), listed) {
			t.Fatalf("seed %d: it takes %d bytes, or changes when abridged again", seed, SizeOf(listed))
		}
	}
}
