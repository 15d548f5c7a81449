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
	n     uint32
	page  *pages.Page
	below [1 << branchBits]*recentNode
}

func (r recent) get(n uint32) *pages.Page {
	for node, path := r.root, n; node != nil; node, path = node.below[path&branchMask], path>>branchBits {
		if node.n == n {
			return node.page
		}
	}
	return nil
}

func (r recent) with(n uint32, page *pages.Page) recent {
	link := &r.root
	for path := n; *link != nil; path >>= branchBits {
		node := **link
		*link = &node
		if node.n == n {
			node.page = page
			return r
		}
		link = &node.below[path&branchMask]
	}
	*link = &recentNode{n: n, page: page}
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
