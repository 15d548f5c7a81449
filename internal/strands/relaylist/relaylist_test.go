package relaylist_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/strands/relaylist"
	"github.com/strandline/strandline/internal/trust/roster"
)

func relay(key byte, hostPort, web string) relayaddr.Address {
	return relayaddr.Address{HostPort: hostPort, Key: ids.Device{key}, Weight: 1, Web: web}
}

// check goes by an address's ports: 1 is open, 2 is open only for UDP, and 3 is dead.
func check(_ context.Context, address string, way link.Way) error {
	a, err := relayaddr.ParseAddress(address)
	works := map[link.Way]bool{link.AnyWay: a.HostPort != "r:3", link.OnlyTCP: a.HostPort[2] == '1', link.OnlyWeb: a.Web == "wss:1"}
	if !works[way] {
		return errors.New("no answer")
	}
	return err
}

func texts(addresses ...relayaddr.Address) (all []string) {
	for _, a := range addresses {
		all = append(all, a.String())
	}
	return all
}

func TestAChangeLosesNoKindOfMember(t *testing.T) {
	whole, plain, udp, dead := relay(1, "r:1", "wss:1"), relay(2, "r:1", ""), relay(3, "r:2", "wss:1"), relay(4, "r:3", "")
	survey := relaylist.NewSurvey(t.Context(), check)
	defer survey.Close()
	for _, c := range []struct {
		dropped, kept     []string
		browsers, refused bool
	}{
		{texts(plain), texts(dead), false, true},
		{texts(dead), texts(udp), true, false},
		{texts(plain), texts(udp), false, true},
		{texts(whole), texts(plain), true, true},
		{texts(whole), texts(plain), false, false},
		{texts(whole), texts(dead, udp, plain), true, false},
	} {
		if err := survey.Loss(c.dropped, c.kept, c.browsers); (err != nil) != c.refused {
			t.Errorf("%+v gave %v", c, err)
		}
	}
}

func TestARetiredRelayStaysUntilOthersServeEveryKindOfMember(t *testing.T) {
	old, heir := relay(1, "r:1", "wss:1"), relay(2, "r:1", "wss:1")
	noWeb, udp, dead, proxied := relay(2, "r:1", ""), relay(2, "r:2", "wss:1"), relay(2, "r:3", ""), relay(2, "p:1", "wss:1")
	replaces := func(a, b relayaddr.Address) []byte { return roster.ReplaceRelay(a.Public(), b.String()) }
	survey := relaylist.NewSurvey(t.Context(), check)
	defer survey.Close()
	for name, c := range map[string]struct {
		others []string
		named  relayaddr.Address
		want   []byte
	}{
		"a sound successor":           {nil, heir, replaces(old, heir)},
		"a dead one":                  {nil, dead, nil},
		"one for no browsers":         {nil, noWeb, roster.AddSuccessor(old.Public(), noWeb.String())},
		"one with no TCP":             {nil, udp, roster.AddSuccessor(old.Public(), udp.String())},
		"it has been added":           {texts(noWeb), noWeb, nil},
		"it has been corrected":       {texts(noWeb), heir, replaces(noWeb, heir)},
		"a third takes browsers":      {texts(relay(3, "r:1", "wss:1")), noWeb, replaces(old, noWeb)},
		"its listed address is dead":  {texts(dead), heir, replaces(dead, heir)},
		"its listed address is sound": {texts(heir), proxied, replaces(old, proxied)},
	} {
		op, err := survey.Follow(slices.Concat(texts(old), c.others), old.Public(), c.named.String())
		if !bytes.Equal(op, c.want) || (err != nil) != (c.want == nil) {
			t.Errorf("%s: got %q and %v, want %q", name, op, err, c.want)
		}
	}
}
