package cli

import (
	"context"
	"path/filepath"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/interfaces/cli/screen"
	"github.com/strandline/strandline/internal/network/relay"
)

// shownDevices is how many of a relay's heaviest users people are shown. Programs get all that it has saved.
const shownDevices = 20

// relayDir is a folder of its own, so that a node can share the data folder.
func (a *app) relayDir() (string, error) {
	dir, err := a.dataDir()
	return filepath.Join(dir, "relay"), err
}

func (a *app) relayUsageCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "usage",
		Short: "Show this month's traffic, who caused most of it, and who is banned",
		Args:  arguments(0, 0),
		RunE:  a.run(func(context.Context, []string) error { return a.showRelayUsage() }),
	}
}

func (a *app) showRelayUsage() error {
	dir, err := a.relayDir()
	if err != nil {
		return err
	}
	usage, err := relay.ReadUsage(dir)
	if err != nil {
		return err
	}
	devices, err := relay.Banned(dir)
	if err != nil {
		return err
	}
	banned := []string{}
	for _, device := range devices {
		banned = append(banned, device.String())
	}
	usage.Devices = list(usage.Devices)
	report := struct {
		relay.Usage
		Banned []string `json:"banned"`
	}{usage, banned}
	return a.answer(report, func() error {
		if err := a.sayRelayTotal(usage); err != nil {
			return err
		}
		return a.show(usageTable(usage.Devices[:min(len(usage.Devices), shownDevices)], banned), "No device has used it yet.")
	})
}

func (a *app) sayRelayTotal(u relay.Usage) error {
	if u.Month == "" {
		return nil
	}
	sent, state := humanize.Bytes(uint64(u.Sent)), ""
	if u.Limit > 0 {
		sent += " of " + humanize.Bytes(uint64(u.Limit))
	}
	if u.Limit > 0 && u.Sent >= u.Limit {
		state = " It turns devices away until the month ends."
	}
	return say(a.stdout, "The relay has sent %s in %s, as of %s UTC.%s", sent, u.Month, u.Saved.Format(time.DateTime), state)
}

func usageTable(heaviest []relay.DeviceUsage, banned []string) screen.Table {
	table := screen.Table{Header: []string{"device", "forwarded", "state"}}
	for _, d := range heaviest {
		state := ""
		if i := slices.Index(banned, d.Device); i >= 0 {
			state, banned = "banned", slices.Delete(banned, i, i+1)
		}
		table.Add(d.Device, humanize.Bytes(uint64(d.Bytes)), state)
	}
	for _, device := range banned {
		table.Add(device, "", "banned")
	}
	return table
}

func (a *app) relayBanCommands() []*cobra.Command {
	command := func(verb, short, done string, edit func(string, ids.Device) error) *cobra.Command {
		return &cobra.Command{
			Use: verb + " DEVICE", Short: short, Args: arguments(1, 1),
			RunE: a.run(func(_ context.Context, args []string) error {
				device, err := ids.ParseDevice(clean(args[0]))
				if err != nil {
					return usagef("DEVICE should be a whole key, as `strandline relay usage` shows it")
				}
				dir, err := a.relayDir()
				if err != nil {
					return err
				}
				if err := edit(dir, device); err != nil {
					return err
				}
				return a.tell(object{"device": device.String()}, "%s A running relay notices within 5 seconds.", done)
			}),
		}
	}
	return []*cobra.Command{
		command("ban", "Keep a device from using this relay", "Banned.", relay.Ban),
		command("unban", "Let a banned device use this relay again", "Unbanned.", relay.Unban),
	}
}
