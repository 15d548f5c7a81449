package relay

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/strandline/strandline/internal/basics/secretfile"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/rendezvous"
)

const (
	lastingFile = "marks"
	// saveLastingEvery bounds the filings that a crash of the relay can lose.
	saveLastingEvery = time.Second
	// The file is written afresh once it has grown by its own size and this much more.
	lastingSlack = 1 << 20
)

// lastingLog keeps a board's lasting records in a file, so that they outlive the relay's restart.
type lastingLog struct {
	path  string
	board *rendezvous.Board
	// room is how many more bytes may be appended. It is 0 until this run has written the file, with whole records and its own dates.
	room int
	// behind says that the last save failed.
	behind bool
}

func openLastingLog(dir string, board *rendezvous.Board, log *slog.Logger) (*lastingLog, error) {
	l := &lastingLog{path: filepath.Join(dir, lastingFile), board: board}
	saved, err := secretfile.Read(l.path)
	if errors.Is(err, fs.ErrNotExist) {
		return l, nil
	}
	board.Restore(saved, time.Now())
	if errors.Is(err, syscall.EIO) { // a failed sync leaves such an end, which counts as a torn one
		log.Warn("the marks of storage devices can be read only in part", "error", err)
		return l, nil
	}
	return l, err
}

func (l *lastingLog) save() (err error) {
	changes := l.board.Changes()
	switch {
	case len(changes) == 0 && !l.behind:
	case len(changes) > l.room || l.behind:
		all := l.board.AllLasting()
		l.room, err = len(all)+lastingSlack, secretfile.WriteBytes(l.path, all)
	default:
		l.room, err = l.room-len(changes), l.append(changes)
	}
	l.behind = err != nil
	return err
}

func (l *lastingLog) append(changes []byte) error {
	f, err := os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = f.Write(changes)
	return errors.Join(err, f.Sync(), f.Close())
}

// keepLasting saves the lasting records until the relay stops, and once more then.
func (s *Server) keepLasting(l *lastingLog) {
	complaints := rate.Sometimes{Interval: time.Hour}
	for running := true; running; {
		running = task.Sleep(s.ctx, saveLastingEvery)
		if err := l.save(); err != nil {
			complaints.Do(func() { s.log.Warn("can't save the marks of storage devices", "error", err) })
		}
	}
}
