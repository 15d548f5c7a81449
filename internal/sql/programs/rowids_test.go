package programs

import (
	"slices"
	"testing"
)

func FuzzDecodeRowIDs(f *testing.F) {
	f.Add(EveryRowID().Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		ids := DecodeRowIDs(encoded)
		if ids.Add("t", 7); !ids.Has("t", 7) || !slices.Equal(DecodeRowIDs(ids.Append(nil)), ids) {
			t.Errorf("%v has lost an id", ids)
		}
	})
}
