package main

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"syscall/js"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/device/light"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/migration"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
	"github.com/strandline/strandline/internal/strands/join"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/transactions/txn/live"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// deviceOperations are those that need a device that has joined.
var deviceOperations = map[string]func(*light.Device, call) (any, error){
	"read": read, "run": run, "transaction": transact, "watch": watch, "watchOutbox": watchOutbox, "invite": issue, "follow": follow, "migrate": migrate,
	"queue": func(d *light.Device, c call) (any, error) {
		return d.Queue(c.ctx, c.key(), timeIn(c.args, "expires"), statementsIn(c.args)...)
	},
	"outbox": func(d *light.Device, _ call) (any, error) {
		writes, err := d.Outbox().List()
		return writesTo(d, writes), err
	},
	"outboxEntry": func(d *light.Device, c call) (any, error) {
		w, err := d.Outbox().Get(textIn(c.args, "id"))
		return writeTo(d, w), err
	},
	"verdict": func(d *light.Device, c call) (any, error) {
		w, err := d.Outbox().Await(c.ctx, textIn(c.args, "id"))
		return writeTo(d, w), err
	},
	"cancel": func(d *light.Device, c call) (any, error) { return nil, d.Outbox().Cancel(c.ctx, textIn(c.args, "id")) },
	"dismiss": func(d *light.Device, c call) (any, error) {
		return nil, d.Outbox().Dismiss(c.ctx, textIn(c.args, "id"))
	},
	"revoke": func(d *light.Device, c call) (any, error) {
		return d.Change(c.ctx, c.key(), roster.Revoke(textIn(c.args, "id")))
	},
	"remove": func(d *light.Device, c call) (any, error) {
		who := textIn(c.args, "who")
		if who == roster.Self { // which would remove the whole member, for an argument that was only forgotten
			return nil, failure.New(failure.Invalid, "say which member or device to remove")
		}
		left, err := d.Remove(c.ctx, c.key(), who, !c.args.Get("revokeKeys").Equal(js.ValueOf(false)))
		keyTo := func(k roster.KeyLeft) object { return object{"id": k.ID, "device": k.Device, "made": timeTo(k.Made)} }
		return object{"recoveryKeys": listTo(left.RecoveryKeys, keyTo), "replacedBy": unlessZero(left.ReplacedBy)}, err
	},
	"rename": func(d *light.Device, c call) (any, error) {
		return d.Change(c.ctx, c.key(), roster.Rename(textIn(c.args, "who"), textIn(c.args, "name")))
	},
	"leave":   func(d *light.Device, c call) (any, error) { return nil, d.Leave(c.ctx, c.key()) },
	"delete":  func(d *light.Device, c call) (any, error) { return nil, d.Delete(c.ctx) },
	"members": members,
	"grant": func(d *light.Device, c call) (any, error) {
		can, err := caps.ParseInput(textIn(c.args, "can"))
		if err != nil {
			return nil, err
		}
		return d.Change(c.ctx, c.key(), roster.Grant(textIn(c.args, "who"), can))
	},
	"nameDevice": func(d *light.Device, c call) (any, error) {
		return d.Change(c.ctx, c.key(), roster.NameDevice(textIn(c.args, "who"), textIn(c.args, "name")))
	},
	"eraseNames": func(d *light.Device, c call) (any, error) {
		return d.Change(c.ctx, c.key(), roster.EraseNames(textIn(c.args, "who")))
	},
	"draftRecoveryKey": func(d *light.Device, _ call) (any, error) {
		id, _ := d.Strand()
		return invite.NewRecoveryKey(id).String(), nil
	},
	"recoveryKey": func(d *light.Device, c call) (any, error) {
		l, err := d.CommitRecoveryKey(c.ctx, textIn(c.args, "key"))
		if err != nil {
			return nil, err
		}
		return object{"id": invite.PersonalID(l.Strand, l.ID()), "key": textIn(c.args, "key"), "address": l.Address()}, nil
	},
	"setPushAddress": func(d *light.Device, c call) (any, error) {
		op, err := roster.SetPushAddress(textIn(c.args, "url"), textIn(c.args, "key"))
		if err != nil {
			return nil, err
		}
		return d.Change(c.ctx, c.key(), op)
	},
	"forget": func(d *light.Device, c call) (any, error) {
		return nil, d.Live().Forget(textIn(c.args, "name"))
	},
	"expect": func(d *light.Device, _ call) (any, error) {
		d.Expect()
		return nil, nil
	},
	"networkChanged": func(d *light.Device, _ call) (any, error) {
		d.NetworkChanged()
		return nil, nil
	},
}

