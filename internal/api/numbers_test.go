package api

import (
	"testing"

	"github.com/strandline/strandline/internal/failure"
)

// A leader that knows of no parts goes by the number alone.
func TestARepeatThatHasMetAnothersNumberTriesNoFreeOne(t *testing.T) {
	var k keyring
	k.nextNumber()
	k.noteOutcome(failure.New(failure.Invalid, "an argument is malformed"))
	taken := k.nextNumber()
	k.noteOutcome(failure.KeyUsed(true, 7))
	if next := k.nextNumber(); taken != 2 || next != taken {
		t.Errorf("the second write has the number %d, and the third %d", taken, next)
	}
}

func TestARequestThatHasMetAWithdrawalTriesNoFreeNumber(t *testing.T) {
	var k keyring
	withdrawn := k.nextNumber()
	k.noteOutcome(failure.New(failure.Rejected, failure.KeyWithdrawn))
	if next := k.nextNumber(); next != withdrawn {
		t.Errorf("the first write has the number %d, and the second %d", withdrawn, next)
	}
}
