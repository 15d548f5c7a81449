package overload

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"

	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
)

// The quiet strand is paid from a process of its own. In the one that makes the flood, its payers would wait for the lab.
const quietStrand, quietRate = "quiet", 10

// quietOrder is what that process is to do.
type quietOrder struct {
	// Data is the folder of the node through which it pays.
	Data    string
	Economy load.Economy
	Seed    uint64
	Window  load.Window
}

// PayQuietly is that process. It reads its order, and writes the records.
func PayQuietly(ctx context.Context, in io.Reader, out io.Writer) error {
	var o quietOrder
	if err := json.NewDecoder(in).Decode(&o); err != nil {
		return err
	}
	node, err := client.Open(o.Data)
	if err != nil {
		return err
	}
	defer node.Close()
	book := load.NewBook(o.Economy)
	book.Payers = []load.DB{load.HTTP{DB: node.DB(quietStrand, client.Fresh)}}
	load.Books{book}.Offer(ctx, rand.New(rand.NewPCG(o.Seed, 0)), o.Window, quietRate)
	return json.NewEncoder(out).Encode(book.Journal.Records())
}

// payQuietly runs [PayQuietly] for a window, and adds its records to the quiet strand's journal.
func (n *network) payQuietly(ctx context.Context, command []string, seed uint64, w load.Window) error {
	order, err := json.Marshal(quietOrder{n.device().Data, n.quiet.Economy, seed, w})
	if err != nil {
		return err
	}
	var output bytes.Buffer
	payer := exec.CommandContext(ctx, command[0], command[1:]...)
	payer.Stdin, payer.Stdout, payer.Stderr, payer.SysProcAttr = bytes.NewReader(order), &output, os.Stderr, rig.Tethered()
	if err := payer.Start(); err != nil {
		return err
	}
	if len(n.bystanders) > 0 {
		err = rig.Confine(payer.Process.Pid, n.bystanders...)
	}
	if err := errors.Join(err, payer.Wait()); err != nil {
		return fmt.Errorf("pay into the quiet strand: %w", err)
	}
	var records []load.Record
	err = json.Unmarshal(output.Bytes(), &records)
	n.quiet.Journal.Add(records...)
	return err
}
