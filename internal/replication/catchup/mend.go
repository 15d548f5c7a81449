package catchup

import (
	"cmp"
	"context"
	"errors"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
)

var errUnmended = errors.New("no device in reach has the damaged pages")

// Mend replaces the damaged pages of p's head, and keeps its state. Each page's digest is known, so any device that has
// the same page will do, however old its copy is. Nobody else may advance p meanwhile.
func Mend(ctx context.Context, p *store.Pages, donors []ids.Device, call Call) error {
	f := newFetch(p, Options{Call: call})
	staged, err := p.Stage()
	if err != nil {
		return err
	}
	f.staging.Staging = staged
	head := p.Head()
	defer head.Release()
	wants, err := damagedPages(ctx, head, staged)
	for _, donor := range donors {
		if err != nil || len(wants) == 0 {
			break
		}
		wants, err = f.takeFrom(ctx, donor, wants), context.Cause(ctx)
	}
	if err != nil || len(wants) > 0 {
		return cmp.Or(err, errUnmended)
	}
	return staged.Install(head.Mark(), head.Count())
}

// damagedPages lists those of the head that can't be read. It takes back whatever an unfinished copy has staged over the others.
func damagedPages(ctx context.Context, head *store.Snapshot, staged *store.Staging) (wants []want, _ error) {
	page := new(pages.Page)
	for n := range head.Count() {
		digest, err := head.Digest(n)
		found, unchecked := staged.Check(n, page)
		if err := cmp.Or(context.Cause(ctx), err, unchecked); err != nil {
			return nil, err
		}
		if found == digest {
			continue
		}
		if head.Read(n, page) != nil {
			wants = append(wants, want{n, digest})
		} else if err := staged.Write(n, page); err != nil {
			return nil, err
		}
	}
	return wants, nil
}

// takeFrom stages those of some pages that a donor gives, and returns the rest.
func (f *fetch) takeFrom(ctx context.Context, donor ids.Device, wants []want) (left []want) {
	for ; len(wants) > 0; wants = wants[min(len(wants), maxGet):] {
		lacked, err := getPages(f.asker(ctx, donor, timing.Answer), f.staging, nil, wants[:min(len(wants), maxGet)], len(wants))
		if err != nil {
			break
		}
		left = append(left, lacked...)
	}
	return append(left, wants...)
}
