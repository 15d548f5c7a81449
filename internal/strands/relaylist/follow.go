package relaylist

import (
	"cmp"
	"fmt"

	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Follow returns the next operation by which a list follows a relay, given without its pass, to a
// [link.RelayState.Replacement]. That is nil once it has. An error says why it can go no further for now.
func (s *Survey) Follow(listed []string, relay, replacement string) (op []byte, _ error) {
	next, err := relayaddr.ParseAddress(replacement)
	leaving, kept := relayaddr.Split(listed, func(a relayaddr.Address) bool { return a.Public() == relay })
	if err != nil || len(leaving) == 0 {
		return nil, err
	}
	old, _ := relayaddr.ParseAddress(leaving[0]) // it has matched
	if old.Key == next.Key {
		if next.Web = cmp.Or(next.Web, old.Web); next.Pass != old.Pass {
			op = roster.ReplaceRelay(relay, next.String())
		}
		return op, nil
	}
	heirs, _ := relayaddr.Split(kept, func(a relayaddr.Address) bool { return a.Key == next.Key })
	if len(heirs) == 0 {
		kept = append(kept, replacement)
		if err := s.any([]string{replacement}, link.AnyWay); err != nil {
			return nil, err
		}
	} else if heir, _ := relayaddr.ParseAddress(heirs[0]); s.isOutdated(heir, next) {
		return roster.ReplaceRelay(heir.Public(), replacement), nil
	}
	// The old relay isn't tried. Nobody watches this change, and a moment's silence must not pass for proof that it isn't needed.
	for _, way := range waysFor(old.Web != "") {
		if err := s.any(kept, way); err != nil && len(heirs) == 0 {
			return roster.AddSuccessor(relay, replacement), nil
		} else if err != nil {
			return nil, fmt.Errorf("no other relay works for %s: %w", kinds[way], err)
		}
	}
	return roster.ReplaceRelay(relay, replacement), nil
}

// isOutdated reports whether a relay's listed address should give way to the one that another relay names for it.
// That one could lead through its namer, so it takes over nothing that works.
func (s *Survey) isOutdated(listed, named relayaddr.Address) bool {
	way := link.AnyWay
	if listed.HostPort == named.HostPort && listed.Pass == named.Pass {
		if way = link.OnlyWeb; listed.Web == named.Web {
			return false
		}
	}
	was, now := []string{listed.String()}, []string{named.String()}
	return s.any(now, way) == nil && s.any(was, way) != nil && s.Loss(was, now, true) == nil
}
