package density

import (
	"context"
	"os"
	"path/filepath"

	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/peers"
	"github.com/strandline/strandline/internal/lab/rig"
)

// connections is twice what saturates three cores, which leaves room for a slower disk.
const connections = 64

// postgres is the contender to compare with.
type postgres struct {
	*peers.Cluster
	tenants load.Books
}

func startPostgres(ctx context.Context, env rig.Env, cores []int, economies []load.Economy) (*postgres, error) {
	if err := os.Chmod(env.Dir, 0o711); err != nil { // for the user postgres to pass
		return nil, err
	}
	cluster, err := peers.StartCluster(ctx, filepath.Join(env.Dir, "postgres"), cores, connections)
	if err != nil {
		return nil, err
	}
	if err := cluster.Replicas[0].MakeTenants(ctx, economies); err != nil {
		cluster.Close()
		return nil, err
	}
	p := &postgres{Cluster: cluster, tenants: newBooks(economies)}
	for i, book := range p.tenants {
		book.Payers = []load.DB{cluster.Replicas[0].Tenant(i)}
	}
	return p, nil
}

func (p *postgres) books() load.Books { return p.tenants }

func (p *postgres) flush(ctx context.Context) error { return p.Checkpoint(ctx) }

func (p *postgres) read() reading {
	var pids []int
	for _, pid := range p.PIDs() {
		pids = append(append(pids, rig.Children(pid)...), pid)
	}
	return readProcesses(pids)
}

func (p *postgres) audit(ctx context.Context) (v rig.Verdict, _ error) {
	if err := p.Checkpoint(ctx); err != nil {
		return v, err
	}
	for i, book := range p.tenants {
		for _, replica := range p.Replicas {
			ledger, err := load.ReadUnorderedLedger(ctx, replica.Tenant(i))
			if err != nil {
				return v, err
			}
			v.Add(load.Audit{Economy: book.Economy, Records: book.Journal.Records()}.Check(ledger))
		}
	}
	v.Add(load.CheckMisses(p.tenants.Records()))
	return v, nil
}
