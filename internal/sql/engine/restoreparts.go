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
	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/sql/programs"
)

// A restore whose steps don't fit one program sends the rest ahead, in parts. Each is a program of its own, which the leader
// only keeps in a file. The restore's last step names them by their digests, and runs them as an [Overhaul].

// BeginPart is a part's first step, and RunParts the restore's last. No SQLite could run either.
const (
	BeginPart = "SELECT strand_restore_part()"
	RunParts  = "SELECT strand_restore_parts(?)"
)

const partsLacking = "the leader lacks a part of it"

// LacksParts reports whether a restore was rejected with [ErrPartsLacking].
func LacksParts(err error) bool {
	return errors.Is(err, failure.Rejected) && strings.Contains(err.Error(), partsLacking)
}

// ErrPartsLacking follows a change of leader. Like [ErrOvertaken], it calls for another attempt.
var ErrPartsLacking = failure.New(failure.Rejected, "%s: %s", Overtaken, partsLacking)

// Parts is a folder of them, named by their digests.
type Parts struct {
	Dir string
	Tmp dbfile.TempSpace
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

// Get returns the part that has a digest.
func (p Parts) Get(digest []byte) ([]byte, error) {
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
	return string(step.SQL) == BeginPart
}

// HasParts reports whether a program is a restore that needs some.
func HasParts(program []byte) bool { return PartsNamedBy(program) != nil }

// PartsNamedBy returns the digests of those, end to end.
func PartsNamedBy(program []byte) (digests []byte) {
	var r programs.Reader
	if r.Open(program) != nil || r.Flags&programs.FlagRestore == 0 {
		return nil
	}
	for step, more := r.Next(); more; step, more = r.Next() {
		if string(step.SQL) == RunParts {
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
		part, err := c.budget.Parts.Get(digest)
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
