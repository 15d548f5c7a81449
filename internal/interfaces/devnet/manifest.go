package devnet

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"github.com/strandline/strandline/internal/basics/secretfile"
)

// ManifestName is the file in a network's folder that describes it. It exists only while the network is ready.
const ManifestName = "network.json"

// Manifest is the content of network.json.
type Manifest struct {
	Strand string  `json:"strand"`
	Nodes  []Entry `json:"nodes"`
	// Pool is the address of the network's pool, if it has one.
	Pool string `json:"pool,omitempty"`
}

// Entry describes one process to outside tools. See [Process] for the fields.
type Entry struct {
	Name    string   `json:"name"`
	Role    Role     `json:"role"`
	PID     int      `json:"pid"`
	Data    string   `json:"data"`
	Address string   `json:"address,omitempty"`
	URL     string   `json:"url,omitempty"`
	Token   string   `json:"token,omitempty"`
	Device  string   `json:"device,omitempty"`
	Member  string   `json:"member,omitempty"`
	Log     string   `json:"log"`
	Command []string `json:"command"`
}

// Manifest describes the network as it is now.
func (n *Network) Manifest() Manifest {
	m := Manifest{Strand: n.options.Strand, Pool: n.pool}
	for _, p := range n.Processes() {
		m.Nodes = append(m.Nodes, Entry{
			Name: p.Name, Role: p.Role, PID: p.PID(), Data: p.Data, Address: p.Address, URL: p.URL, Token: p.Token,
			Device: p.Device, Member: p.Member, Log: p.Log, Command: p.Command,
		})
	}
	return m
}

// WriteManifest brings network.json up to date. Start has written it once.
func (n *Network) WriteManifest() error {
	return writeJSON(filepath.Join(n.options.Dir, ManifestName), n.Manifest())
}

// claim removes the manifest that a crashed network left in dir, unless one of its nodes still runs.
func claim(dir string) error {
	var old Manifest
	if text, err := os.ReadFile(filepath.Join(dir, ManifestName)); err == nil && json.Unmarshal(text, &old) == nil {
		for _, entry := range old.Nodes {
			if u, err := url.Parse(entry.URL); err == nil && u.Hostname() == "127.0.0.1" && !free(u.Host) {
				return fmt.Errorf("%s is still running in %s; stop that network, or choose another folder", entry.Name, dir)
			}
		}
	}
	return removeManifest(dir)
}

func removeManifest(dir string) error {
	if err := os.Remove(filepath.Join(dir, ManifestName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// writeJSON replaces a file atomically, for its owner's eyes only.
func writeJSON(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return secretfile.Write(path, string(text))
}