// key gives every one-shot write one, so that its tab can repeat it to another worker.
func (c call) key() string { return cmp.Or(textIn(c.args, "key"), wire.AutomaticKey+c.automaticKey) }

func mayWrite(statements []programs.Statement) bool {
	return slices.ContainsFunc(statements, func(s programs.Statement) bool { return sqltext.Writes(s.SQL) })
}

// finalCodes gives, for each operation that changes something, the failures of a repeat that hold for the first attempt too.
// A key gives both one verdict. Without one, only what is wrong with the request itself does.
var finalCodes = map[string][]failure.Code{
	"run": verdicts, "queue": verdicts, "remove": verdicts, "revoke": verdicts, "invite": verdicts, "setPushAddress": verdicts,
	"rename": verdicts, "eraseNames": verdicts, "leave": verdicts, "grant": verdicts, "nameDevice": verdicts,
	"create": {failure.Invalid}, "delete": {failure.Forbidden}, "return": join.Verdicts,
	"migrate": {failure.Invalid}, "recoveryKey": {failure.InviteInvalid}, "cancel": nil, "join": join.Verdicts,
}

var verdicts = []failure.Code{failure.Rejected, failure.SQL, failure.Forbidden, failure.Invalid, failure.InviteUsed, failure.Undone, failure.MaybeUndone, failure.Spent}

// doubtIfRepeated words the failure of a change that an earlier worker may have made.
func (c call) doubtIfRepeated(op string, err error) error {
	if err == nil || !c.again || errors.Is(err, failure.UnknownOutcome) {
		return err
	}
	final, changes := finalCodes[op]
	if !changes || slices.Contains(final, failure.From(err).Code) || op == "run" && !mayWrite(statementsIn(c.args)) {
		return err
	}
	return failure.New(failure.UnknownOutcome, "the tab that was making the change has gone, and it may have been made. To ask again failed: %v", err)
}

func resultsTo(reply light.Reply) []any {
	return listTo(reply.Results, func(r programs.Result) object { return resultTo(r, reply.Position) })
}

func read(d *light.Device, c call) (any, error) {
	reply, err := d.Read(c.ctx, statementsIn(c.args)...)
	for i := 0; err == nil && i < len(reply.Results); i++ {
		err = failure.AtStatement(programs.CheckText(reply.Results[i].Rows), i+1)
	}
	if err != nil {
		return nil, err
	}
	return resultsTo(reply), d.Live().Reach(c.ctx, reply.Position)
}

func run(d *light.Device, c call) (any, error) {
	statements := statementsIn(c.args)
	if !mayWrite(statements) {
		return read(d, c)
	}
	reply, err := d.Commit(c.ctx, c.key(), statements...)
	if err == nil && slices.ContainsFunc(reply.Results, func(r programs.Result) bool { return len(r.Columns) > 0 }) {
		if err := d.Live().ReachOrDrop(c.ctx, reply.Position); err != nil {
			return nil, failure.New(failure.UnknownOutcome, "the write has committed at position %d, but its rows can't be shown: %v", reply.Position, err)
		}
	}
	return resultsTo(reply), err
}

func members(d *light.Device, c call) (any, error) {
	r, err := d.Roster(c.ctx)
	if err != nil {
		return nil, err
	}
	devices := map[string][]any{}
	for v := range r.Devices.All() {
		devices[v.Member] = append(devices[v.Member], object{
			"id": v.ID.String(), "name": v.Name, "joined": timeTo(v.Joined), "storage": v.Storage, "host": v.Host, "noCopy": v.NoCopy,
			"removed": v.Removed, "hasKey": len(v.OpenKeys()) > 0,
		})
	}
	return listTo(slices.Collect(r.Members.All()), func(m roster.Member) object {
		return object{"id": m.ID, "name": m.Name, "can": m.Caps.String(), "removed": m.Removed, "devices": devices[m.ID]}
	}), nil
}

