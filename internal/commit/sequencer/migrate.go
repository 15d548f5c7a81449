package sequencer

import (
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/migration"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster"
)

// program is what the engine runs for a job.
func (j *job) program() []byte {
	if j.permit != nil {
		return j.permit.Program
	}
	return j.tx.GetProgram()
}

// permitMigration precedes each run of an application's migration in its place. So one that was on trial while another
// member applied it, or while the strand's key changed, is rejected.
func (h *head) permitMigration(program []byte, holds caps.Set) (*roster.Permit, error) {
	m, err := migration.Decode(program)
	if err != nil {
		return nil, err
	}
	rows, err := h.writer.Query(migration.VersionQuery)
	if err != nil {
		return nil, err
	}
	version := column[int64](rows[0], 0)
	switch next := h.roster.Migrations.Skipped.Next(version); {
	case next <= version && next == m.Version:
		permit, err := h.roster.PermitSkipped(m, holds, version)
		return h.checkSelects(permit, err)
	case next <= version:
		return nil, failure.New(failure.Rejected, "it follows version %d, and the strand's roles have had only %d migrations: an admin must migrate it first", m.Version-1, next-1)
	case next != m.Version:
		return nil, failure.New(failure.Rejected, "it follows version %d, and the strand's user_version is %d", m.Version-1, version)
	}
	permit, err := h.roster.PermitMigration(m, holds)
	if err == nil && len(permit.Unheld) > 0 {
		err = h.checkRevoked(permit.Unheld)
	}
	return h.checkSelects(permit, err)
}

func (h *head) checkSelects(permit roster.Permit, err error) (*roster.Permit, error) {
	if err == nil {
		err = h.roster.CheckSelects(permit, roster.Context{Seated: h.mayBeSeated, LevelOf: h.LevelOf})
	}
	return &permit, err
}

// hideMigration keeps a confined member from the rows and values of a migration, which has run with more than its rights.
// Even its own checks are worded for an admin.
func (h *head) hideMigration(j *job, o engine.Outcome) engine.Outcome {
	if j.permit == nil || !h.roster.IsConfined(j.from) {
		return o
	}
	if o.Results = nil; isVerdict(o.Err) {
		o.Err = failure.New(failure.From(o.Err).Code, "it has failed, and only a member with the read capability is told why")
	}
	return o
}

// checkRevoked refuses a revocation that names no table, since the right that was meant would stay.
func (h *head) checkRevoked(tables []string) error {
	rows, err := h.writer.Query("SELECT name FROM main.sqlite_schema WHERE type IN ('table', 'view')")
	if err != nil {
		return err
	}
	exists := map[string]bool{}
	for _, row := range rows {
		exists[caps.Fold(column[string](row, 0))] = true
	}
	for _, table := range tables {
		if !exists[table] {
			return failure.New(failure.Invalid, "revoking a right to %.60q would do nothing, since the role has none, and there is no such table or view", table)
		}
	}
	return nil
}

func (h *head) noteMigration(permit roster.Permit) error {
	return h.writer.System(func(s programs.System) error {
		done, err := h.roster.NoteMigration(s, permit, h.position)
		if err == nil {
			h.changeRoster(done)
		}
		return err
	})
}
