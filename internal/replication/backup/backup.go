// Package backup reads and writes the file that holds a whole replica: its pages, private tables included, and its
// place in the log. docs/formats/backup.md describes it.
package backup

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"math"
	"os"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster"
)

const (
	// title opens the file. The line ends that follow it change if the file is ever copied as text.
	title, magic = engine.BackupTitle, title + "\r\n\x1a\n"
	format       = 1
	// prefixSize covers the magic, the format and the length of the header.
	prefixSize = len(magic) + 8
	// maxHeader leaves room for a hundred thousand changes of voters.
	maxHeader = 64 << 20
)

type header struct {
	Strand   string      `json:"strand"`
	Made     time.Time   `json:"made"`
	Level    level.Level `json:"level"`
	Index    uint64      `json:"index"`
	Term     uint64      `json:"term"`
	Position uint64      `json:"position"`
	Pages    uint32      `json:"pages"`
	Checksum uint64      `json:"checksum"`
	// Config is a wire.Config.
	Config []byte `json:"config"`
}

// Write sends a snapshot as a backup. It leaves out the last bytes if the pages prove wrong, so that nothing takes it for whole.
func Write(ctx context.Context, to io.Writer, strand ids.Strand, s replica.Snapshot, now time.Time) error {
	encoded, err := json.Marshal(header{
		Strand: strand.String(), Made: now.UTC(), Level: s.Roster.Level, Index: s.Index, Term: s.Term, Position: s.Position,
		Pages: s.Count(), Checksum: uint64(s.Checksum), Config: wire.Marshal(s.Config),
	})
	if err != nil {
		return err
	}
	digest, src := sha256.New(), &summing{Source: s}
	out := io.MultiWriter(to, digest)
	prefix := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte(magic), format), uint32(len(encoded)))
	if _, err := out.Write(append(prefix, encoded...)); err != nil {
		return err
	}
	if err := dbfile.WritePages(ctx, src, out); err != nil {
		return err
	}
	if src.sum != s.Checksum {
		return failure.New(failure.Internal, "this device's copy doesn't have the checksum that it should: make the backup on another device")
	}
	_, err = to.Write(digest.Sum(nil))
	return err
}

// summing adds up the checksum of the pages that are read, each once.
type summing struct {
	pages.Source
	sum pages.Checksum
}

func (s *summing) Read(n uint32, dst *pages.Page) error {
	err := s.Source.Read(n, dst)
	s.sum += pages.Term(n, pages.Hash(dst))
	return err
}

// Save has write fill a file that only its owner can read. That takes the place of any backup at path, once it is whole and synced.
func Save(ctx context.Context, path string, write func(io.Writer) error) error {
	return dbfile.Replacement{Verb: "backup", Kind: "a backup", Magic: magic, Fill: write}.At(ctx, path)
}

// Copy passes on a backup as it arrives, and fails unless it was whole.
func Copy(ctx context.Context, to io.Writer, from io.Reader) error {
	_, _, err := check(ctx, io.TeeReader(from, to), func(uint64) {})
	if errors.Is(err, errCut) {
		return errors.New("the node stopped sending it; its log says why")
	}
	return err
}

var errCut = errDamaged("has been cut short")

func errDamaged(how string) error {
	return failure.New(failure.Invalid, "the backup %s: use another copy of it, or an earlier one", how)
}

// check reads a backup to its end, and returns its header and the offset of its pages. It passes on the hash of each.
func check(ctx context.Context, from io.Reader, note func(hash uint64)) (h header, offset int64, err error) {
	defer func() {
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			err = errCut
		}
	}()
	buffered, digest := bufio.NewReaderSize(from, 1<<20), sha256.New()
	if err := recognize(buffered); err != nil {
		return h, 0, err
	}
	in, prefix := io.TeeReader(buffered, digest), make([]byte, prefixSize)
	if _, err := io.ReadFull(in, prefix); err != nil {
		return h, 0, err
	}
	version, length := binary.BigEndian.Uint32(prefix[len(magic):]), int64(binary.BigEndian.Uint32(prefix[len(magic)+4:]))
	if version > format {
		return h, 0, failure.New(failure.UpgradeRequired, "the backup has format %d, and this program reads only %d: upgrade it. If it is the latest, the file is damaged", version, format)
	}
	var encoded bytes.Buffer
	if _, err := io.CopyN(&encoded, in, min(length, maxHeader)); err != nil {
		return h, 0, err
	}
	if json.Unmarshal(encoded.Bytes(), &h) != nil {
		return h, 0, errDamaged("is damaged")
	}
	var page pages.Page
	var sum pages.Checksum
	for n := range h.Pages {
		if _, err := io.ReadFull(in, page[:]); err != nil || ctx.Err() != nil {
			return h, 0, errors.Join(err, ctx.Err())
		}
		hash := pages.Hash(&page)
		sum += pages.Term(n, hash)
		note(hash)
	}
	switch last, err := io.ReadAll(io.LimitReader(buffered, sha256.Size+1)); {
	case err != nil:
		return h, 0, err
	case len(last) < sha256.Size:
		return h, 0, io.EOF
	case !bytes.Equal(last, digest.Sum(nil)) || uint64(sum) != h.Checksum:
		return h, 0, errDamaged("is damaged, or has been edited")
	}
	return h, int64(prefixSize) + length, nil
}

