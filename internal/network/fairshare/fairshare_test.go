package fairshare

import (
	"net/netip"
	"testing"
)

func TestSources(t *testing.T) {
	for _, c := range []struct {
		a, b string
		same bool
	}{
		{"192.0.2.1", "::ffff:192.0.2.1", true},
		{"192.0.2.1", "192.0.2.2", false},
		{"2001:db8:1:2::1", "2001:db8:1:ffff::9", true},
		{"2001:db8:1::1", "2001:db8:2::1", false},
		{"192.0.2.1", "0:c000:201::", false},
	} {
		if same := SourceOf(netip.MustParseAddr(c.a)) == SourceOf(netip.MustParseAddr(c.b)); same != c.same {
			t.Errorf("%s and %s are one source: %v", c.a, c.b, same)
		}
	}
}

func TestOnlyASourceWithMoreThanAShareAndMoreThanTheNewcomerYields(t *testing.T) {
	r := NewRoom(10 * shares)
	expect := func(newcomer, want Source) {
		t.Helper()
		if got, ok := r.Yielder(newcomer, 1); got != want || ok != (want != 0) {
			t.Errorf("for %d, %d yields and not %d", newcomer, got, want)
		}
	}
	r.Add(1, 10)
	expect(3, 0)
	r.Add(1, 10)
	r.Add(2, 21)
	expect(3, 2)
	expect(1, 0)
	r.Add(2, -21)
	expect(3, 1)
}
