package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// whole is a backup of no pages, built by hand as the format's document says.
func whole(position string) []byte {
	header := `{"position": ` + position + `}`
	file := slices.Concat([]byte("Strandline backup\r\n\x1a\n\x00\x00\x00\x01"), binary.BigEndian.AppendUint32(nil, uint32(len(header))), []byte(header))
	sum := sha256.Sum256(file)
	return append(file, sum[:]...)
}

func TestOnlyAWholeBackupReplacesAnEarlierOne(t *testing.T) {
	dir, first, second := t.TempDir(), whole("1"), whole("2")
	path := filepath.Join(dir, "club.backup")
	receive := func(sent, want []byte) {
		t.Helper()
		err := Save(t.Context(), path, func(to io.Writer) error { return Copy(t.Context(), to, bytes.NewReader(sent)) })
		held, _ := os.ReadFile(path)
		if files, _ := os.ReadDir(dir); !bytes.Equal(held, want) || (err == nil) != bytes.Equal(sent, want) || len(files) != 1 {
			t.Fatalf("%d bytes gave %v, and left %q among %v", len(sent), err, held, files)
		}
	}
	receive(first, first)
	for cut := range second {
		receive(second[:cut], first)
	}
	receive(bytes.Replace(second, []byte("2}"), []byte("3}"), 1), first)
	receive(second, second)
}
