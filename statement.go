package strandline

// Statement is one SQL statement and its arguments.
//
// An argument is nil, an integer, a float, a bool, a string, a []byte, a time.Time (stored as RFC 3339 text),
// a pointer to one of these, or a driver.Valuer.
type Statement struct {
	SQL string `json:"sql"`
	// Args binds parameters by position.
	Args []any `json:"args,omitempty"`
	// Named binds parameters by name, with or without their :, @ or $ prefix.
	Named map[string]any `json:"named,omitempty"`
}

// SQL makes a [Statement]. An argument made by sql.Named binds by name.
func SQL(text string, args ...any) Statement { return Statement{SQL: text, Args: args} }

// Script splits text into statements, keeping triggers whole.
func Script(text string) ([]Statement, error) { return nil, errUnwired }

// Description says what a statement would take and give, without running it.
type Description struct {
	Columns []Column `json:"columns"`
	// Params names the parameters in order, with their prefix. An anonymous one is "".
	Params   []string `json:"params"`
	ReadOnly bool     `json:"read_only"`
	Explain  bool     `json:"explain"`
}
