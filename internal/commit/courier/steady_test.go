package courier

import (
	"testing"
	"time"
)

func TestVerdictsInBunchesDoNotInflateTheUsualRate(t *testing.T) {
	const bunch, perSecond = 10, 50
	var s steadiness
	for i := range 60 * perSecond {
		s.answered(time.Unix(0, 0).Add(time.Duration(i/bunch)*bunch*time.Second/perSecond), i%bunch >= bunch/2)
	}
	if usual := s.usual(); usual < 0.8*perSecond || usual > 1.2*perSecond {
		t.Errorf("the usual rate is %.0f", usual)
	}
}
