package relay

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/strandline/strandline/internal/basics/secretfile"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/rendezvous"
)

const (
	lastingFile = "marks"
	// saveLastingEvery bounds the filings that a crash of the relay can lose, of those that get no receipt.
	saveLastingEvery = time.Second
	// After a save has taken hungAfter, marks get a refusal in place of a receipt. A device files nothing else here while it waits.
	hungAfter = 2 * time.Second
	// maxOwed bounds the receipts that wait for one connection. It asks for one at a time, and repeats that a few times.
	maxOwed = 8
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
	// syncFile is for tests.
	syncFile func(*os.File) error
	// due says that a receipt is owed.
	due chan struct{}

	mu sync.Mutex
	// owed are the receipts that wait for the next save, which serves them all.
	owed map[*guest][][]byte
	// savingSince is zero between saves.
	savingSince time.Time
}

func openLastingLog(dir string, board *rendezvous.Board, log *slog.Logger) (*lastingLog, error) {
	l := &lastingLog{path: filepath.Join(dir, lastingFile), board: board, syncFile: (*os.File).Sync, due: make(chan struct{}, 1), owed: map[*guest][][]byte{}}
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
	return errors.Join(err, l.syncFile(f), f.Close())
}

// hold keeps a receipt back until its mark is on the disk. If that has hung, it makes the receipt a refusal, and reports false.
func (l *lastingLog) hold(g *guest, receipt []byte, now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.savingSince.IsZero() && now.Sub(l.savingSince) > hungAfter {
		rendezvous.Retract(receipt)
		return false
	}
	if len(l.owed[g]) < maxOwed {
		l.owed[g] = append(l.owed[g], slices.Clone(receipt))
	}
	task.Notify(l.due)
	return true
}

// settle saves the lasting records, and returns the replies that have waited for that.
func (l *lastingLog) settle() (replies map[*guest][][]byte, err error) {
	task.Locked(&l.mu, func() { replies, l.owed, l.savingSince = l.owed, map[*guest][][]byte{}, time.Now() })
	err = l.save()
	task.Locked(&l.mu, func() { l.savingSince = time.Time{} })
	if err != nil {
		for _, receipt := range slices.Concat(slices.Collect(maps.Values(replies))...) {
			rendezvous.Retract(receipt)
		}
	}
	return replies, err
}

// keepLasting saves the lasting records until the relay stops, and once more then.
func (s *Server) keepLasting() {
	complaints := rate.Sometimes{Interval: time.Hour}
	for running := true; running; {
		select {
		case <-s.lasting.due:
		case <-time.After(saveLastingEvery):
		case <-s.ctx.Done():
			running = false
		}
		replies, err := s.lasting.settle()
		for guests := range slices.Chunk(slices.Collect(maps.Keys(replies)), noticesTogether) {
			s.tell(guests, func(t *turn, g *guest) {
				for _, reply := range replies[g] {
					t.reply(g, reply)
				}
			})
		}
		if err != nil {
			complaints.Do(func() { s.log.Warn("can't save the marks of storage devices, so it witnesses no commit", "error", err) })
			task.Sleep(s.ctx, saveLastingEvery) // each try writes the whole file
		}
	}
}
