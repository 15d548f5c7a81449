package council_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/wire"
)

func key(n byte) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(append(make([]byte, 31), n)) }
func device(n byte) ids.Device      { return ids.DeviceOf(key(n)) }

func signed(strand ids.Strand, c *wire.Council, signers ...byte) *wire.Council {
	for _, n := range signers {
		c.Signatures = append(c.Signatures, council.Sign(key(n), strand, c))
	}
	return c
}

func TestOnlyAMajorityHandsOverAndOnlyAVoterOrAdminRecovers(t *testing.T) {
	const admin, stranger = 8, 9
	strand, known := ids.Strand{1}, council.New(0, 5, device(1), device(2), device(3))
	next := func(epoch, number uint64, signers ...byte) *wire.Council {
		return signed(strand, council.New(epoch, number, device(stranger)), signers...)
	}
	altered := next(0, 6, 1, 2)
	altered.Devices = known.GetDevices()
	cases := map[string]struct {
		next     *wire.Council
		believed bool
	}{
		"a majority":                {next(0, 6, 1, 2), true},
		"a minority":                {next(0, 6, 1), false},
		"one voter twice":           {next(0, 6, 1, 1), false},
		"a voter and a newcomer":    {next(0, 6, 1, stranger), false},
		"a skipped council":         {next(0, 7, 1, 2), false},
		"an older council":          {next(0, 4, 1, 2), false},
		"other devices than signed": {altered, false},
		"another strand's":          {signed(ids.Strand{2}, council.New(0, 6, device(1)), 1, 2), false},
		"no voters":                 {signed(strand, council.New(0, 6), 1, 2), false},
		"an admin's recovery":       {next(1, 0, admin), true},
		"a voter's recovery":        {next(1, 0, 3), true},
		"a stranger's recovery":     {next(1, 0, stranger), false},
	}
	for name, c := range cases {
		got := council.Advance(strand, known, []*wire.Council{c.next}, func(d ids.Device, votes bool) bool { return votes || d == device(admin) })
		if (got == c.next) != c.believed {
			t.Errorf("%s: believed is %v", name, !c.believed)
		}
	}
}

func TestChainIsProvedFromTheStrandsIDUpToItsFirstBreak(t *testing.T) {
	strand, first := council.First(device(1))
	second := signed(strand, council.New(0, 1, device(1), device(2)), 1)
	chain := []*wire.Council{first, second, signed(strand, council.New(0, 2, device(2)), 2), signed(strand, council.New(0, 3, device(3)), 2)}
	if got := council.FromIdentity(strand, chain); got != second {
		t.Error("proved", got)
	}
	if other, _ := council.First(device(1)); council.FromIdentity(other, chain) != nil || council.FromIdentity(strand, nil) != nil {
		t.Error("a chain passed for another strand's, or an empty one passed")
	}
}
