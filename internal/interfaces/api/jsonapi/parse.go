package jsonapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/go-faster/jx"

	"github.com/strandline/strandline/internal/basics/failure"
)

// A decoded statement or value takes many times the memory of its shortest text, so their numbers are bounded too.
const (
	MaxStatements = 500_000
	MaxValues     = 2_000_000
)

var (
	errStatements = failure.New(failure.TooLarge, "the request has over %d statements; split it", MaxStatements)
	errValues     = failure.New(failure.TooLarge, "the request has over %d arguments; split it", MaxValues)
	errTrailing   = errors.New("text after the end of the message")
)

// Parse decodes an untrusted request, and keeps nothing of data. No text is the zero request, and a misspelt field is an error.
func Parse(data []byte, request any) error {
	if len(bytes.TrimSpace(data)) == 0 {
		return nil
	}
	if t, ok := request.(*Transaction); ok {
		return t.parse(data)
	}
	return parseStrictly(data, request)
}

func parseStrictly(data []byte, request any) error {
	d := json.NewDecoder(bytes.NewReader(data))
	d.DisallowUnknownFields()
	if err := d.Decode(request); err != nil {
		return err
	}
	if _, err := d.Token(); !errors.Is(err, io.EOF) {
		return errTrailing
	}
	return nil
}

// parse reads the statements in one pass, since they may be large and every payment has some. It leaves the other
// fields to package json, which would copy the statements three times.
func (t *Transaction) parse(data []byte) error {
	var own Statement
	var others map[string]json.RawMessage
	d, budget := jx.GetDecoder(), valueBudget(MaxValues)
	defer jx.PutDecoder(d)
	d.ResetBytes(data)
	err := eachField(d, func(name string) error {
		if name == "statements" {
			return t.parseStatements(d, &budget)
		}
		known, err := own.parseField(d, name, &budget)
		if known {
			return err
		}
		if others == nil {
			others = map[string]json.RawMessage{}
		} else if len(others) > maxOtherFields {
			return errors.New("too many fields")
		}
		raw, err := d.Raw()
		others[name] = json.RawMessage(raw)
		return err
	})
	if err != nil {
		return err
	}
	if d.Skip() != io.EOF { //nolint:errorlint // a wrapped EOF comes from inside a further value
		return errTrailing
	}
	if t.SQL, t.Args, t.Named = own.SQL, own.Args, own.Named; others == nil {
		return nil
	}
	rest, err := json.Marshal(others)
	if err != nil {
		return err
	}
	if err = parseStrictly(rest, t); err == nil && others["key"] != nil && t.Key == "" {
		return errors.New(`"key" is empty: give a key, or leave it out`)
	}
	return err
}

// maxOtherFields is more fields than a Transaction has.
const maxOtherFields = 32

func (t *Transaction) parseStatements(d *jx.Decoder, budget *valueBudget) error {
	t.Statements = make([]Statement, 0, 4)
	return d.Arr(func(d *jx.Decoder) error {
		if len(t.Statements) == MaxStatements {
			return errStatements
		}
		t.Statements = append(t.Statements, Statement{})
		return eachField(d, func(name string) error {
			known, err := t.Statements[len(t.Statements)-1].parseField(d, name, budget)
			if !known {
				return fmt.Errorf("unknown field %.40q", name)
			}
			return err
		})
	})
}

func (s *Statement) parseField(d *jx.Decoder, name string, budget *valueBudget) (known bool, err error) {
	switch name {
	case "sql":
		s.SQL, err = d.Str()
	case "args":
		s.Args, err = budget.values(d, nil)
	case "named":
		s.Named, err = budget.named(d)
	default:
		return false, nil
	}
	return true, err
}

// eachField walks an object as package json would: names in any case, and null as absent.
func eachField(d *jx.Decoder, field func(name string) error) error {
	if d.Next() == jx.Null {
		return d.Null()
	}
	return d.Obj(func(d *jx.Decoder, name string) error {
		if d.Next() == jx.Null {
			return d.Null()
		}
		return field(strings.ToLower(name))
	})
}
