package load

import (
	"context"

	"github.com/strandline/strandline/mobile"
)

// Mobile reaches a strand through the bindings for phones. Those take no context, so calls end with the node's timeout.
type Mobile struct {
	Strand *mobile.Strand
	// Remote runs its interactive transactions on a storage device.
	Remote bool
}

// Batch implements DB.
func (m Mobile) Batch(_ context.Context, statements []Statement) error {
	batch := mobile.NewBatch()
	for _, s := range statements {
		batch.Add(forMobile(s))
	}
	_, err := m.Strand.Commit(batch)
	return err
}

// Update implements DB.
func (m Mobile) Update(_ context.Context, fn func(Tx) error) error {
	update := m.Strand.Update
	if m.Remote {
		update = m.Strand.UpdateRemotely
	}
	_, err := update(mobileBody(fn))
	return err
}

// Query implements DB with a fresh read, of integers and text.
func (m Mobile) Query(_ context.Context, query Statement) ([][]any, error) {
	result, err := m.Strand.Query(forMobile(query), mobile.ReadFresh)
	if err != nil {
		return nil, err
	}
	rows := make([][]any, result.RowCount())
	for i := range rows {
		rows[i] = make([]any, result.ColumnCount())
		for column := range rows[i] {
			if rows[i][column], err = result.Integer(i, column); err != nil {
				rows[i][column], err = result.Text(i, column)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return rows, nil
}

// forMobile binds the two kinds of argument that payments have.
func forMobile(s Statement) *mobile.Statement {
	statement := mobile.NewStatement(s.SQL)
	for _, arg := range s.Args {
		if text, ok := arg.(string); ok {
			statement.BindText(text)
		} else {
			statement.BindInteger(arg.(int64))
		}
	}
	return statement
}

type mobileBody func(Tx) error

func (fn mobileBody) Run(tx *mobile.Tx) error { return fn(mobileTx{tx}) }

type mobileTx struct{ tx *mobile.Tx }

func (t mobileTx) Read(query Statement) (int64, error) {
	result, err := t.tx.Run(forMobile(query))
	if err != nil {
		return 0, err
	}
	return result.Integer(0, 0)
}

func (t mobileTx) Insert(insert Statement) (int64, error) {
	result, err := t.tx.Run(forMobile(insert))
	if err != nil {
		return 0, err
	}
	return result.LastInsertID(), nil
}

func (t mobileTx) Finish(statements []Statement) error {
	for _, s := range statements {
		if _, err := t.tx.Run(forMobile(s)); err != nil {
			return err
		}
	}
	return nil
}
