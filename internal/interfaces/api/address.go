package api

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/strandline/strandline/internal/basics/secretfile"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// spareFile is the address file of a node that has stopped. It keeps the block, which a full disk wouldn't give again.
const spareFile = ".api.spare"

// announceAddress tells commands where the node is, until withdraw is called. If the disk refuses, it keeps trying.
func announceAddress(dir, url string, logger *slog.Logger) (withdraw func()) {
	path, spare := filepath.Join(dir, jsonapi.AddressFile), filepath.Join(dir, spareFile)
	trying := task.NewScope()
	link := filepath.Join(dir, jsonapi.AddressLink)
	_ = os.Remove(link) // which a crash has left
	if err := writeAddress(path, spare, url); err != nil {
		logger.Warn(jsonapi.AddressFile+" will be written once the disk takes it", "url", url, "error", errors.Join(err, os.Symlink(url, link)))
		trying.Go(func() {
			defer os.Remove(link)
			for task.Sleep(trying.Context(), time.Second) && writeAddress(path, spare, url) != nil {
			}
		})
	}
	return func() {
		trying.Cancel(context.Canceled)
		trying.Wait()
		WithdrawAddress(dir)
	}
}

// WithdrawAddress keeps commands from finding any node through a folder.
func WithdrawAddress(dir string) {
	_ = os.Remove(filepath.Join(dir, jsonapi.AddressLink)) // there is seldom one
	if path := filepath.Join(dir, jsonapi.AddressFile); os.Rename(path, filepath.Join(dir, spareFile)) != nil {
		_ = os.Remove(path) // a file left behind only costs clients a refused connection
	}
}

// writeAddress overwrites the last run's file, so that it needs no room. It is not synced: it is of no use after a restart.
func writeAddress(path, spare, url string) error {
	_ = os.Rename(path, spare) // which a crash has left. Commands must not read it half written
	if last, _ := os.ReadFile(spare); string(last) == url+"\n" {
		return os.Rename(spare, path) // a file system that copies on write would need room even to overwrite it
	}
	file, err := os.OpenFile(spare, os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return secretfile.Write(path, url)
	} else if err != nil {
		return err
	}
	n, err := file.WriteString(url + "\n")
	if err := errors.Join(err, file.Truncate(int64(n)), file.Close()); err != nil {
		return err
	}
	return os.Rename(spare, path)
}
