package txn

import (
	"testing"

	"github.com/strandline/strandline/internal/network/wire"
)

func TestOnlyAKeyThatCanBeRepeatedIsAskedForItsOutcome(t *testing.T) {
	for want, all := range map[bool][]Options{
		true:  {{Key: "rent"}},
		false: {{}, {Key: "rent", ReadOnly: true}, {Key: wire.AutomaticKey + "1"}},
	} {
		for _, o := range all {
			if got := (&Tx{options: o}).AsksKey(); got != want {
				t.Errorf("with %+v, it is %t", o, got)
			}
		}
	}
}
