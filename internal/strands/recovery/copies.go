package recovery

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/secretfile"
	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/restore"
)

// Copies are the files in which a device keeps the histories of a strand that it has had to abandon. Each is an export,
// beside which a report lists the rows that the strand lacks. They are the user's to delete, and that ends the warning.
type Copies struct {
	Dir    string
	Strand ids.Strand
	// Temp holds what is needed only for a comparison, where it doesn't count against the room for a kept history.
	Temp dbfile.TempSpace
}

const copySuffix, reportSuffix = ".sqlite", ".sql"

// Keep saves the last state of a history, and returns the file's path.
func (c Copies) Keep(ctx context.Context, last pages.Source, position uint64, sum pages.Checksum, mark engine.Mark) (string, error) {
	path := filepath.Join(c.Dir, fmt.Sprintf("abandoned-%s-%d-%08x%s", c.Strand, position, uint32(sum), copySuffix))
	err := engine.ExportAt(ctx, last, mark, path)
	if !errors.Is(err, store.ErrDamaged) {
		return path, err
	}
	path = strings.TrimSuffix(path, copySuffix) + damagedSuffix
	if err := engine.Export(ctx, readable{last}, path); err == nil || ctx.Err() != nil || errors.Is(err, failure.DiskFull) {
		return path, err
	}
	return path, keepPages(ctx, readable{last}, path) // SQLite can't open it, but a tool may still find rows there
}

const damagedSuffix = "-damaged" + copySuffix

// readable gives zeros for each damaged page, so that the others can be kept.
type readable struct{ pages.Source }

func (r readable) Read(n uint32, dst *pages.Page) error {
	err := r.Source.Read(n, dst)
	if errors.Is(err, store.ErrDamaged) {
		*dst, err = pages.Page{}, nil
	}
	return err
}

func keepPages(ctx context.Context, src pages.Source, path string) error {
	return writeWhole(path, func(out io.Writer) error { return dbfile.WritePages(ctx, src, out) })
}

// writeWhole makes a file that only its owner can read, and that appears only once it is whole.
func writeWhole(path string, fill func(io.Writer) error) error {
	partial := path + ".partial"
	file, err := os.OpenFile(partial, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(partial)
	out := bufio.NewWriter(file)
	if err := errors.Join(fill(out), out.Flush(), file.Sync(), file.Close()); err != nil {
		return err
	}
	return secretfile.Install(partial, path)
}

func (c Copies) list() (paths []string) {
	files, _ := os.ReadDir(c.Dir) // a folder that can't be read has nothing to show
	for _, f := range files {
		if strings.HasPrefix(f.Name(), "abandoned-"+c.Strand.String()) && strings.HasSuffix(f.Name(), copySuffix) {
			paths = append(paths, filepath.Join(c.Dir, f.Name()))
		}
	}
	return paths
}

func reportOf(path string) (report string, exists bool) {
	report = strings.TrimSuffix(path, copySuffix) + reportSuffix
	_, err := os.Stat(report)
	return report, err == nil
}

// Report compares each copy that has no report yet with the strand's state at a position.
func (c Copies) Report(ctx context.Context, current pages.Source, position uint64) error {
	var exported string
	for _, path := range c.list() {
		report, exists := reportOf(path)
		if exists {
			continue
		}
		if exported == "" {
			if err := c.Temp.Check(engine.ExportBytes(current)); err != nil {
				return err
			}
			dir, err := c.Temp.NewFolder("the strand")
			if err != nil {
				return err
			}
			defer os.RemoveAll(dir)
			exported = filepath.Join(dir, "compared")
			if err := engine.Export(ctx, current, exported); err != nil {
				return err
			}
		}
		heading := fmt.Sprintf("Rows of an abandoned history that the strand lacked, or held with other values, at position %d.", position)
		if _, err := writeReport(ctx, path, exported, report, heading, c.Temp); err != nil {
			return fmt.Errorf("compare %s with the strand: %w", path, err)
		}
	}
	return nil
}

// writeReport lists the definitions and rows of one export that another lacks, and counts them.
func writeReport(ctx context.Context, path, other, report, heading string, within dbfile.TempSpace) (rows int, _ error) {
	const step = 1 << 20 // bytes between two looks at the room
	err := writeWhole(report, func(out io.Writer) error {
		fmt.Fprintln(out, "--", heading)
		unchecked := 0
		return restore.RowsOnlyIn(ctx, path, other, func(statement string) error {
			if unchecked += len(statement); unchecked > step {
				if err := within.Check(int64(unchecked)); err != nil {
					return err
				}
				unchecked = 0
			}
			if !strings.HasPrefix(statement, restore.Remark) {
				rows++
			}
			_, err := fmt.Fprintln(out, statement)
			return err
		})
	})
	return rows, err
}

// Warnings tells the user of each copy.
func (c Copies) Warnings() (warnings []string) {
	for _, path := range c.list() {
		where, listed := "The database as this device held it is in "+path, "each row that the strand lacks"
		if strings.HasSuffix(path, damagedSuffix) {
			where, listed = where+", but for some pages that its disk had damaged", "the rows that the strand lacks as far as they can be read, and names each damaged table"
		}
		if report, exists := reportOf(path); exists {
			where += ", and " + report + " lists " + listed
		}
		warnings = append(warnings, "the strand went on without some commits that this device held. "+where+
			". Queued writes have been sent again: repeat any others that are still wanted, and then delete the copy")
	}
	return warnings
}
