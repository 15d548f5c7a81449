package store

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
)

// beat is what the pulse file says has been made durable. The key-value space and the log may be ahead of it, but never behind.
type beat struct {
	commits  uint64
	manifest manifestPrefix
	logged   LogMark
}

// manifestPrefix describes the start of one of Pebble's manifests.
type manifestPrefix struct {
	name string
	size int64
	hash uint64
}

const beatFormat = "%d commits, %q %d %x, %d logged"

// encode gives every beat the same length, so that one can overwrite another. It follows beatFormat,
// but leaves out a log that is empty.
func (b beat) encode() []byte {
	const textWidth = 110
	text := append(strconv.AppendUint(make([]byte, 0, textWidth+18), b.commits, 10), " commits, "...)
	text = append(strconv.AppendQuote(text, b.manifest.name), ' ')
	text = append(strconv.AppendInt(text, b.manifest.size, 10), ' ')
	text = strconv.AppendUint(text, b.manifest.hash, 16)
	if b.logged > 0 {
		text = append(strconv.AppendUint(append(text, ", "...), uint64(b.logged), 10), " logged"...)
	}
	var sum [8]byte
	binary.BigEndian.PutUint64(sum[:], xxh3.Hash(text))
	for len(text) < textWidth {
		text = append(text, ' ')
	}
	return append(hex.AppendEncode(append(text, ' '), sum[:]), '\n')
}

// readPulse returns the zero beat if the file is missing or torn.
func readPulse(f folder) (b beat, err error) {
	text, err := f.read(pulseFile)
	_, _ = fmt.Sscanf(string(text), beatFormat, &b.commits, &b.manifest.name, &b.manifest.size, &b.manifest.hash, &b.logged)
	if string(b.encode()) != string(text) {
		return beat{}, err
	}
	return b, err
}

// isDamaged reports that the manifest still exists, and no longer starts that way.
func (m manifestPrefix) isDamaged(f folder) (bool, error) {
	if m.size == 0 {
		return false, nil
	}
	file, err := f.fs.Open(f.path(m.name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	hash := xxh3.New()
	_, err = io.Copy(hash, io.LimitReader(file, m.size))
	return err == nil && hash.Sum64() != m.hash, err
}

// pulse keeps the pulse file current. The file is never synced and its errors are ignored, since lagging is harmless.
type pulse struct {
	mu   sync.Mutex
	file vfs.File // nil until the key-value space is writable
	last beat
}

func (p *pulse) open(f folder, held Progress) error {
	file, err := f.fs.OpenReadWrite(f.path(pulseFile), vfs.WriteCategoryUnspecified)
	if err == nil {
		p.update(func() { p.file, p.last.commits, p.last.logged = file, held.Batches, held.Log })
	}
	return err
}

func (p *pulse) commitsSynced(commits uint64) { p.update(func() { p.last.commits = commits }) }

func (p *pulse) logSynced(end LogMark) { p.update(func() { p.last.logged = end }) }

func (p *pulse) manifestSynced(m manifestPrefix) { p.update(func() { p.last.manifest = m }) }

func (p *pulse) update(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if change(); p.file != nil {
		_, _ = p.file.WriteAt(p.last.encode(), 0)
	}
}

// close is called after Pebble's, so nothing else is using the pulse.
func (p *pulse) close() error {
	if p.file == nil {
		return nil
	}
	return p.file.Close()
}
