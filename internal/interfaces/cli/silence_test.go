package cli

import (
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
)

// runLosingTheAnswer runs a command whose first change reaches the node, which then dies as far as the command can tell.
func runLosingTheAnswer(t *testing.T, s *shell, breaks *atomic.Int32, command string) problem {
	t.Helper()
	root := (&app{stdin: strings.NewReader(""), stdout: io.Discard, stderr: io.Discard}).rootCommand()
	root.SetArgs(append(strings.Fields(command), "--json", "--data", s.data))
	breaks.Store(afterTheNodeAnswers)
	err := root.ExecuteContext(t.Context())
	if err == nil {
		t.Fatal(command, "succeeded")
	}
	return describe(err, "s")
}

func TestEveryChangeThatLosesItsNodeHasAnUnknownOutcome(t *testing.T) {
	var breaks atomic.Int32
	s, _, _ := openBehindProxy(t, &breaks)
	for _, command := range []string{
		"create other", "join link", "invite s", "revoke s id", "grant s founder admin", "remove s nobody", "leave s", "forget s",
		"relays s add address", "relays s remove address", "hosts s add address", "hosts s remove address", "recover s", "recovery-key s",
		"copy s drop", "copy s fetch", "outbox s cancel id", "outbox s dismiss id", "guests evict s", "guests unbar id", "guests new-address", "delete s",
	} {
		if p := runLosingTheAnswer(t, s, &breaks, command); p.Code != failure.UnknownOutcome {
			t.Errorf("%s gave %+v", command, p)
		}
	}
}

func TestARecoveryKeyIsShownThoughItsAnswerIsLost(t *testing.T) {
	var breaks atomic.Int32
	s, strand, _ := openBehindProxy(t, &breaks)
	relay, err := strandline.StartRelay(strandline.RelayConfig{Dir: t.TempDir(), Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer relay.Close()
	if _, err := strand.AddRelay(t.Context(), relay.Address()); err != nil {
		t.Fatal(err)
	}
	p := runLosingTheAnswer(t, s, &breaks, "recovery-key s")
	open, _ := strand.Invitations(t.Context())
	if shown, err := strand.CommitRecoveryKey(t.Context(), p.RecoveryKey); err != nil || len(open) != 1 || open[0].ID != shown.ID {
		t.Errorf("the strand had %v, and the key that was shown is %v (%v)", open, shown.ID, err)
	}
}
