package dbfile

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"syscall"

	"github.com/strandline/strandline/internal/disk/pages"
)

// WritePages writes all the pages of src, in order.
func WritePages(ctx context.Context, src pages.Source, to io.Writer) error {
	out := bufio.NewWriterSize(to, 1<<20)
	var page pages.Page
	for n := range src.Count() {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := src.Read(n, &page); err != nil {
			return err
		}
		if _, err := out.Write(page[:]); err != nil {
			return err
		}
	}
	return out.Flush()
}

// Copy writes a database as it is, private tables and all.
func Copy(ctx context.Context, src pages.Source, path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err == nil {
		err = errors.Join(WritePages(ctx, src, &syncingFile{file: file}), file.Close())
	}
	if errors.Is(err, syscall.ENOSPC) {
		return ErrNoRoom(0)
	}
	return err
}

// syncEvery keeps the bytes that wait for the disk few. The syncs of commits on that disk queue behind them.
const syncEvery = 8 << 20

type syncingFile struct {
	file     *os.File
	unsynced int
}

func (f *syncingFile) Write(p []byte) (int, error) {
	n, err := f.file.Write(p)
	if f.unsynced += n; err == nil && f.unsynced >= syncEvery {
		f.unsynced, err = 0, f.file.Sync()
	}
	return n, err
}
