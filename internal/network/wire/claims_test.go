package wire

import "testing"

func TestTheOldestClaimOutlastsAnyNumberOnSeatsThatHaveGone(t *testing.T) {
	const live, last = 1, 3 * maxClaims
	var claims Claims
	for seat := uint64(live); seat <= last; seat++ {
		claims = claims.With(&Claim{Seat: seat, Number: 1}).Trimmed(func(c *Claim) bool { return c.GetSeat() != live })
	}
	if len(claims) != maxClaims || claims.On(live) == nil || claims.On(last) == nil {
		t.Errorf("it kept %d claims: %v", len(claims), claims)
	}
}
