package store

import "slices"

// terms lists where in a log each term begins, oldest first, so that Raft can ask for any without a read of the disk.
type terms []termStart

type termStart struct{ index, term uint64 }

// at returns the term at an index, given the one before the list's first.
func (t terms) at(index, before uint64) uint64 {
	for _, start := range slices.Backward(t) {
		if start.index <= index {
			return start.term
		}
	}
	return before
}

// with replaces all from an index on. It may change t.
func (t terms) with(index, term uint64) terms {
	t = t.through(index - 1)
	if len(t) > 0 && t[len(t)-1].term == term {
		return t
	}
	return append(t, termStart{index, term})
}

// through drops the terms that begin after an index.
func (t terms) through(index uint64) terms {
	for len(t) > 0 && t[len(t)-1].index > index {
		t = t[:len(t)-1]
	}
	return t
}

// after drops the terms that end before an index.
func (t terms) after(index uint64) terms {
	for len(t) > 1 && t[1].index <= index {
		t = t[1:]
	}
	return t
}

func (t terms) encode() (b []byte) {
	for _, start := range t {
		b = appendNumbers(b, start.index, start.term)
	}
	return b
}

func decodeTerms(b []byte) (t terms) {
	for in := (numbers{rest: b}); len(in.rest) > 0; {
		t = append(t, termStart{in.next(), in.next()})
	}
	return t
}

// findTerms returns those that begin after one entry and up to another. Terms never fall, so it asks for few.
func findTerms(low, high termStart, termAt func(index uint64) (uint64, error)) (terms, error) {
	if low.term == high.term {
		return nil, nil
	} else if low.index+1 >= high.index {
		return terms{high}, nil
	}
	index := low.index + (high.index-low.index)/2
	term, err := termAt(index)
	if err != nil {
		return nil, err
	}
	earlier, err := findTerms(low, termStart{index, term}, termAt)
	if err != nil {
		return nil, err
	}
	later, err := findTerms(termStart{index, term}, high, termAt)
	return append(earlier, later...), err
}
