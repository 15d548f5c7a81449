package catchup

import (
	"math"

	"github.com/strandline/strandline/internal/disk/pages"
)

// want is a page that differs, and the digest that a storage member gave for it.
type want struct {
	n      uint32
	digest pages.Digest
}

// span is a run of groups.
type span struct{ first, groups uint32 }

// survey tracks the search for pages that differ, which runs only a little ahead of their transfer.
// A receiver that must wait for a seat has then cost its donor next to nothing.
type survey struct {
	count  uint32 // pages in the donor's state
	extent uint32 // the receiver has no page from here on
	next   uint32 // the first group not yet asked about
	again  []span // asked about in vain

	// So many requests are in flight. They cover askingHeld pages below extent, and askingNew others.
	asking, askingHeld, askingNew int
	// Of the pages below extent that have been compared, how many differ.
	compared, differing int
	// groupsDiffering is the recent share of groups whose digests had to be sent.
	groupsDiffering float64
}

func (s *survey) pagesOf(sp span) (from, to uint32) {
	from, _ = groupRange(sp.first, s.count)
	to, _ = groupRange(sp.first+sp.groups, s.count)
	return from, to
}

// split returns how many of a span's pages are below extent, and how many are not.
func (s *survey) split(sp span) (held, added int) {
	from, to := s.pagesOf(sp)
	held = int(min(to, s.extent) - min(from, s.extent))
	return held, int(to-from) - held
}

func (s *survey) hasMore() bool {
	from, _ := groupRange(s.next, s.count)
	return len(s.again) > 0 || from < s.count
}

// take returns the next groups to compare, and the pages that the reply is likely to weigh as much as.
// The digests of one group are about the size of one compressed page.
func (s *survey) take(chunk int) (sp span, weight int) {
	if s.asking++; len(s.again) > 0 {
		sp, s.again = s.again[0], s.again[1:]
	} else {
		from, _ := groupRange(s.next, s.count)
		if from >= s.extent {
			s.groupsDiffering = 1
		}
		left := (uint64(s.count-from) + groupPages - 1) / groupPages
		sp = span{s.next, uint32(min(float64(left), maxCompare, float64(chunk)/s.groupsDiffering))}
		s.next += sp.groups
	}
	held, added := s.split(sp)
	s.askingHeld, s.askingNew = s.askingHeld+held, s.askingNew+added
	return sp, max(1, int(math.Ceil(float64(sp.groups)*s.groupsDiffering)))
}

// settle records the result of a comparison, or that it must be repeated.
func (s *survey) settle(sp span, wants []want, answered bool) {
	held, added := s.split(sp)
	s.asking, s.askingHeld, s.askingNew = s.asking-1, s.askingHeld-held, s.askingNew-added
	if !answered {
		s.again = append(s.again, sp)
		return
	}
	s.compared += held
	groups := 0
	for i, w := range wants {
		if w.n < s.extent {
			s.differing++
		}
		if i == 0 || w.n/groupPages != wants[i-1].n/groupPages {
			groups++
		}
	}
	s.groupsDiffering = (s.groupsDiffering + float64(groups)/float64(sp.groups)) / 2
}

func (s *survey) shareDiffering() float64 { return float64(s.differing+1) / float64(s.compared+1) }

// expected estimates how many pages the requests in flight will find.
func (s *survey) expected() int {
	return int(float64(s.askingHeld)*s.shareDiffering()) + s.askingNew
}

// undiscovered estimates how many pages that differ have yet to be found.
func (s *survey) undiscovered() int {
	from, _ := groupRange(s.next, s.count)
	held := max(from, min(s.extent, s.count))
	return s.expected() + int(float64(held-from)*s.shareDiffering()) + int(s.count-held)
}
