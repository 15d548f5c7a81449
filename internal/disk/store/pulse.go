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

// pulse keeps the pulse file current. It is synced after each sync that it tells of, and before anyone hears of that one.
// Nothing else could tell a last write that has rotted from one that was torn. See journal/synced-pulse.md.
type pulse struct {
	mu   sync.Mutex
	last beat
	// files are nil until the key-value space is writable. Each reporter has its own, since their syncs overlap, and
	// Linux tells of a failure once for each time that a file was opened.
	files [reporters]vfs.File
}

// A reporter changes one part of the beat, and makes one change at a time.
type reporter int

const (
	ofCommits reporter = iota
	ofLog
	ofManifest
	reporters
)

func (p *pulse) open(f folder, held Progress) error {
	var files [reporters]vfs.File
	p.mu.Lock()
	defer p.mu.Unlock()
	p.last.commits, p.last.logged = held.Batches, held.Log
	err := f.overwrite(pulseFile, p.last.encode(), 0)
	for i := 0; i < len(files) && err == nil; i++ {
		files[i], err = f.fs.OpenReadWrite(f.path(pulseFile), vfs.WriteCategoryUnspecified)
	}
	if err == nil {
		p.files, files = files, p.files
	}
	return errors.Join(err, closeAll(files[:]))
}

func (p *pulse) commitsSynced(commits uint64) error {
	return p.update(ofCommits, func() { p.last.commits = commits })
}

// logSynced takes back what it could not sync. A restart would read that from the kernel's cache, and show the write.
func (p *pulse) logSynced(end LogMark) error {
	var before LogMark
	err := p.update(ofLog, func() { before, p.last.logged = p.last.logged, end })
	if err != nil {
		_, _ = p.write(ofLog, func() { p.last.logged = before }) // the caller tries it all again
	}
	return err
}

func (p *pulse) manifestSynced(m manifestPrefix) error {
	return p.update(ofManifest, func() { p.last.manifest = m })
}

func (p *pulse) update(by reporter, change func()) error {
	file, err := p.write(by, change)
	if file == nil || err != nil {
		return err
	}
	return file.SyncData()
}

func (p *pulse) write(by reporter, change func()) (file vfs.File, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if change(); p.files[by] != nil {
		_, err = p.files[by].WriteAt(p.last.encode(), 0)
	}
	return p.files[by], err
}

// close is called after Pebble's, so nothing else is using the pulse.
func (p *pulse) close() error { return closeAll(p.files[:]) }

func closeAll(files []vfs.File) (err error) {
	for _, file := range files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
