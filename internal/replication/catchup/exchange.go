package catchup

import (
	"slices"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/replication/catchup/catchuppb"
)

// maxUnpacking bounds the replies that are held uncompressed, however many are waiting for the disk.
const maxUnpacking = 3

// staging is where fetched pages go.
type staging struct {
	*store.Staging
	turns chan struct{}
}

// unpack passes on each page of contents, which must hold exactly count.
func (g staging) unpack(contents []byte, count int, each func(i int, page *pages.Page) error) error {
	g.turns <- struct{}{}
	defer func() { <-g.turns }()
	buffer := buffers.Get().(*pageBuffer)
	defer buffers.Put(buffer)
	plain, err := pages.Decompress(buffer[:0], contents, count*pages.Size)
	if err != nil {
		return errBadReply
	}
	return eachPage(plain, count, each)
}

func eachPage(plain []byte, count int, each func(i int, page *pages.Page) error) error {
	if len(plain) != count*pages.Size {
		return errBadReply
	}
	for i := range count {
		if err := each(i, (*pages.Page)(plain[i*pages.Size:])); err != nil {
			return err
		}
	}
	return nil
}

// asker makes one request of one donor.
type asker func(*catchuppb.Request) (*catchuppb.Reply, error)

// findDifferences returns the pages of a span that aren't staged as they are in an offered state of count pages.
// It really reads the receiver's pages, so damaged ones differ too.
func findDifferences(ask asker, g staging, state *catchuppb.State, count uint32, sp span) ([]want, error) {
	compare, ours, page := &catchuppb.Compare{FirstGroup: sp.first}, make([][]byte, sp.groups), new(pages.Page)
	for i := range sp.groups {
		digests, err := appendDigests(nil, sp.first+i, count, func(n uint32) (pages.Digest, error) { return g.Check(n, page) })
		if err != nil {
			return nil, err
		}
		group := pages.DigestOf(digests)
		ours[i], compare.Digests = digests, append(compare.Digests, group[:]...)
	}
	reply, err := ask(&catchuppb.Request{State: state, Kind: &catchuppb.Request_Compare{Compare: compare}})
	if err != nil {
		return nil, err
	}
	groups := reply.GetDifferences().GetGroups()
	if len(groups) != len(ours) {
		return nil, errBadReply
	}
	var wants []want
	for i, theirs := range groups {
		if len(theirs) != 0 && len(theirs) != len(ours[i]) {
			return nil, errBadReply
		}
		first, _ := groupRange(sp.first+uint32(i), count)
		for at := 0; at < len(theirs); at += pages.DigestSize {
			if digest := pages.Digest(theirs[at:]); digest != pages.Digest(ours[i][at:]) {
				wants = append(wants, want{first + uint32(at/pages.DigestSize), digest})
			}
		}
	}
	return wants, nil
}

// getPages stages pages from an offered state, or if that is nil from the donor's head, and returns those it lacked.
// Only a page with the right digest is ever staged.
func getPages(ask asker, g staging, state *catchuppb.State, wants []want, remaining int) (lacked []want, err error) {
	get := new(catchuppb.Get)
	for _, w := range wants {
		if get.Pages = append(get.Pages, w.n); state == nil {
			get.Prefixes = append(get.Prefixes, prefix(w.digest))
		}
	}
	reply, err := ask(&catchuppb.Request{Remaining: uint32(remaining), State: state, Kind: &catchuppb.Request_Get{Get: get}})
	if err != nil {
		return nil, err
	}
	found := reply.GetPages()
	if len(found.GetLacking()) > len(wants) || state != nil && len(found.GetLacking()) > 0 {
		return nil, errBadReply
	}
	var sent []want
	for _, w := range wants {
		if slices.Contains(found.GetLacking(), w.n) {
			lacked = append(lacked, w)
		} else {
			sent = append(sent, w)
		}
	}
	unpack := g.unpack
	if found.GetPlain() {
		unpack = eachPage
	}
	return lacked, unpack(found.GetContents(), len(sent), func(i int, page *pages.Page) error {
		if pages.DigestOf(page[:]) != sent[i].digest {
			return errBadReply
		}
		return g.Write(sent[i].n, page)
	})
}
