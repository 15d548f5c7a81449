package engine

import (
	"bytes"
	"encoding/json"
	"errors"
	"testing"
	"unicode"
)

func TestAMarkTravelsWholeInAHeader(t *testing.T) {
	sent, got := Mark{Position: 2, Tenure: 3, Queues: "\xff\x7f\x00"}, Mark{}
	header, err := json.Marshal(sent)
	if err := errors.Join(err, json.Unmarshal(header, &got)); err != nil || got != sent || bytes.ContainsFunc(header, unicode.IsControl) {
		t.Errorf("%q gives %+v, %v", header, got, err)
	}
}
