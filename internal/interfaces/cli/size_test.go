package cli

import "testing"

func TestADecimalCommaMakesNoSizeTenTimesLarger(t *testing.T) {
	for text, want := range map[string]byteCount{"1,5TB": 0, "1,25 GB": 0, "1,2345GB": 0, "1,500GB": 15e11, "1.5TB": 15e11, "2,000,000": 2e6} {
		var got byteCount
		if err := got.Set(text); got != want || (err == nil) != (want != 0) {
			t.Errorf("%s is %d, %v", text, got, err)
		}
	}
}
