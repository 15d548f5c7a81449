package roster

import (
	"strings"
	"testing"
)

// The device stores both, in a record whose strings must be UTF-8.
func TestARedemptionsResultMustBeText(t *testing.T) {
	id := strings.Repeat("a", memberIDLength)
	for result, sound := range map[string]bool{id: true, id + "é": true, "\xff" + id: false, id + "\xff": false, id[1:] + "é": false} {
		if _, _, err := Redeemed([]byte(result)); sound != (err == nil) {
			t.Errorf("%q gives %v", result, err)
		}
	}
}
