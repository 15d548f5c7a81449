package relay_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/relay"
	"github.com/strandline/strandline/internal/trust/invite"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, c strandline.Config) *strandline.Node {
	if c.Dir == "" {
		c.Dir = t.TempDir()
	}
	c.Listen, c.RelayedOnly = "127.0.0.1:0", true
	n := must(strandline.Open(c))
	t.Cleanup(func() { n.Close() })
	return n
}

func join(ctx context.Context, inviter *strandline.Strand, n *strandline.Node, name, can string) *strandline.Strand {
	invitation := must(inviter.Invite(ctx, strandline.InviteOptions{Can: can}))
	return must(n.Join(ctx, invitation.Link, strandline.JoinOptions{As: name}))
}

// evidence keeps each stream's bytes together, so that nothing hides across two reads.
type evidence struct {
	mu      sync.Mutex
	streams [][]byte
}

type exhibit struct {
	*evidence
	index int
}

func (e *evidence) add() io.Writer {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.streams = append(e.streams, nil)
	return exhibit{e, len(e.streams) - 1}
}

func (e exhibit) Write(b []byte) (int, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.streams[e.index] = append(e.streams[e.index], b...)
	return len(b), nil
}

func (e *evidence) holds(secret []byte) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.ContainsFunc(e.streams, func(b []byte) bool { return bytes.Contains(b, secret) })
}

// The evidence is every byte that the relay reads once it has unsealed a packet, which includes all that it keeps in memory,
// with its files, its log and its metrics.
func TestRelayLearnsNothingOfAStrand(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var seen evidence
	dir, metrics := t.TempDir(), prometheus.NewRegistry()
	log := slog.New(slog.NewTextHandler(seen.add(), &slog.HandlerOptions{Level: slog.LevelDebug}))
	server := must(relay.StartTapped(relay.Config{Dir: dir, Listen: "127.0.0.1:0", Logger: log, Metrics: metrics}, seen.add()))
	defer server.Close()

	founder := open(t, strandline.Config{Relays: []string{server.Address()}})
	strand := must(founder.Create(ctx, "village-ledger", strandline.CreateOptions{As: "marguerite"}))
	must(strand.Exec(ctx, "CREATE TABLE confessions (text)"))
	must(strand.Exec(ctx, "INSERT INTO confessions VALUES ('copied at the join')"))
	unused := must(invite.Parse(must(strand.Invite(ctx, strandline.InviteOptions{})).Link))
	member := join(ctx, strand, open(t, strandline.Config{}), "bartholomew", "write")
	must(member.Exec(ctx, "INSERT INTO confessions VALUES (?)", "sent as a commit"))
	must(member.Query(ctx, strandline.Statement{SQL: "SELECT * FROM confessions"}, strandline.Remote()))
	members := must(strand.Query(ctx, strandline.Statement{SQL: "SELECT id FROM strand_members"}))

	// Nothing above waits for the filing.
	for server.RecordBytes() == 0 && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	_, _ = fmt.Fprint(seen.add(), must(metrics.Gather()))
	for _, file := range must(filepath.Glob(filepath.Join(dir, "*"))) {
		must(seen.add().Write(must(os.ReadFile(file))))
	}
	// The relay does see who calls whom, which shows that the tap works.
	callee := must(ids.ParseDevice(founder.Device()))
	if !seen.holds(callee[:]) || server.RecordBytes() == 0 {
		t.Fatal("the tap saw no call, or the relay holds no record")
	}
	id, secret := must(ids.ParseStrand(strand.ID())), unused.Secret()
	secrets := []string{
		string(id[:]), id.String(), hex.EncodeToString(id[:]), string(secret[:]), string(unused.Key[32:]),
		"village-ledger", "marguerite", "bartholomew", "confessions", "copied at the join", "sent as a commit",
	}
	for _, row := range members.Rows {
		if member := fmt.Sprint(row[0]); len(member) >= 8 {
			secrets = append(secrets, member)
		}
	}
	for _, s := range secrets {
		if seen.holds([]byte(s)) {
			t.Errorf("the relay saw %q", s)
		}
	}
}

func TestDeviceFindsItsStrandAfterNinetyDaysOfChange(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var relays []*relay.Server
	var addresses []string
	for range 6 {
		server := must(relay.Start(relay.Config{Dir: t.TempDir(), Listen: "127.0.0.1:0"}))
		defer server.Close()
		relays, addresses = append(relays, server), append(addresses, server.Address())
	}
	then := func() time.Time { return time.Now().Add(-90 * 24 * time.Hour) }
	founderDir, sleeperDir := t.TempDir(), t.TempDir()
	founder, sleeper := open(t, strandline.Config{Dir: founderDir, Relays: addresses[:4], Now: then}), open(t, strandline.Config{Dir: sleeperDir, Now: then})
	strand := must(founder.Create(ctx, "ledger", strandline.CreateOptions{As: "founder"}))
	must(strand.Exec(ctx, "CREATE TABLE notes (text)"))
	join(ctx, strand, sleeper, "sleeper", "write")
	check(t, sleeper.Close())
	check(t, founder.Close())

	founder = open(t, strandline.Config{Dir: founderDir})
	heir := join(ctx, must(founder.Strand("ledger")), open(t, strandline.Config{}), "heir", "admin,storage")
	for i := range 2 {
		must(heir.AddRelay(ctx, addresses[4+i]))
		must(heir.RemoveRelay(ctx, addresses[i]))
	}
	must(heir.Remove(ctx, "founder")) // which also changes the discovery key
	check(t, founder.Close())
	relays[0].Close()
	relays[1].Close()

	began, woken := time.Now(), must(open(t, strandline.Config{Dir: sleeperDir}).Strand("ledger"))
	for {
		_, err := woken.Exec(ctx, "INSERT INTO notes VALUES ('back')")
		if err == nil {
			break
		}
		if t.Log(err); time.Since(began) > time.Minute {
			t.Fatal("the device never found its strand")
		}
		time.Sleep(100 * time.Millisecond)
	}
	t.Log("committed after", time.Since(began))
}