func filesIn(args js.Value) []migration.File {
	return listIn(args, "files", func(v js.Value) migration.File { return migration.File{Name: textIn(v, "name"), SQL: textIn(v, "sql")} })
}

func migrate(d *light.Device, c call) (any, error) {
	version, applied, err := d.Migrate(c.ctx, filesIn(c.args))
	return object{"version": version, "applied": listTo(applied, strings.Clone)}, err
}

func watch(d *light.Device, c call) (any, error) {
	var altered error
	err := d.Live().Watch(c.ctx, statementOf(c.args.Get("statement")), textIn(c.args, "keep"), func(a live.Answer) bool {
		event := object{"trouble": failureTo(a.Trouble)}
		if a.Result != nil {
			if err := programs.CheckText(a.Result.Rows); err == nil {
				result := resultTo(*a.Result, a.Position)
				result["stale"], event["result"] = a.Stale, result
			} else if !a.Stale { // a kept result must not end the watch that would replace it
				altered = err
				return false
			}
		}
		_, err := c.tell(event)
		return err == nil
	})
	return nil, cmp.Or(altered, err)
}

func watchOutbox(d *light.Device, c call) (any, error) {
	return nil, d.Outbox().Watch(c.ctx, func(writes []outbox.Write) bool {
		_, err := c.tell(writesTo(d, writes))
		return err == nil
	})
}

// errRolledBack stands for whatever the tab's function has thrown.
var errRolledBack = errors.New("rolled back")

// transact runs a function that is in the tab, which responds to each event with its next step.
// It returns the position of the commit, or nothing after a rollback.
func transact(d *light.Device, c call) (_ any, err error) {
	c.ctx = courier.WithOneSearch(c.ctx)
	o := txn.Options{Declared: true, ReadOnly: c.args.Get("readOnly").Truthy(), Key: textIn(c.args, "key")}.Careful()
	var refusal error
	attempt := func(t *txn.Tx) (txn.Receipt, error) {
		defer t.Close()
		refusal = takeSteps(d, c, t)
		return t.FinishAfter(c.ctx, &refusal)
	}
	var receipt txn.Receipt
	var t *txn.Tx
	if !c.args.Get("once").Truthy() {
		receipt, err = d.Transactions().Retry(c.ctx, o, attempt)
	} else if t, err = d.Transactions().Begin(c.ctx, o); err == nil {
		receipt, err = attempt(t)
	}
	if err = cmp.Or(err, refusal); errors.Is(err, errRolledBack) {
		return js.Undefined(), nil
	}
	return receipt.Position, err
}

// takeSteps runs one attempt's statements. It returns nil if the tab then asks to commit.
func takeSteps(d *light.Device, c call, t *txn.Tx) error {
	var reached uint64
	for event := (object{"begun": true}); ; {
		step, err := c.tell(event)
		switch {
		case err != nil:
			return err
		case step.Get("commit").Truthy():
			return nil
		case !step.Get("commit").IsUndefined():
			return errRolledBack
		}
		result, err := guarded(func() (any, error) { return runStep(c.ctx, t, statementOf(step.Get("statement"))) })
		if position := t.Stamp().Position; position != reached {
			if err := d.Live().Reach(c.ctx, position); err != nil {
				return err
			}
			reached = position
		}
		event = object{"result": result, "failure": failureTo(err)}
	}
}

// runStep withholds the row id, since to take it would make any two inserts conflict.
func runStep(ctx context.Context, t *txn.Tx, s programs.Statement) (any, error) {
	if err := t.RolledBack(); err != nil {
		return nil, err
	}
	r, err := t.Run(ctx, s)
	if err == nil && !sqltext.Writes(s.SQL) {
		err = programs.CheckText(r.Rows)
	}
	if err != nil {
		return nil, err
	}
	count, err := t.RowsAffected(ctx, r)
	return resultTo(programs.Result{Columns: r.Columns, Rows: r.Rows, RowsAffected: count}, t.Stamp().Position), err
}
