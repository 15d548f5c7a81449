package api

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
	"github.com/strandline/strandline/internal/lab/bubble"
)

func wantAddress(t *testing.T, dir, want string) os.FileInfo {
	t.Helper()
	path := filepath.Join(dir, jsonapi.AddressFile)
	if got, _ := os.ReadFile(path); string(got) != want {
		t.Fatalf("the address is %q, want %q", got, want)
	}
	info, _ := os.Stat(path)
	return info
}

func TestTheAddressTakesNoNewRoomAfterAStopOrACrash(t *testing.T) {
	dir, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	withdraw := announceAddress(dir, "http://127.0.0.1:12345", logger)
	held, err := os.Open(filepath.Join(dir, jsonapi.AddressFile)) // so that no new file gets its inode
	if err != nil {
		t.Fatal(err)
	}
	defer held.Close()
	first := wantAddress(t, dir, "http://127.0.0.1:12345\n")
	withdraw()
	wantAddress(t, dir, "")
	for _, url := range []string{"http://127.0.0.1:80", "http://127.0.0.1:8080"} {
		if announceAddress(dir, url, logger); !os.SameFile(first, wantAddress(t, dir, url+"\n")) {
			t.Error("a new file was made for", url)
		}
	}
}

func TestAnAddressThatCouldNotBeWrittenIsWrittenLater(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		dir := filepath.Join(t.TempDir(), "missing")
		defer announceAddress(dir, "http://127.0.0.1:80", slog.New(slog.DiscardHandler))()
		time.Sleep(time.Minute)
		if err := os.Mkdir(dir, 0o700); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * time.Second)
		wantAddress(t, dir, "http://127.0.0.1:80\n")
	})
}

func TestAnUnchangedAddressIsNotWrittenAgain(t *testing.T) {
	const url = "http://127.0.0.1:80"
	dir, logger, written := t.TempDir(), slog.New(slog.DiscardHandler), time.Unix(1e9, 0)
	announceAddress(dir, url, logger)()
	if err := os.Chtimes(filepath.Join(dir, spareFile), written, written); err != nil {
		t.Fatal(err)
	}
	defer announceAddress(dir, url, logger)()
	if !wantAddress(t, dir, url+"\n").ModTime().Equal(written) {
		t.Error("it was written again")
	}
}

func TestCommandsFindANodeThatCannotWriteItsAddress(t *testing.T) {
	dir := t.TempDir()
	// A folder can't be written as a file.
	if err := errors.Join(os.Mkdir(filepath.Join(dir, spareFile), 0o700), os.WriteFile(filepath.Join(dir, jsonapi.TokenFile), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	withdraw := announceAddress(dir, "http://127.0.0.1:80", slog.New(slog.DiscardHandler))
	if _, err := client.Open(dir); err != nil {
		t.Error(err)
	}
	withdraw()
	if _, err := client.Open(dir); !errors.Is(err, client.ErrNoNode) {
		t.Error("once the node has stopped:", err)
	}
}