// recognize says what a file is, if that is no backup.
func recognize(in *bufio.Reader) error {
	start, err := in.Peek(prefixSize)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return err
	case len(start) == 0:
		return failure.New(failure.Invalid, "it is empty")
	case bytes.HasPrefix(start, []byte(magic)) || bytes.HasPrefix([]byte(magic), start):
		return nil
	case bytes.Contains(start, []byte(title)):
		return errDamaged("has been altered, as by a program that took it for text")
	case bytes.HasPrefix(start, []byte("SQLite format 3")):
		return failure.New(failure.Invalid, "it is an export or another SQLite file, which has no members and no record of its writes. "+
			"Only a file from `strandline backup` will do. An export is for `restore`, or for `create --from`")
	}
	return failure.New(failure.Invalid, "it is not a file from `strandline backup`. If it has been compressed or encrypted since, undo that first")
}

// File is a backup that has been checked whole. It is a [pages.Source]. Close it.
type File struct {
	Strand ids.Strand
	Made   time.Time
	// State is that of the replica from which it was made.
	State *replica.State

	file   *os.File
	offset int64
	// hashes are those of the pages as they were checked. A recovery reads them minutes later, when a nightly job may be writing the file.
	hashes []uint64
}

// Open reads all of a backup, for a program of a level.
func Open(ctx context.Context, path string, pool *engine.Pool, own level.Level) (*File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, failure.New(failure.Invalid, "%v", err)
	}
	f := &File{file: file}
	if err := f.load(ctx, pool, own); err != nil {
		_ = file.Close() // only read
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		return nil, failure.New(failure.From(err).Code, "%s: %v", path, err)
	}
	return f, nil
}

func (f *File) load(ctx context.Context, pool *engine.Pool, own level.Level) error {
	if info, err := f.file.Stat(); err != nil || !info.Mode().IsRegular() {
		return failure.New(failure.Invalid, "it is not an ordinary file")
	}
	h, offset, err := check(ctx, io.NewSectionReader(f.file, 0, math.MaxInt64), func(hash uint64) { f.hashes = append(f.hashes, hash) })
	if err != nil {
		return err
	}
	if h.Level > own {
		return failure.New(failure.UpgradeRequired, "its strand has level %d, and this program %d: upgrade it", h.Level, own)
	}
	if f.Strand, err = ids.ParseStrand(h.Strand); err != nil {
		return errDamaged("names no strand")
	}
	f.Made, f.offset = h.Made, offset
	f.State = &replica.State{Mark: store.Mark{Index: h.Index, Term: h.Term, Position: h.Position, Checksum: pages.Checksum(h.Checksum)}, Config: new(wire.Config)}
	if wire.Unmarshal(h.Config, f.State.Config) != nil || len(f.State.Council().GetDevices()) == 0 {
		return errDamaged("names no storage devices")
	}
	w, err := pool.NewWriter(f) // a shared connection would remember pages that are no replica's
	if err != nil {
		return err
	}
	defer w.Close()
	return w.System(func(s programs.System) (err error) {
		f.State.Roster, err = roster.Load(s)
		return err
	})
}

// Count implements [pages.Source].
func (f *File) Count() uint32 { return uint32(len(f.hashes)) }

// Read implements [pages.Source].
func (f *File) Read(n uint32, dst *pages.Page) error {
	_, err := f.file.ReadAt(dst[:], f.offset+int64(n)*pages.Size)
	if errors.Is(err, io.EOF) || err == nil && (n >= f.Count() || pages.Hash(dst) != f.hashes[n]) {
		return failure.New(failure.Invalid, "the backup has changed since it was checked: try again with a copy that nothing writes to")
	}
	return err
}

// Close lets go of the file.
func (f *File) Close() error { return f.file.Close() }
