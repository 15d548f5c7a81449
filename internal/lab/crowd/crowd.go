// Package crowd runs a scenario with thousands of real nodes: many to a process, in many processes,
// on one machine or on several.
//
// Every process runs the same command line, and so works out the same Plan and Script. Each is then one part,
// which holds a relay, some storage servers or some devices, or it is the conductor, which times the run
// and sums it up. They share only data, on a board that the conductor serves. No process tells another what to run.
//
// A run has three stages. The parts found and join the plan's strands, and meet at Crowd.Ready. The script runs.
// Then the first strand's devices race for an account's last credit, and every replica is audited.
package crowd

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/lab/rig"
)

// Script is what a scenario does once the strands are formed. The parts' functions are optional.
type Script[R any] struct {
	// Conduct ends by calling Conductor.Finish, and returns the run's result.
	Conduct func(context.Context, *Conductor) (R, error)
	Storage func(context.Context, *Part) error
	Device  func(context.Context, *Part) error
	// Relay runs beside each relay. It takes no part in meetings.
	Relay func(context.Context, *Part) error
}

func (s Script[R]) of(role Role) func(context.Context, *Part) error {
	return map[Role]func(context.Context, *Part) error{Relay: s.Relay, Storage: s.Storage, Device: s.Device}[role]
}

// Crowd is what the conductor and the parts all know.
type Crowd struct {
	Env    rig.Env
	Layout Layout
	Plan   Plan
	// Ready is when the strands were all formed. It is the same moment for everyone.
	Ready time.Time
	run   run
	board *board
}

// Run plays this process's share of a scenario, and returns the conductor's result. In a part it doesn't return.
func Run[R any](ctx context.Context, env rig.Env, layout Layout, plan Plan, script Script[R]) (result R, err error) {
	if err := layout.check(); err != nil {
		return result, err
	}
	c := Crowd{Env: env, Layout: layout, Plan: plan}
	if ticket := os.Getenv(ticketVariable); ticket != "" {
		os.Exit(runPart(ctx, c, ticket, script.of))
	}

	at := layout.boardAddress(env)
	if layout.conducts() {
		stop, err := serveBoard(at)
		if err != nil {
			return result, err
		}
		defer stop()
	}
	if c.board, err = dialBoard(ctx, at); err != nil {
		return result, err
	}
	ctx, cancel := c.board.untilFailure(ctx)
	defer cancel()
	if layout.conducts() {
		if err := c.announceRun(ctx); err != nil {
			c.board.fail(err)
			return result, err
		}
	}
	m, err := startMachine(ctx, c, at)
	if err == nil {
		result, err = conclude(ctx, c, script)
	}
	m.stop()
	if err != nil {
		c.board.fail(err)
		return result, cmp.Or(context.Cause(ctx), err)
	}
	return result, nil
}

// conclude gives every machine the result, and keeps the board up until all have it.
func conclude[R any](ctx context.Context, c Crowd, script Script[R]) (result R, err error) {
	if !c.Layout.conducts() {
		encoded, err := Await[[]byte](ctx, &c, "result")
		if err != nil {
			return result, err
		}
		_ = Post(ctx, &c, "left/"+c.Layout.Self, true) // the board may close before it has answered
		err = json.Unmarshal(encoded, &result)
		return result, err
	}
	conductor := &Conductor{Crowd: c, failed: map[int]bool{}, outages: map[PartID]int{}, meeting: []Role{Storage, Device}}
	go conductor.logBulletins(ctx)
	if err := conductor.form(ctx); err != nil {
		return result, err
	}
	conductor.meeting = slices.DeleteFunc(conductor.meeting, func(role Role) bool { return script.of(role) == nil })
	if result, err = script.Conduct(ctx, conductor); err != nil {
		return result, err
	}
	encoded, _ := json.Marshal(result) // it is plain data, whose embedded parts gob would leave out
	if err := Post(ctx, &c, "result", encoded); err != nil {
		return result, err
	}
	for _, machine := range c.Layout.otherMachines() {
		if _, err := Await[bool](ctx, &c, "left/"+machine); err != nil {
			return result, fmt.Errorf("hand the result to %s: %w", machine, err)
		}
	}
	return result, nil
}
