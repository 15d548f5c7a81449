package programs

import "errors"

// SplitResults cuts a one-shot program's results into each statement's. Each part is one that [DecodeResults] takes.
func SplitResults(b []byte) (parts [][]byte, _ error) {
	if len(b) == 0 {
		return nil, nil
	}
	d := Decoder{Rest: b[1:]}
	for len(d.Rest) > 0 {
		start := d.Rest
		d.result(0)
		parts = append(parts, append(b[:1:1], start[:len(start)-len(d.Rest)]...))
	}
	if d.Bad {
		return nil, errors.New("split results: malformed")
	}
	return parts, nil
}
