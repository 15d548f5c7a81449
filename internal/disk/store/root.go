package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store/storepb"
)

// The manifest is a chain of slots that starts at the root. Every link has the same layout, and the root is stored twice.
const (
	fileMagic   = "strpage"
	fileVersion = 1

	magicAt      = 8 // after a hash of the rest
	versionAt    = magicAt + len(fileMagic)
	generationAt = versionAt + 1
	nextAt       = generationAt + 8
	lengthAt     = nextAt + pointerSize
	payloadAt    = lengthAt + 4
)

// erased is a root slot that holds no root, and differs from one that was never written.
var erased = pages.Page{1}

// state is what a restart finds.
type state struct {
	mark         Mark
	head, staged *table
}

// root commits states to a page file.
type root struct {
	file       *slotFile
	generation uint64
	good       uint32 // the root slot known to hold the current generation
	held       bitmap // the rest of the manifest
	written    bool   // this run has made the good slot durable
	linked     bool   // the file's name is durable
	// inDoubt says that a restart might find another root than the good one. No slot may be reused until settle.
	inDoubt bool
	// found is the good root of a file whose roots differed when it was opened, until that is settled.
	// It may be only in the kernel's cache, which can drop it.
	found *pages.Page
	// sum is the good root's hash.
	sum uint64
}

func sumOf(link *pages.Page) uint64 { return binary.LittleEndian.Uint64(link[:]) }

// commit makes s durable, atomically.
func (r *root) commit(s state) error {
	first, chain, err := r.writeChain(s)
	if err != nil {
		return err
	}
	if !r.written { // of two equal roots, the good one may be a mirror that only the kernel's cache has
		if _, err := r.rewriteGood(); err != nil {
			return err
		}
	}
	if err := r.file.sync(); err != nil {
		return err
	}
	if r.written = true; !r.linked {
		if err := r.file.folder.sync(); err != nil {
			return err
		}
		r.linked = true
	}
	r.inDoubt = true
	if err := r.writeDurably(1-r.good, first); err != nil {
		return err
	}
	r.good, r.held = 1-r.good, chain
	r.mirror(first)
	return nil
}

// settle ends any doubt by writing the good root again and erasing the other. The two are made equal only once that is
// durable, because load takes equal roots to be beyond doubt.
func (r *root) settle() error { return r.settleWithin(1) }

// settleWithin gives each of its two steps so many tries.
func (r *root) settleWithin(tries int) error {
	if !r.inDoubt {
		return nil
	}
	var good *pages.Page
	err := tryUpTo(tries, func() (err error) {
		if good, err = r.rewriteGood(); err != nil {
			return err
		}
		return r.file.sync()
	})
	if err == nil {
		err = tryUpTo(tries, func() error { return r.writeDurably(1-r.good, &erased) })
	}
	if err == nil {
		r.mirror(good)
	}
	return err
}

func tryUpTo(tries int, write func() error) (err error) {
	for range tries {
		if err = write(); err == nil {
			break
		}
	}
	return err
}

// rewriteGood has the next sync write the good root, even if an earlier one failed to.
func (r *root) rewriteGood() (*pages.Page, error) {
	good, err := r.readGood()
	if err != nil {
		return nil, err
	}
	return good, r.file.write(r.good, good[:])
}

// readGood takes the other of two roots that were equal, if the good slot had only a copy that the kernel has since dropped.
func (r *root) readGood() (*pages.Page, error) {
	if r.found != nil {
		return r.found, nil
	}
	var copies [rootSlots]pages.Page
	for _, slot := range []uint32{r.good, 1 - r.good} {
		if err := r.file.readSlot(slot, &copies[slot]); err != nil && !errors.Is(err, ErrDamaged) {
			return nil, err
		}
		if sumOf(&copies[slot]) == r.sum {
			return &copies[slot], nil
		}
	}
	return &copies[r.good], nil
}

func (r *root) writeDurably(slot uint32, link *pages.Page) error {
	if err := r.file.write(slot, link[:]); err != nil {
		return err
	}
	return r.file.sync()
}

// mirror copies a root that is durable. Without a copy, a root that rots would be taken for a torn one, which would
// undo its commit. Nothing depends on the copy yet, so it needs no sync and may fail.
func (r *root) mirror(good *pages.Page) {
	r.inDoubt, r.found, r.sum = false, nil, sumOf(good)
	defer r.file.dirty.Store(r.file.dirty.Load())
	_ = r.file.write(1-r.good, good[:])
}

