package peers

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
)

const (
	replicaCount = 3
	firstPort    = 5432
	// clusterPatience bounds the wait for a server to start or to catch up.
	clusterPatience = 2 * time.Minute
)

// settings make a commit wait for two disks of three, as Strandline's does. A decline is an error, which is not worth a log line.
const settings = `listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 300
shared_buffers = 1GB
log_min_messages = log
synchronous_standby_names = 'ANY 1 (*)'
`

// Cluster is three servers of Debian's PostgreSQL.
type Cluster struct {
	// Replicas starts with the primary.
	Replicas []*Postgres

	dir, bin string
	cores    []int
	servers  []*exec.Cmd
}

// StartCluster makes the servers in a new folder, which the user postgres must be able to reach, and lets them share some cores.
// The caller must be root, in a network namespace of its own: the servers take the usual ports, and trust whoever connects.
func StartCluster(ctx context.Context, dir string, cores []int, connections int) (*Cluster, error) {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb") // the pattern is well formed
	if len(found) == 0 {
		return nil, errors.New("install Debian's package postgresql")
	}
	c := &Cluster{dir: dir, bin: filepath.Dir(slices.Max(found)), cores: cores}
	if err := c.start(ctx, connections); err != nil {
		c.Close()
		return nil, fmt.Errorf("start PostgreSQL: %w", err)
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context, connections int) error {
	if err := run(exec.CommandContext(ctx, "install", "--directory", "--owner", "postgres", c.dir)); err != nil {
		return err
	}
	if err := run(c.command(ctx, "initdb", "-D", "primary", "-A", "trust", "--locale", "C", "--no-sync")); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(c.dir, "primary", "postgresql.auto.conf"), []byte(settings), 0o600); err != nil {
		return err
	}
	if err := c.serve(ctx, "primary", connections); err != nil {
		return err
	}
	for i := 1; i < replicaCount; i++ {
		name := fmt.Sprint("standby", i)
		// Without a slot, the primary may recycle log that the slower standby still needs.
		err := run(c.command(ctx, "pg_basebackup", "-D", name, "--host", "127.0.0.1", "--port", fmt.Sprint(firstPort),
			"--write-recovery-conf", "--create-slot", "--slot", name, "--checkpoint", "fast", "--no-sync"))
		if err != nil {
			return err
		}
		if err := c.serve(ctx, name, 1); err != nil {
			return err
		}
	}
	return nil
}

// command runs one of PostgreSQL's programs as its user, on the cluster's cores.
func (c *Cluster) command(ctx context.Context, program string, args ...string) *exec.Cmd {
	// A change of user clears the signal that ends a child with its parent.
	asUser := []string{"setpriv", "--reuid", "postgres", "--regid", "postgres", "--init-groups", "--reset-env", "--pdeathsig", "QUIT"}
	line := slices.Concat(rig.OnCores(c.cores...), asUser, []string{filepath.Join(c.bin, program)}, args)
	cmd := exec.CommandContext(ctx, line[0], line[1:]...)
	cmd.Dir, cmd.SysProcAttr = c.dir, rig.Tethered()
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGQUIT) } // which also ends a server's children
	return cmd
}

func run(cmd *exec.Cmd) error {
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", cmd, err, output)
	}
	return nil
}

// serve starts the next server, and waits until it answers.
func (c *Cluster) serve(ctx context.Context, name string, connections int) error {
	log, err := os.Create(filepath.Join(c.dir, name+".log"))
	if err != nil {
		return err
	}
	defer log.Close()
	port := fmt.Sprint(firstPort + len(c.servers))
	server := c.command(ctx, "postgres", "-D", name, "-p", port)
	server.Stderr = log
	if err := server.Start(); err != nil {
		return err
	}
	c.servers = append(c.servers, server)
	replica, err := dialPostgres(ctx, "127.0.0.1:"+port, connections)
	if err != nil {
		return err
	}
	c.Replicas = append(c.Replicas, replica)
	return replica.await(ctx, "SELECT true")
}

// await repeats a query until it gives true.
func (p *Postgres) await(ctx context.Context, query string, args ...any) error {
	for deadline := time.Now().Add(clusterPatience); ; {
		var holds bool
		err := p.pool.QueryRow(ctx, query, args...).Scan(&holds)
		if holds {
			return nil
		}
		if time.Now().After(deadline) || !load.SleepUntil(ctx, time.Now().Add(50*time.Millisecond)) {
			return errors.Join(fmt.Errorf("gave up waiting for %q", query), err)
		}
	}
}

// PIDs lists the servers' first processes. The others are their children.
func (c *Cluster) PIDs() (pids []int) {
	for _, server := range c.servers {
		pids = append(pids, server.Process.Pid)
	}
	return pids
}

// Checkpoint brings the standbys up to date, and has every server write the pages that it would otherwise keep for minutes.
func (c *Cluster) Checkpoint(ctx context.Context) error {
	primary := c.Replicas[0].pool
	if _, err := primary.Exec(ctx, "CHECKPOINT"); err != nil {
		return err
	}
	var position string
	if err := primary.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn()::text").Scan(&position); err != nil {
		return err
	}
	for _, standby := range c.Replicas[1:] {
		if err := standby.await(ctx, "SELECT pg_last_wal_replay_lsn() >= $1::text::pg_lsn", position); err != nil {
			return err
		}
		if _, err := standby.pool.Exec(ctx, "CHECKPOINT"); err != nil {
			return err
		}
	}
	return nil
}

// Close ends the servers at once.
func (c *Cluster) Close() {
	for _, server := range c.servers {
		_ = server.Cancel() // it may have ended already
		_ = server.Wait()
	}
	for _, replica := range c.Replicas {
		replica.Close()
	}
}
