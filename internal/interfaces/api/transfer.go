package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// A path may name another file for a client than for the node, or none: a service has its own /tmp, and a container
// its own root. So these routes carry the file itself.

const (
	// uploadDir is in the data folder. The node empties it whenever it starts.
	uploadDir = "imports.tmp"
	// maxUpload leaves room for the dump of the largest strand.
	maxUpload = 64 << 30
)

// withUpload runs a handler that takes a path on a file of the request's body. The path that the request gives only names it in errors.
func withUpload[Body any](s *Server, h func(context.Context, call, Body) (any, error), pathOf func(*Body) *string) handler {
	return func(ctx context.Context, c call) (any, error) {
		var body Body
		if err := jsonapi.Parse([]byte(c.URL.Query().Get(jsonapi.RequestParameter)), &body); err != nil {
			return nil, malformed(err)
		}
		path, name := pathOf(&body), *pathOf(&body)
		var err error
		if *path, err = receiveFile(ctx, c, s.dir, node.Unwrap(s.node).Disk()); *path != "" {
			defer removeUpload(filepath.Dir(*path), os.RemoveAll) // with any files that SQLite has put beside it
		}
		if err != nil {
			return nil, err
		}
		reply, err := h(ctx, c, body)
		if f := failure.From(err); f != nil && strings.Contains(f.Message, *path) {
			renamed := *f
			renamed.Message = strings.ReplaceAll(f.Message, *path, name)
			return nil, &renamed
		}
		return reply, err
	}
}

var hungRemovals task.Abandoned

// removeUpload goes on by itself if the disk is slow, so that the reply needn't wait for one that hangs.
func removeUpload(dir string, remove func(string) error) {
	brief, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	hungRemovals.Await(brief, 0, func() { _ = remove(dir) }) // what is left goes at the next start
}

// attendedWriter gives up a write to a disk that hangs. The bytes may then still be in use.
type attendedWriter struct {
	ctx  context.Context //nolint:containedctx // Write takes none
	disk *store.Store
	io.Writer
}

func (w attendedWriter) Write(b []byte) (int, error) {
	if err := w.disk.AttendFiles(w.ctx, func(func() error) error {
		_, err := w.Writer.Write(b)
		return err
	}); err != nil {
		return 0, err
	}
	return len(b), nil
}

// receiveFile gives the file a folder of its own. Once it has made both, it returns the path even with an error.
func receiveFile(ctx context.Context, c call, dataDir string, disk *store.Store) (path string, err error) {
	dir, err := filepath.Abs(filepath.Join(dataDir, uploadDir))
	if err != nil {
		return "", err
	}
	var file *os.File
	err = disk.AttendFiles(ctx, func(func() error) (err error) { // what it leaves behind goes at the next start
		file, err = createUpload(dir)
		return err
	})
	if err == nil {
		path = file.Name()
		_, err = io.Copy(attendedWriter{ctx, disk, disk.Sparing(file)}, http.MaxBytesReader(c.w, c.Body, maxUpload))
		err = errors.Join(err, file.Close())
	}
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return path, failure.New(failure.TooLarge, "the file is over %d GiB", maxUpload>>30)
	} else if errors.Is(err, syscall.ENOSPC) || errors.Is(err, store.ErrFull) {
		return path, failure.New(failure.DiskFull, "the node's disk has no room for a copy of the file")
	}
	return path, err
}

func createUpload(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	own, err := os.MkdirTemp(dir, "upload-")
	if err != nil {
		return nil, err
	}
	return os.Create(filepath.Join(own, "file"))
}

// A download sends a reply that is not JSON.
type download func(http.ResponseWriter)

func snapshotFreshness(c call) (txn.Freshness, error) {
	switch given := jsonapi.Level(c.URL.Query().Get("read")); given {
	case "", jsonapi.Fresh:
		return strand.Fresh, nil
	case jsonapi.Stale:
		return strand.Stale, nil
	default:
		return strand.Fresh, failure.New(failure.Invalid, `"read" is fresh or stale, not %.40q`, given)
	}
}

// snapshotPages sends what an export is made from. It takes no room on the node's disk, which may be full.
func (s *Server) snapshotPages(ctx context.Context, c call) (any, error) {
	level, err := snapshotFreshness(c)
	if err != nil {
		return nil, err
	}
	held, err := node.Unwrap(s.node).Strand(c.strand.ID())
	if err != nil {
		return nil, err
	}
	if at := c.URL.Query().Get("at"); at != "" {
		return s.pastPages(ctx, held, at)
	}
	reading, err := held.Read(ctx, level)
	if err != nil {
		return nil, err
	}
	public, err := held.PublicPages(ctx, reading)
	mark, unmarked := held.MarkOf(reading)
	if err := cmp.Or(err, unmarked); err != nil {
		reading.Release()
		return nil, err
	}
	return download(func(w http.ResponseWriter) {
		defer reading.Release()
		s.sendPages(ctx, w, public, strandline.Stamp(reading.Stamp()), mark)
	}), nil
}

func (s *Server) pastPages(ctx context.Context, held *strand.Strand, at string) (any, error) {
	position, err := parsePosition("at", at)
	return download(func(w http.ResponseWriter) {
		if err := held.AtPosition(ctx, position, func(past engine.Base, mark engine.Mark) error {
			public, err := node.Unwrap(s.node).Pool().Public(ctx, past)
			if err == nil {
				s.sendPages(ctx, w, public, strandline.Stamp{Position: position}, mark)
			}
			return err
		}); err != nil {
			writeFailure(w, explainEnd(ctx, err))
		}
	}), err
}

func (s *Server) sendPages(ctx context.Context, w http.ResponseWriter, public pages.Source, at strandline.Stamp, mark engine.Mark) {
	stamp, _ := json.Marshal(at) // it has only numbers and flags
	w.Header().Set(jsonapi.StampHeader, string(stamp))
	marked, _ := json.Marshal(mark) // and this only numbers
	w.Header().Set(jsonapi.MarkHeader, string(marked))
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.FormatInt(int64(public.Count())*pages.Size, 10))
	if err := dbfile.WritePages(ctx, public, w); err != nil && ctx.Err() == nil {
		s.logger.Warn("an export was cut short", "error", err) // which the client sees by its length
	}
}