// writeChain writes all of the manifest but its first link, which it returns.
func (r *root) writeChain(s state) (first *pages.Page, chain bitmap, err error) {
	manifest, err := proto.Marshal(s.encode())
	if err != nil {
		return nil, nil, err
	}
	r.generation++
	w, next := slotWriter{file: r.file}, pointer{}
	for i, payload := range slices.Backward(slices.Collect(slices.Chunk(manifest, pages.Size-payloadAt))) {
		first = new(pages.Page)
		copy(first[magicAt:], fileMagic)
		first[versionAt] = fileVersion
		binary.LittleEndian.PutUint64(first[generationAt:], r.generation)
		putPointer(first[nextAt:], next)
		binary.LittleEndian.PutUint32(first[lengthAt:], uint32(copy(first[payloadAt:], payload)))
		binary.LittleEndian.PutUint64(first[:], xxh3.Hash(first[magicAt:]))
		if i > 0 {
			next = w.put(first)
			chain.add(next.slot)
		}
	}
	return first, chain, w.drain()
}

// load returns the last state committed, or [ErrDamaged] if there is none.
func (r *root) load() (state, error) {
	link, err := r.newest()
	if err != nil {
		return state{}, err
	}
	var encoded []byte
	for {
		length := min(binary.LittleEndian.Uint32(link[lengthAt:]), uint32(pages.Size-payloadAt))
		encoded = append(encoded, link[payloadAt:][:length]...)
		next := getPointer(link[nextAt:])
		if next.slot == 0 {
			return decodeState(r.file, encoded)
		}
		r.held.add(next.slot)
		if err := r.file.read(next, link); err != nil {
			return state{}, err
		}
	}
}

// newest returns the later of the roots that are whole.
func (r *root) newest() (*pages.Page, error) {
	var copies [rootSlots]pages.Page
	for slot := range uint32(rootSlots) {
		link := &copies[slot]
		if err := r.file.readSlot(slot, link); err != nil && !errors.Is(err, ErrDamaged) {
			return nil, err
		}
		if sumOf(link) != xxh3.Hash(link[magicAt:]) {
			continue
		}
		if string(link[magicAt:versionAt]) != fileMagic || link[versionAt] != fileVersion {
			return nil, fmt.Errorf("the page file has format %d; upgrade Strandline to use it", link[versionAt])
		}
		if generation := binary.LittleEndian.Uint64(link[generationAt:]); generation > r.generation {
			r.generation, r.good = generation, slot
		}
	}
	if r.sum = sumOf(&copies[r.good]); copies[0] != copies[1] {
		r.found = new(copies[r.good])
		if err := r.confirm(); err != nil {
			return nil, err
		}
	}
	if r.linked = r.generation > 0; !r.linked {
		return nil, fmt.Errorf("%w: the page file has no root", ErrDamaged)
	}
	return &copies[r.good], nil
}

// confirm makes the good root durable before anyone sees it: the process may have died between writing and syncing it.
// A full disk that refuses to have it written again can still sync it, once it has reported any earlier failure.
// That is enough for readers. The doubt stays, since the earlier process may have been the one to hear of a failure.
func (r *root) confirm() error {
	const tries = 16
	if r.inDoubt = true; r.settleWithin(tries) == nil {
		return nil
	}
	if err := tryUpTo(tries, r.file.sync); !errors.Is(err, syscall.EROFS) { // a read-only disk has nothing left to write
		return err
	}
	return nil
}

func (s state) encode() *storepb.Manifest {
	m := s.mark
	return &storepb.Manifest{
		Mark:   &storepb.Mark{Index: m.Index, Term: m.Term, Position: m.Position, Checksum: uint64(m.Checksum), Meta: m.Meta},
		Head:   s.head.encode(),
		Staged: s.staged.encode(),
	}
}

func (t *table) encode() *storepb.Table {
	pb := &storepb.Table{Count: t.count, LeafSlots: make([]uint32, len(t.leaves)), LeafHashes: make([]uint64, len(t.leaves))}
	for i, l := range t.leaves {
		if l != nil {
			pb.LeafSlots[i], pb.LeafHashes[i] = l.slot, l.hash
		}
	}
	return pb
}

func decodeState(file *slotFile, encoded []byte) (state, error) {
	var pb storepb.Manifest
	err := proto.Unmarshal(encoded, &pb)
	head, staged := decodeTable(file, pb.GetHead()), decodeTable(file, pb.GetStaged())
	if err != nil || head == nil || staged == nil {
		return state{}, fmt.Errorf("%w: the page file's manifest is malformed", ErrDamaged)
	}
	m := pb.GetMark()
	return state{Mark{m.GetIndex(), m.GetTerm(), m.GetPosition(), pages.Checksum(m.GetChecksum()), m.GetMeta()}, head, staged}, nil
}

func decodeTable(file *slotFile, pb *storepb.Table) *table {
	slots, hashes := pb.GetLeafSlots(), pb.GetLeafHashes()
	if len(slots) != leavesFor(pb.GetCount()) || len(hashes) != len(slots) {
		return nil
	}
	t := &table{file: file, count: pb.GetCount(), leaves: make([]*leaf, len(slots))}
	for i, slot := range slots {
		if slot != 0 {
			t.leaves[i] = &leaf{pointer: pointer{slot, hashes[i]}}
		}
	}
	return t
}
