package jsonapi

import (
	"encoding/json"
	"math"
	"testing"

	"github.com/google/go-cmp/cmp"
)

func TestValuesKeepTheirTypes(t *testing.T) {
	want := Statement{
		Args:  Values{nil, int64(math.MaxInt64), 1.0, 1e21, math.Inf(-1), "1", []byte{}, []byte{255}},
		Named: Named{"b": []byte{0}, "a": 0.5},
	}
	text, err := json.Marshal(want)
	const wantText = `{"sql":"","args":[null,9223372036854775807,1.0,1e+21,-9e999,"1",{"base64":""},{"base64":"/w=="}],` +
		`"named":{"a":0.5,"b":{"base64":"AA=="}}}`
	if err != nil || string(text) != wantText {
		t.Fatalf("got %s, %v", text, err)
	}
	var got Statement
	if err := json.Unmarshal(text, &got); err != nil || !cmp.Equal(want, got) {
		t.Errorf("%v\n%s", err, cmp.Diff(want, got))
	}
}

func TestOnlySQLValuesAreRead(t *testing.T) {
	for _, text := range []string{`[[1]]`, `[{}]`, `[{"base64":"*"}]`, `{}`} {
		if err := json.Unmarshal([]byte(text), new(Values)); err == nil {
			t.Errorf("%s was accepted", text)
		}
	}
}
