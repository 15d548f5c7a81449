package engine

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/strandline/strandline/internal/disk/dbfile"
)

// ExportStream is [ExportAt] for so many bytes from [dbfile.WritePages].
func ExportStream(ctx context.Context, from io.Reader, size int64, mark Mark, path string) error {
	return export(ctx, mark, path, func(file io.Writer) error {
		_, err := io.CopyN(file, from, size)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return errors.New("the node stopped sending it; its log says why")
		}
		return err
	})
}

// OpenInput opens a script or database for a process elsewhere to import. What it reads is one state of a database,
// with what its log holds, though a program may be using it.
func OpenInput(ctx context.Context, path string) (io.ReadCloser, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, describeImportError(ctx, path, err)
	}
	info, err := file.Stat()
	switch {
	case err != nil:
	case info.IsDir():
		err = errors.New("it is a folder")
	case !info.Mode().IsRegular():
		stream := bufio.NewReader(file)
		if err = dbfile.CheckStream(stream); err == nil {
			return struct {
				io.Reader
				io.Closer
			}{stream, file}, nil
		}
	case !dbfile.IsDatabase(path):
		return dbfile.Steady(file, info), nil
	case dbfile.LogBeside(path) == "":
		if info, err = statAtRest(ctx, file); err == nil {
			return dbfile.Steady(file, info), nil
		}
	default:
		defer file.Close()
		whole, err := openWholeCopy(ctx, path)
		if err != nil {
			return nil, describeImportError(ctx, path, err)
		}
		return whole, nil
	}
	return nil, errors.Join(describeImportError(ctx, path, err), file.Close())
}

// statAtRest describes a database with no log at a moment when no transaction is writing to its file.
// One that keeps its journal in memory shows only in SQLite's lock.
func statAtRest(ctx context.Context, file *os.File) (info os.FileInfo, _ error) {
	if logs, err := dbfile.InWALMode(file); err != nil || logs { // opening that would leave a log behind
		return file.Stat()
	}
	err := WithFile(ctx, file.Name(), "ro", func(f *PlainFile) (err error) {
		if err = f.Exec(`BEGIN; PRAGMA schema_version`); err == nil {
			info, err = file.Stat()
		}
		return err
	})
	if err == nil || ctx.Err() != nil || strings.Contains(err.Error(), "database is locked") {
		return info, err
	}
	return file.Stat() // the import says what else is wrong with it
}

// temporaryFile removes its folder when it is closed.
type temporaryFile struct{ *os.File }

func (f temporaryFile) Close() error {
	return errors.Join(f.File.Close(), os.RemoveAll(filepath.Dir(f.Name())))
}

func openWholeCopy(ctx context.Context, path string) (io.ReadCloser, error) {
	dir, err := os.MkdirTemp("", "strandline-import-")
	if err != nil {
		return nil, fmt.Errorf("copy it with its log: %w", err)
	}
	target := filepath.Join(dir, "whole")
	var file *os.File
	err = WithFile(ctx, path, "ro", func(f *PlainFile) error {
		if err := f.checkUsable(); err != nil {
			return err
		}
		return f.copyWithRowIDs(ctx, path, target)
	})
	if err == nil {
		file, err = os.Open(target)
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	return temporaryFile{file}, nil
}
