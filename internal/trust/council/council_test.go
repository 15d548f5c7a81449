package council_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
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
	recovery := func(founder, signer byte) *wire.Council {
		return signed(strand, council.New(1, 0, device(founder)), signer)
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
		"an admin's recovery":       {recovery(admin, admin), true},
		"a voter's recovery":        {recovery(3, 3), false},
		"a recovery for another":    {recovery(stranger, admin), false},
		"a stranger's recovery":     {next(1, 0, stranger), false},
	}
	for name, c := range cases {
		got := council.Advance(strand, known, []*wire.Council{c.next}, func(d ids.Device) bool { return d == device(admin) })
		if (got == c.next) != c.believed {
			t.Errorf("%s: believed is %v", name, !c.believed)
		}
	}
}

func TestChainIsProvedFromTheStrandsIDUpToItsFirstBreak(t *testing.T) {
	strand, first := council.First(device(1))
	second := signed(strand, council.New(0, 1, device(1), device(2)), 1)
	chain := []*wire.Council{first, second, signed(strand, council.New(0, 2, device(2)), 2), signed(strand, council.New(0, 3, device(3)), 2)}
	if got := council.FromTicket(strand, chain, device(9), nil); got != second {
		t.Error("proved", got)
	}
	if other, _ := council.First(device(1)); council.FromTicket(other, chain, device(9), nil) != nil || council.FromTicket(strand, nil, device(9), nil) != nil {
		t.Error("a chain passed for another strand's, or an empty one passed")
	}
}

func TestATicketCrossesOnlyARecoveryThatItsHolderSigned(t *testing.T) {
	strand, first := council.First(device(1))
	recovery := council.New(1, 0, device(2))
	recovery.Signatures = []*wire.Signature{council.Sign(key(2), strand, recovery)}
	chain := []*wire.Council{first, recovery}
	own, others := council.Endorse(key(3), strand, chain), council.Endorse(key(4), strand, chain)
	for name, c := range map[string]struct {
		endorsement []byte
		epoch       uint64
	}{"its own": {own, 1}, "another's": {others, 0}, "none": {nil, 0}} {
		if got := council.FromTicket(strand, council.ForTicket(strand, chain, device(3), c.endorsement), device(3), c.endorsement); got == nil || got.GetEpoch() != c.epoch {
			t.Errorf("with %s endorsement it believes %v", name, got)
		}
	}
	ticket := council.ForTicket(strand, chain, device(3), own)
	if council.FromTicket(strand, ticket, device(4), own) != nil || council.FromTicket(ids.Strand{1}, ticket, device(3), own) != nil {
		t.Error("the ticket holds for another device or strand")
	}
	three := device(3)
	recovery.Signatures = []*wire.Signature{{Device: three[:], Signature: own}}
	if council.Advance(strand, first, chain, func(ids.Device) bool { return true }) != first {
		t.Error("an endorsement passes for a recovery's signature")
	}
	if ticket[0].Devices = council.New(1, 0, device(5)).GetDevices(); council.FromTicket(strand, ticket, device(3), own) != nil {
		t.Error("the ticket holds for other voters")
	}
}

func TestOnlyAMajorityOfTheLastVotersProvesADeletion(t *testing.T) {
	strand, before := ids.Strand{1}, council.New(0, 4, device(1), device(2))
	last := signed(strand, council.New(0, 5, device(1), device(2), device(3)), 1, 2)
	fork := council.NewRecovery(key(9), strand, last, last, council.Point{}, time.Time{}) // as a removed admin can make from a backup
	word := func(n byte, id ids.Strand, of *wire.Council) *wire.Signature {
		return council.SignDeletion(key(n), id, []*wire.Council{of}, nil, of)
	}
	for name, c := range map[string]struct {
		second   *wire.Signature
		believed bool
	}{
		"a majority":                       {word(2, strand, last), true},
		"one voter twice":                  {word(1, strand, last), false},
		"a stranger":                       {word(9, strand, last), false},
		"of another strand":                {word(2, ids.Strand{2}, last), false},
		"of other voters":                  {word(2, strand, before), false},
		"by one that stopped a step early": {council.SignDeletion(key(2), strand, []*wire.Council{before}, nil, last), true},
		"by one of a later history":        {council.SignDeletion(key(2), strand, []*wire.Council{last, fork}, nil, last), false},
		"by one that has outlived them":    {council.SignDeletion(key(2), strand, []*wire.Council{last}, council.Outlived{}.With(council.Renumbered(last, last.GetNumber()+1)), last), false},
		"by one that left and returned":    {council.SignDeletion(key(2), strand, []*wire.Council{last}, council.Outlived{}.With(before, last), last), true},
		"by one of a false strand":         {council.SignDeletion(key(2), strand, []*wire.Council{council.New(0, 4, device(2), device(9))}, nil, last), false},
	} {
		proof := &wire.Deletion{Signatures: []*wire.Signature{word(1, strand, last), c.second}}
		if believed := council.ProveDeletion(strand, last, proof) != nil; believed != c.believed {
			t.Errorf("%s: believed = %v", name, believed)
		}
	}
}

func TestAChainIsForgedUnlessEachStepLeadsOnFromTheID(t *testing.T) {
	strand, first := council.First(device(1))
	second := signed(strand, council.New(0, 1, device(1), device(2)), 1)
	third := signed(strand, council.New(0, 2, device(2)), 1, 2)
	strangers := council.New(0, 0, device(9))
	strangers.Salt = first.GetSalt()
	for name, c := range map[string]struct {
		chain  []*wire.Council
		forged bool
	}{
		"the first alone":           {[]*wire.Council{first}, false},
		"every step":                {[]*wire.Council{first, second, third}, false},
		"a recovery":                {[]*wire.Council{first, signed(strand, council.New(1, 0, device(2)), 2)}, false},
		"none":                      {nil, true},
		"another founder":           {[]*wire.Council{strangers, signed(strand, council.New(0, 1, device(2), device(9)), 9)}, true},
		"no beginning":              {[]*wire.Council{second, third}, true},
		"a step left out":           {[]*wire.Council{first, third}, true},
		"a stranger's step":         {[]*wire.Council{first, second, signed(strand, council.New(0, 2, device(9)), 9)}, true},
		"a council slipped between": {[]*wire.Council{first, council.New(0, 7, device(2)), first, second}, true},
	} {
		if got := council.Forged(strand, c.chain); got != c.forged {
			t.Errorf("%s: forged is %v", name, got)
		}
	}
}
