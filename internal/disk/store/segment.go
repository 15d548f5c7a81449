package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/strandline/strandline/internal/basics/ids"
)

const (
	logFolder = "log"

	// A frame's header is the payload's length, a check of that, and the payload's CRC, 4 bytes each.
	frameHeader = 12
	// startsWrite is a bit of the length. It says that all before the frame was durable when the frame was written.
	startsWrite = 1 << 31

	segmentSuffix = ".seg"
	segmentFormat = "%016x-%016x" + segmentSuffix
)

// A LogMark is a place in the node's log: the number of bytes that were ever put before it.
type LogMark uint64

// segment is one file of the node's log. It holds the frames from start to end, and then zeros or a torn write.
type segment struct {
	start, end LogMark
	// salt is random and part of every check, so that no bytes which a member has stored can pass for a frame.
	salt uint64
}

// pulsedMark ends the salt of a segment whose writer syncs the pulse, as earlier programs didn't.
const pulsedMark, markBits = 0x5ced, 16

func newSalt() uint64 { return ids.Nonce()<<markBits | pulsedMark }

// isPulsed reports whether nobody has heard of any of its writes that the pulse lacks.
func (s segment) isPulsed() bool { return s.salt&(1<<markBits-1) == pulsedMark }

func (s segment) name() string { return fmt.Sprintf(segmentFormat, s.start, s.salt) }

func parseSegmentName(name string) (s segment, ok bool) {
	_, err := fmt.Sscanf(name, segmentFormat, &s.start, &s.salt)
	s.end = s.start
	return s, err == nil && s.name() == name
}

// headerCheck ties a frame to its place. It lets a reader search for frames without summing what a false length covers.
func (s segment) headerCheck(at LogMark, length uint32) uint32 {
	var b [12]byte
	binary.LittleEndian.PutUint64(b[:], uint64(at))
	binary.LittleEndian.PutUint32(b[8:], length)
	return uint32(xxh3.HashSeed(b[:], s.salt))
}

// stamp completes the headers of one write's frames, which so far have only their lengths.
func (s segment) stamp(frames []byte, at LogMark) {
	for flags := uint32(startsWrite); len(frames) > 0; flags = 0 {
		length := binary.LittleEndian.Uint32(frames)
		check, size := s.headerCheck(at, length|flags), frameHeader+int(length)
		binary.LittleEndian.PutUint32(frames, length|flags)
		binary.LittleEndian.PutUint32(frames[4:], check)
		binary.LittleEndian.PutUint32(frames[8:], crc32.Update(check, castagnoli, frames[frameHeader:size]))
		frames, at = frames[size:], at+LogMark(size)
	}
}

// unframe returns the payload of the frame with which b begins, or nil unless that was written at this very place.
func (s segment) unframe(b []byte, at LogMark) (payload []byte, first bool) {
	if len(b) <= frameHeader {
		return nil, false
	}
	word, check := binary.LittleEndian.Uint32(b), binary.LittleEndian.Uint32(b[4:])
	length := int(word &^ startsWrite)
	if length == 0 || length > len(b)-frameHeader || check != s.headerCheck(at, word) {
		return nil, false
	}
	payload = b[frameHeader : frameHeader+length : frameHeader+length]
	if crc32.Update(check, castagnoli, payload) != binary.LittleEndian.Uint32(b[8:]) {
		return nil, false
	}
	return payload, word&startsWrite != 0
}

// scan visits the sound frames of the segment's file, and sets its end.
//
// Each write is synced before the next begins. So a power cut can tear only the last one, in any of its blocks, and
// a bad frame is damage exactly if a later write follows it. The scan then goes on from that write.
func (s *segment) scan(data []byte, visit func(at LogMark, payload []byte) error) (damaged bool, err error) {
	for offset := 0; offset < len(data); {
		at := s.start + LogMark(offset)
		payload, first := s.unframe(data[offset:], at)
		if payload == nil || (at != s.end && !first) {
			offset++
			continue
		}
		damaged = damaged || at != s.end
		offset += frameHeader + len(payload)
		s.end = s.start + LogMark(offset)
		if err := visit(at, payload); err != nil {
			return damaged, err
		}
	}
	return damaged, nil
}

// segmentReader reads a segment's file. Bad sectors, and all beyond the file's end, read as zeros, which are no frame.
type segmentReader struct {
	segment
	file salvagedFile
}

func (s segment) open(f folder) (*segmentReader, error) {
	file, err := f.fs.Open(f.path(s.name()))
	if err != nil {
		return nil, err
	}
	return &segmentReader{s, salvagedFile{File: file, isLog: true}}, nil
}

func (r *segmentReader) read(from, to LogMark) ([]byte, error) {
	data := make([]byte, to-from)
	if _, err := r.file.ReadAt(data, int64(from-r.start)); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return data, nil
}

func (r *segmentReader) readAll() ([]byte, error) {
	info, err := r.file.File.Stat()
	if err != nil {
		return nil, err
	}
	return r.read(r.start, r.start+LogMark(info.Size()))
}

func (r *segmentReader) close() {
	if r != nil {
		_ = r.file.File.Close() // nothing was written
	}
}

// segmentWriter appends to a segment's file. After a failure the same write is made again, since the kernel may drop
// what it failed to sync and report success the next time.
type segmentWriter struct {
	segment
	folder folder
	file   vfs.File // nil until the first write
	linked bool     // the file's name is durable
	size   int64
}

func (w *segmentWriter) writeDurably(frames []byte, at LogMark) error {
	if err := w.create(); err != nil {
		return err
	}
	offset := int64(at - w.start)
	if _, err := w.file.WriteAt(frames, offset); err != nil {
		return err
	}
	if end := offset + int64(len(frames)); end > w.size {
		w.size = end
		if len(frames) < maxWALGrowth/4 { // larger writes would use the zeros up too soon to gain from them
			w.size = padWithZeros(w.file, end)
		}
	}
	return w.file.SyncData()
}

func (w *segmentWriter) create() error {
	if w.file == nil {
		file, err := w.folder.fs.Create(w.folder.path(w.name()), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		w.file = file
	}
	if w.linked {
		return nil
	}
	err := w.folder.sync()
	w.linked = err == nil
	return err
}

func (w *segmentWriter) close() {
	if w != nil && w.file != nil {
		_ = w.file.Close() // all that matters in it has been synced
	}
}
