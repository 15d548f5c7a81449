package dbfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/secretfile"
)

// Replacement writes a file that only its owner can read, and that takes the place of an earlier one only once it is whole.
type Replacement struct {
	// Verb and Kind name the work and the file in errors. A file of that kind starts with Magic, and no other is replaced.
	Verb, Kind, Magic string
	Fill              func(io.Writer) error
	// finish, unless nil, works on the file that has been filled, and leaves it synced.
	Finish func(partial string) error
}

// At puts the file at path.
func (r Replacement) At(ctx context.Context, path string) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target // or the link would go, and its target stay as it was
	} else if target, notLink := os.Readlink(path); notLink == nil { // as when the disk for backups isn't mounted
		return failure.New(failure.Invalid, "%s: %s is a link to %s, which can't be found: %[1]s to that path itself", r.Verb, path, target)
	}
	if err := r.checkReplaceable(path); err != nil {
		return err
	}
	var partial *os.File
	name, remove, err := newWorkspace(filepath.Dir(path))
	if err == nil {
		defer remove()
		partial, err = os.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	}
	if err != nil {
		return failure.New(Blame(err), "%s to %s: %v", r.Verb, path, errors.Unwrap(err))
	}
	if err = errors.Join(r.Fill(&syncingFile{file: partial}), partial.Sync(), partial.Close()); err == nil && r.Finish != nil {
		err = r.Finish(partial.Name())
	}
	if err = cmp.Or(err, ctx.Err()); err == nil { // the caller may have given up, and written another
		err = secretfile.Install(partial.Name(), path)
	}
	if errors.Is(err, syscall.ENOSPC) {
		return failure.New(failure.DiskFull, "%s to %s: %v", r.Verb, path, syscall.ENOSPC)
	} else if err != nil {
		return fmt.Errorf("%s to %s: %w", r.Verb, path, err)
	}
	return nil
}

// checkReplaceable keeps a mistyped path from destroying another kind of file, such as the device's key.
func (r Replacement) checkReplaceable(path string) error {
	if log := LogBeside(path); log != "" { // SQLite would apply it to the new file
		return failure.New(failure.Invalid, "%s: %s exists, so a database there is in use: choose another name", r.Verb, log)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().IsRegular() && (info.Size() == 0 || startsWith(path, r.Magic)) {
		return nil //nolint:nilerr // creating the file reports what is wrong with the path
	}
	return failure.New(failure.Invalid, "%s: %s exists and is not %s: choose another name", r.Verb, path, r.Kind)
}

// Blame tells a path that is wrong from trouble with the machine, which may pass.
func Blame(err error) failure.Code {
	switch {
	case errors.Is(err, syscall.ENOSPC):
		return failure.DiskFull
	case errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE), errors.Is(err, syscall.ENOMEM):
		return failure.Overloaded
	case errors.Is(err, syscall.EIO):
		return failure.Internal
	}
	return failure.Invalid
}
