// Package catchup brings a replica up to a donor's by fetching only the pages that differ, or the log if that is less.
// That serves a first join, a long absence and the repair of a damaged replica alike.
//
// The receiver drives. It asks a storage member to hold a state still, learns from it the digests of the pages that
// differ, and gets those pages from whoever has them, checking each against its digest. docs/formats/catch-up.md
// gives the conversation.
package catchup

import (
	"context"
	"encoding/binary"
	"sync"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/link"
)

// Call makes one attempt at a request, and returns by the time ctx ends. Many may be in flight.
type Call func(ctx context.Context, peer ids.Device, lane link.Lane, request []byte) (reply []byte, err error)

const (
	version = 1

	// groupPages consecutive pages are compared by one digest, the digest of their digests.
	groupPages = 128
	// The most groups in one Compare, and pages in one Get.
	maxCompare, maxGet = 16, 64
	// A strand of up to inlinePages comes whole with the offer, so joining it takes one round trip.
	inlinePages = 128
	// A transfer of up to smallTransfer pages never waits behind long ones.
	smallTransfer = 1024
	// Seats and credit count pages. This much of the log weighs as one: about what a compressed page takes.
	logBytesPerPage = 2048
)

// pageBuffer holds pages on their way into or out of the compressor.
type pageBuffer [max(maxGet, inlinePages) * pages.Size]byte

var buffers = sync.Pool{New: func() any { return new(pageBuffer) }}

// groupRange returns the pages of a group, in a state of count pages.
func groupRange(group, count uint32) (from, to uint32) {
	start := uint64(group) * groupPages
	return uint32(min(start, uint64(count))), uint32(min(start+groupPages, uint64(count)))
}

// appendDigests appends the digests of a group's pages.
func appendDigests(dst []byte, group, count uint32, digestOf func(n uint32) (pages.Digest, error)) ([]byte, error) {
	for n, end := groupRange(group, count); n < end; n++ {
		digest, err := digestOf(n)
		if err != nil {
			return nil, err
		}
		dst = append(dst, digest[:]...)
	}
	return dst, nil
}

// prefix is enough of a digest for an honest donor to tell whether it has the page.
func prefix(digest pages.Digest) uint64 { return binary.LittleEndian.Uint64(digest[:]) }
