package restore

import (
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
)

const (
	partBytes = 4 << 20
	// roomForDigests is enough for many times the largest strand.
	roomForDigests = 1 << 20
)

// overflow is what a restore writes once its own program is full.
type overflow struct {
	engine.Parts
	programBytes, partBytes int
	program                 programs.StepWriter
	digests                 []byte
}

// endPart begins another, if the program is full. Parts also end with each table's rows, so that another attempt has mostly the same ones.
func (r *plan) endPart(full bool) {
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
	r.steps.Add(engine.BeginPart, nil)
}

// makeRoom precedes a step.
func (r *plan) makeRoom(sql string) {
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
func (r *plan) finish() ([]byte, error) {
	if o := r.overflow; o != nil && o.program.Steps != nil {
		r.endPart(true)
		r.steps, r.overflow = o.program, nil
		r.add(engine.RunParts, o.digests)
	}
	return r.steps.Steps, r.err
}

// SendParts must precede a program that [File.Program] has returned. last is why the attempt before it failed, or nil.
func (b *File) SendParts(program []byte, last error, send func(part []byte) error) error {
	if b.sent == nil || engine.LacksParts(last) {
		b.sent = map[string]bool{}
	}
	for digest := range slices.Chunk(engine.PartsNamedBy(program), sha256.Size) {
		if b.sent[string(digest)] {
			continue
		}
		part, err := b.parts().Get(digest)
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

func (b *File) parts() engine.Parts { return engine.Parts{Dir: b.dir, Tmp: b.tmp} }

func restoreHeader() []byte {
	return (&programs.Header{Mode: programs.ModeOneShot, Flags: programs.FlagForeignKeysOff | programs.FlagRestore}).Append(nil)
}
