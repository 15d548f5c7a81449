package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/trust/council"
)

// Guest is the state of a strand that is to be backed up.
type Guest struct {
	Strand string `json:"strand"`
	ID     string `json:"id"`
	Mark
	// Stale says that no majority has confirmed it.
	Stale bool `json:"stale,omitempty"`
	// Error says why it can't be backed up.
	Error string `json:"error,omitempty"`
}

// Mark tells states apart.
type Mark struct {
	History  uint64 `json:"history,string"`
	Position uint64 `json:"position"`
	Checksum uint64 `json:"checksum,string"`
}

// MarkOf returns a replica's.
func MarkOf(s *replica.State) Mark { return Mark{s.History(), s.Position, uint64(s.Checksum)} }

// Saved is a guest's file in a folder of backups.
type Saved struct {
	Strand   string `json:"strand"`
	ID       string `json:"id"`
	File     string `json:"file"`
	Position uint64 `json:"position"`
	// Copied is false if the file was whole and up to date already.
	Copied bool `json:"copied"`
	// Stale says that no majority has confirmed the host's copy.
	Stale bool `json:"stale,omitempty"`
}

const suffix = ".backup"

// A guest chooses its own name.
var unsafeInName = regexp.MustCompile(`[^A-Za-z0-9_-]+`)

// SaveAll brings a folder with a file for each guest up to date. save writes one, and returns its position.
// One guest's failure stops no other, and the error names each.
func SaveAll(ctx context.Context, dir string, guests []Guest, save func(id, path string) (uint64, error)) ([]Saved, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, failure.New(failure.Invalid, "%v", err)
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, failure.New(failure.Invalid, "%v", err)
	}
	files := map[string]string{} // by id, since hosts may call a strand differently
	for _, e := range entries {
		if stem, ok := strings.CutSuffix(e.Name(), suffix); ok {
			files[strings.TrimPrefix(filepath.Ext(stem), ".")] = e.Name()
		}
	}
	all := []Saved{}
	var failures []error
	for _, g := range guests {
		name := unsafeInName.ReplaceAllString(g.Strand, "_") + "." + g.ID + suffix
		saved := Saved{Strand: g.Strand, ID: g.ID, File: filepath.Join(dir, cmp.Or(files[g.ID], name)), Stale: g.Stale}
		if err := saved.update(ctx, g, save); ctx.Err() != nil {
			return all, context.Cause(ctx)
		} else if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", g.Strand, err))
		} else {
			all = append(all, saved)
		}
	}
	if len(failures) > 0 {
		const mostNamed = 20
		return all, failure.New(failure.From(failures[0]).Code, "%d of %d guests were not backed up:\n%v", len(failures), len(guests), errors.Join(failures[:min(len(failures), mostNamed)]...))
	}
	return all, nil
}

// update never replaces a file that may hold commits which the guest lacks.
func (s *Saved) update(ctx context.Context, g Guest, save func(id, path string) (uint64, error)) (err error) {
	if _, err := ids.ParseStrand(g.ID); err != nil || g.Error != "" {
		return failure.New(failure.CatchingUp, "%s", cmp.Or(g.Error, "it has no id"))
	}
	switch had, whole := markIn(ctx, s.File); {
	case !whole:
	case had == g.Mark, had.History == g.History && had.Position > g.Position:
		s.Position = had.Position
		return os.Chtimes(s.File, time.Time{}, time.Now()) // so that only a former guest's file grows old
	case had.History != g.History:
		if err := os.Rename(s.File, fmt.Sprintf("%s.%x-%d", s.File, had.History, had.Position)); err != nil {
			return err
		}
	}
	s.Position, err = save(g.ID, s.File)
	s.Copied = true
	return err
}

// markIn reads all of a file, or one that has rotted would be kept for as long as its strand is idle.
func markIn(ctx context.Context, path string) (_ Mark, whole bool) {
	file, err := os.Open(path)
	if err != nil {
		return Mark{}, false
	}
	defer file.Close()
	h, _, err := check(ctx, file, func(uint64) {})
	state := replica.State{Config: new(wire.Config)}
	if err != nil || wire.Unmarshal(h.Config, state.Config) != nil {
		return Mark{}, false
	}
	return Mark{council.History(state.Council()), h.Position, h.Checksum}, true
}
