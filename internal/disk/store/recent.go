package store

import "github.com/strandline/strandline/internal/disk/pages"

const (
	branchBits = 3
	branchMask = 1<<branchBits - 1
)

// recent is an immutable map of the pages changed since a checkpoint. Successive versions share all but the paths
// to what changed, so a snapshot costs nothing to take and needs no lock to read.
type recent struct {
	root *recentNode
	size int
}

// recentNode is a node of a digital search tree, which branches on a page number's lowest bits first.
type recentNode struct {
	n       uint32
	page    *pages.Page
	born    uint64 // the number of the first head to have it
	version uint64 // of the map that made this node
	below   [1 << branchBits]*recentNode
}

func (r recent) find(n uint32) *recentNode {
	node := r.root
	for path := n; node != nil && node.n != n; path >>= branchBits {
		node = node.below[path&branchMask]
	}
	return node
}

func (r recent) get(n uint32) *pages.Page {
	if node := r.find(n); node != nil {
		return node.page
	}
	return nil
}

// with sets a page for the version that is being born. Nobody sees that yet, so the nodes that it has already copied are
// changed in place.
func (r recent) with(n uint32, page *pages.Page, version uint64) recent {
	link := &r.root
	for path := n; *link != nil; path >>= branchBits {
		if (*link).version != version {
			*link = new(**link)
			(*link).version = version
		}
		node := *link
		if node.n == n {
			node.page, node.born = page, version
			return r
		}
		link = &node.below[path&branchMask]
	}
	*link = &recentNode{n: n, page: page, born: version, version: version}
	r.size++
	return r
}

// each visits every page, in no useful order.
func (node *recentNode) each(visit func(n uint32, page *pages.Page)) {
	if node == nil {
		return
	}
	visit(node.n, node.page)
	for _, child := range &node.below {
		child.each(visit)
	}
}
