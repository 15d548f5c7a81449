package exact

import "testing"

func TestEveryPlantStillFitsTheSource(t *testing.T) {
	for name, edits := range plants {
		if err := apply(map[string]string{}, "../../../..", edits); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
