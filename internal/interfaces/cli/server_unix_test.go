//go:build unix

package cli

import (
	"log/slog"
	"os"
	"os/exec"
	"testing"
)

func TestAServerOutlivesWhatReadsItsLog(t *testing.T) {
	const inServer = "STRANDLINE_TEST_LOST_LOG"
	if os.Getenv(inServer) != "" {
		(&app{stderr: os.Stderr}).serverSetup(logOptions{})
		slog.Info("new leader")
		_, _ = os.Stderr.WriteString("\n") // a log line may still be on its way
		return
	}
	reader, log, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	reader.Close()
	server := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	server.Env, server.Stderr = append(os.Environ(), inServer+"=1"), log
	if err := server.Run(); err != nil {
		t.Error(err)
	}
}
