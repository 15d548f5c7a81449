package pages

import (
	"cmp"

	"github.com/strandline/strandline/internal/basics/task"
)

// Every later commit waits for a large delta, so there are cores to spare for it.
const maxShares = 4

// share is one goroutine's part of a delta's pages.
type share struct {
	from, to int
	read     copies
	sum      Checksum
	body     body
	err      error
}

// divide replaces shares by those for so many pages.
func divide(shares []share, count int) []share {
	shares, parts := shares[:0], min(1+count/keepPages, maxShares)
	for i := range parts {
		shares = append(shares, share{from: count * i / parts, to: count * (i + 1) / parts})
	}
	return shares
}

// eachShare works on all at once, and returns the first error that any is left with.
func eachShare(shares []share, work func(*share)) (err error) {
	var others task.Group
	for i := range shares[1:] {
		others.Go(func() { work(&shares[i+1]) })
	}
	panicked := task.Catch(func() { work(&shares[0]) })
	others.Wait()
	task.Repanic(panicked)
	for i := range shares {
		err = cmp.Or(err, shares[i].err)
	}
	return err
}
