package engine

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/programs"
	"github.com/strandline/strandline/internal/sqltext"
)

// IsShortage is [failure.IsShortage].
//
//go:fix inline
func IsShortage(err error) bool { return failure.IsShortage(err) }

// IsPrivate is [sqltext.IsPrivate].
//
//go:fix inline
func IsPrivate(name string) bool { return sqltext.IsPrivate(name) }

// HasEffect is [sqltext.HasEffect].
//
//go:fix inline
func HasEffect(sql string) (count, rowID bool) { return sqltext.HasEffect(sql) }

// IsBlindWrite is [sqltext.IsBlindWrite].
//
//go:fix inline
func IsBlindWrite(sql string) bool { return sqltext.IsBlindWrite(sql) }

// Kind is [sqltext.Kind].
//
//go:fix inline
type Kind = sqltext.Kind

// Other is [sqltext.Other].
//
//go:fix inline
const Other = sqltext.Other

// Empty is [sqltext.Empty].
//
//go:fix inline
const Empty = sqltext.Empty

// BeginDeferred is [sqltext.BeginDeferred].
//
//go:fix inline
const BeginDeferred = sqltext.BeginDeferred

// BeginImmediate is [sqltext.BeginImmediate].
//
//go:fix inline
const BeginImmediate = sqltext.BeginImmediate

// BeginReadOnly is [sqltext.BeginReadOnly].
//
//go:fix inline
const BeginReadOnly = sqltext.BeginReadOnly

// Commit is [sqltext.Commit].
//
//go:fix inline
const Commit = sqltext.Commit

// Rollback is [sqltext.Rollback].
//
//go:fix inline
const Rollback = sqltext.Rollback

// Savepoint is [sqltext.Savepoint].
//
//go:fix inline
const Savepoint = sqltext.Savepoint

// ForeignKeysOff is [sqltext.ForeignKeysOff].
//
//go:fix inline
const ForeignKeysOff = sqltext.ForeignKeysOff

// ForeignKeysOn is [sqltext.ForeignKeysOn].
//
//go:fix inline
const ForeignKeysOn = sqltext.ForeignKeysOn

// Classify is [sqltext.Classify].
//
//go:fix inline
func Classify(sql string) sqltext.Kind { return sqltext.Classify(sql) }

// Split is [sqltext.Split].
//
//go:fix inline
func Split(script string) ([]string, error) { return sqltext.Split(script) }

// Cut is [sqltext.Cut].
//
//go:fix inline
func Cut(script string) (statements []string, starts []int) { return sqltext.Cut(script) }

// AsTyped is [sqltext.AsTyped].
//
//go:fix inline
func AsTyped(script string) string { return sqltext.AsTyped(script) }

// Complete is [sqltext.Complete].
//
//go:fix inline
func Complete(text string) bool { return sqltext.Complete(text) }

// EndsInside is [sqltext.EndsInside].
//
//go:fix inline
func EndsInside(text string) bool { return sqltext.EndsInside(text) }

// Inserts is [sqltext.Inserts].
//
//go:fix inline
func Inserts(sql string) bool { return sqltext.Inserts(sql) }

// Writes is [sqltext.Writes].
//
//go:fix inline
func Writes(sql string) bool { return sqltext.Writes(sql) }

// Session is [sqltext.Session].
//
//go:fix inline
type Session = sqltext.Session

// OnlyTunes is [sqltext.OnlyTunes].
//
//go:fix inline
func OnlyTunes(sql string) bool { return sqltext.OnlyTunes(sql) }

// LeavesState is [sqltext.LeavesState].
//
//go:fix inline
func LeavesState(sql string) bool { return sqltext.LeavesState(sql) }

// FormOf is [sqltext.FormOf].
//
//go:fix inline
func FormOf(sql string) uint64 { return sqltext.FormOf(sql) }

// Allowance is [programs.Allowance].
//
//go:fix inline
type Allowance = programs.Allowance

// WithAllowance is [programs.WithAllowance].
//
//go:fix inline
func WithAllowance(ctx context.Context, a Allowance) context.Context {
	return programs.WithAllowance(ctx, a)
}

// AllowanceOf is [programs.AllowanceOf].
//
//go:fix inline
func AllowanceOf(ctx context.Context) Allowance { return programs.AllowanceOf(ctx) }

// ShowedAll is [programs.ShowedAll].
//
//go:fix inline
func ShowedAll(program []byte) bool { return programs.ShowedAll(program) }

// Statement is [programs.Statement].
//
//go:fix inline
type Statement = programs.Statement

// Column is [programs.Column].
//
//go:fix inline
type Column = programs.Column

// Result is [programs.Result].
//
//go:fix inline
type Result = programs.Result

// Description is [programs.Description].
//
//go:fix inline
type Description = programs.Description

// Env is [programs.Env].
//
//go:fix inline
type Env = programs.Env

// OneShotOptions is [programs.OneShotOptions].
//
//go:fix inline
type OneShotOptions = programs.OneShotOptions

// System is [programs.System].
//
//go:fix inline
type System = programs.System

// MaxSQL is [programs.MaxSQL].
//
//go:fix inline
const MaxSQL = programs.MaxSQL

// MaxValue is [programs.MaxValue].
//
//go:fix inline
const MaxValue = programs.MaxValue

// MaxProgram is [programs.MaxProgram].
//
//go:fix inline
const MaxProgram = programs.MaxProgram

// MaxResult is [programs.MaxResult].
//
//go:fix inline
const MaxResult = programs.MaxResult

// OneShot is [programs.OneShot].
//
//go:fix inline
func OneShot(statements []Statement, o OneShotOptions) ([]byte, error) {
	return programs.OneShot(statements, o)
}

// DecodeOneShot is [programs.DecodeOneShot].
//
//go:fix inline
func DecodeOneShot(program []byte) ([]Statement, error) { return programs.DecodeOneShot(program) }

// CheckClock is [programs.CheckClock].
//
//go:fix inline
func CheckClock(program []byte, now time.Time) error { return programs.CheckClock(program, now) }

// Proxy is [programs.Proxy].
//
//go:fix inline
type Proxy = programs.Proxy

// NewProxy is [programs.NewProxy].
//
//go:fix inline
func NewProxy(env Env) *Proxy { return programs.NewProxy(env) }

// AppendDescription is [programs.AppendDescription].
//
//go:fix inline
func AppendDescription(b []byte, d Description) []byte { return programs.AppendDescription(b, d) }

// DecodeDescription is [programs.DecodeDescription].
//
//go:fix inline
func DecodeDescription(b []byte) (Description, error) { return programs.DecodeDescription(b) }

// Record is [programs.Record].
//
//go:fix inline
type Record = programs.Record

// MaxClockAhead is [programs.MaxClockAhead].
//
//go:fix inline
const MaxClockAhead = programs.MaxClockAhead

// MaxClockBehind is [programs.MaxClockBehind].
//
//go:fix inline
const MaxClockBehind = programs.MaxClockBehind

// DecodeResults is [programs.DecodeResults].
//
//go:fix inline
func DecodeResults(b []byte) ([]Result, error) { return programs.DecodeResults(b) }

// HashOfWork is [programs.HashOfWork].
//
//go:fix inline
func HashOfWork(program []byte) uint64 { return programs.HashOfWork(program) }

// HashesOfFailures is [programs.HashesOfFailures].
//
//go:fix inline
func HashesOfFailures(program []byte, n int) (hashes []uint64, last uint64) {
	return programs.HashesOfFailures(program, n)
}
