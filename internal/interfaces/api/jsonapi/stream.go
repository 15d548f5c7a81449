package jsonapi

import (
	"bytes"
	"encoding/json"
	"io"
	"slices"

	"github.com/go-faster/jx"
)

// Stream writes what a [json.Encoder] would, without holding the rows' text, which can be six times their size.
func (r Result) Stream(w io.Writer) error {
	tables := []Rows{r.Rows}
	r.Rows, r.Results = nil, slices.Clone(r.Results)
	for i := range r.Results {
		tables, r.Results[i].Rows = append(tables, r.Results[i].Rows), nil
	}
	var outline bytes.Buffer
	plain := json.NewEncoder(&outline)
	plain.SetEscapeHTML(false)
	if err := plain.Encode(r); err != nil {
		return err
	}
	const field, bufferBytes = `"rows":`, 64 << 10
	e := jx.NewStreamingEncoder(w, bufferBytes)
	for i, between := range bytes.Split(outline.Bytes(), []byte(field+"[]")) { // which no string can hold
		if e.Raw(between); i == len(tables) {
			break
		}
		e.RawStr(field)
		e.ArrStart()
		for _, row := range tables[i] {
			if err := encodeValues(e, row); err != nil {
				return err
			}
		}
		e.ArrEnd()
	}
	return e.Close()
}
