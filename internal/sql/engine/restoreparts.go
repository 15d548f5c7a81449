package engine

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
)

// A restore whose steps don't fit one program sends the rest ahead, in parts. Each is a program of its own, which the leader
// only keeps in a file. The restore's last step names them by their digests, and runs them as an [Overhaul].

const (
	// beginPart is a part's first step, and runParts the restore's last. No SQLite could run either.
	beginPart, runParts = "SELECT strand_restore_part()", "SELECT strand_restore_parts(?)"
	partBytes           = 4 << 20
	// roomForDigests is enough for many times the largest strand.
	roomForDigests = 1 << 20

	partsLacking = "the leader lacks a part of it"
)

// ErrPartsLacking follows a change of leader. Like [ErrOvertaken], it calls for another attempt.
var ErrPartsLacking = failure.New(failure.Rejected, "%s: %s", overtaken, partsLacking)

// Parts is a folder of them, named by their digests.
type Parts struct {
	Dir string
	Tmp TempSpace
}

func (p Parts) path(digest []byte) string { return filepath.Join(p.Dir, hex.EncodeToString(digest)) }

// Put keeps a part, and returns its digest.
func (p Parts) Put(part []byte) ([]byte, error) {
	digest := sha256.Sum256(part)
	if err := p.Tmp.Check(int64(len(part))); err != nil {
		return nil, err
	}
	if err := os.WriteFile(p.path(digest[:]), part, 0o600); err != nil {
		return nil, errScratch(err)
	}
	return digest[:], nil
}

func (p Parts) get(digest []byte) ([]byte, error) {
	part, err := os.ReadFile(p.path(digest))
	if sum := sha256.Sum256(part); p.Dir == "" || err != nil || !bytes.Equal(sum[:], digest) {
		return nil, ErrPartsLacking
	}
	return part, nil
}

// IsRestorePart reports whether a program is only for the leader to keep.
func IsRestorePart(program []byte) bool {
	var r programs.Reader
	if r.Open(program) != nil || r.Flags&programs.FlagRestore == 0 {
		return false
	}
	step, _ := r.Next()
	return string(step.SQL) == beginPart
}

// HasParts reports whether a program is a restore that needs some.
func HasParts(program []byte) bool { return partsNamedBy(program) != nil }

func partsNamedBy(program []byte) (digests []byte) {
	var r programs.Reader
	if r.Open(program) != nil || r.Flags&programs.FlagRestore == 0 {
		return nil
	}
	for step, more := r.Next(); more; step, more = r.Next() {
		if string(step.SQL) == runParts {
			return digestsIn(step)
		}
	}
	return nil
}

func digestsIn(step programs.Step) []byte {
	args := programs.Decoder{Rest: step.Args}
	args.Count()
	digests, _ := args.Value().([]byte)
	return digests
}

// runRestoreParts runs all their steps, as one whose results nobody wants.
func (c *conn) runRestoreParts(step programs.Step) error {
	var r programs.Reader
	for digest := range slices.Chunk(digestsIn(step), sha256.Size) {
		part, err := c.budget.Parts.get(digest)
		if err != nil {
			return err
		}
		if !IsRestorePart(part) || r.Open(part) != nil || r.Mode != programs.ModeOneShot {
			return programs.ErrMalformed()
		}
		r.Next()
		for s, more := r.Next(); more; s, more = r.Next() {
			if err := c.runOneShot(s); err != nil {
				return err
			} else if c.ended {
				return errAbandoned()
			}
			c.startResults()
		}
		if r.Bad {
			return programs.ErrMalformed()
		}
	}
	return nil
}

// overflow is what a restore writes once its own program is full.
type overflow struct {
	Parts
	programBytes, partBytes int
	program                 programs.StepWriter
	digests                 []byte
}

func restoreHeader() []byte {
	return (&programs.Header{Mode: programs.ModeOneShot, Flags: programs.FlagForeignKeysOff | programs.FlagRestore}).Append(nil)
}

// endPart begins another, if the program is full. Parts also end with each table's rows, so that another attempt has mostly the same ones.
func (r *restore) endPart(full bool) {
	switch o := r.overflow; {
	case o == nil || r.err != nil || o.program.Steps == nil && !full:
		return
	case o.program.Steps == nil:
		o.program = r.steps
	case len(r.steps.Steps) < o.partBytes/64 && !full:
		return
	default:
		digest, err := o.Put(r.steps.Steps)
		o.digests, r.err = append(o.digests, digest...), err
	}
	r.steps = programs.StepWriter{Steps: restoreHeader()}
	r.steps.Add(beginPart, nil)
}

// makeRoom precedes a step.
func (r *restore) makeRoom(sql string) {
	o := r.overflow
	if o == nil {
		return
	}
	most := o.programBytes
	if o.program.Steps != nil {
		most = o.partBytes
	}
	if len(r.steps.Steps) > most || r.steps.CheckRoom(sql, r.args, roomForDigests) != nil {
		r.endPart(true)
	}
}

// finish returns the program.
func (r *restore) finish() ([]byte, error) {
	if o := r.overflow; o != nil && o.program.Steps != nil {
		r.endPart(true)
		r.steps, r.overflow = o.program, nil
		r.add(runParts, o.digests)
	}
	return r.steps.Steps, r.err
}

// SendParts must precede a program that [RestoreFile.Program] has returned. last is why the attempt before it failed, or nil.
func (b *RestoreFile) SendParts(program []byte, last error, send func(part []byte) error) error {
	if b.sent == nil || errors.Is(last, failure.Rejected) && strings.Contains(last.Error(), partsLacking) {
		b.sent = map[string]bool{}
	}
	for digest := range slices.Chunk(partsNamedBy(program), sha256.Size) {
		if b.sent[string(digest)] {
			continue
		}
		part, err := b.parts().get(digest)
		if err != nil {
			return errors.New("a part of the restore has gone from this device's temporary files")
		}
		if err := send(part); err != nil {
			return err
		}
		b.sent[string(digest)] = true
	}
	return nil
}

func (b *RestoreFile) parts() Parts { return Parts{b.dir, b.tmp} }
