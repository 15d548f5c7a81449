package sqltext

// Definition is what the text of a CREATE, DROP or ALTER says about its object.
type Definition struct {
	Action      string // create, drop or alter
	ObjectType  string // as in sqlite_schema
	Object      string
	Subject     string // the table of a new index
	Conditional bool   // IF EXISTS or IF NOT EXISTS
	// ListsColumns says that it creates an ordinary table from a list of columns, and addsColumn that it is ADD COLUMN.
	ListsColumns, AddsColumn bool
	// Reparses says that it renames or drops something, for which SQLite parses every stored definition again.
	Reparses bool
	// Temporary is set by the text if it says so, and by the engine's conn.locate if the object turns out to be.
	Temporary bool
}

func (d *Definition) read(l *Lexer, action Token) {
	d.Action = action.Name()
	d.Temporary = l.Accept("temp") || l.Accept("temporary")
	virtual := l.Accept("virtual")
	l.Accept("unique")
	d.ObjectType = l.Next().Name()
	if d.Conditional = l.Accept("if"); d.Conditional {
		l.Accept("not")
		l.Accept("exists")
	}
	if d.Object = l.Next().Name(); l.Accept(".") {
		d.Temporary, d.Object = d.Temporary || d.Object == "temp", l.Next().Name()
	}
	if d.ObjectType == "index" && l.Accept("on") {
		d.Subject = l.Next().Name()
	}
	d.ListsColumns = d.Action == "create" && d.ObjectType == "table" && !virtual && l.Accept("(")
	d.Reparses = d.Action == "alter" && (l.Accept("rename") || l.Accept("drop"))
	d.AddsColumn = !d.Reparses && d.Action == "alter" && l.Accept("add") && !l.Accept("constraint") && !l.Accept("check")
	// The authorizer refuses these two in the temporary schema.
	d.Temporary = d.Temporary && !virtual && d.ObjectType != "trigger"
}

func (d Definition) createsTemporary() bool { return d.Temporary && d.Action == "create" }

// DropsTable returns the lasting table that the statement drops, or "".
func (d Definition) DropsTable() string {
	if d.Action != "drop" || d.ObjectType != "table" || d.Temporary {
		return ""
	}
	return d.Object
}
