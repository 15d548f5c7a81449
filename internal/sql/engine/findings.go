package engine

// A first payment asks about ten questions of its schema, and compiling those takes longer than loading the schema.
// Their answers take a 300th of a connection's memory. So they outlast the connection, when it is given another schema.

// findings are what the engine has looked up in a schema. Like compiled statements, they follow from its pages.
type findings struct {
	tables     map[string]*table
	quarantine quarantineCache
	// namesPrivate says whether any view or trigger names a private table. It is nil until that has been looked up.
	namesPrivate *bool
	privateViews []string
	named        []namedRoots
}

func newFindings() findings { return findings{tables: map[string]*table{}} }

// maxShelvedPages bounds the schemas on the shelf, whose text is larger than their findings.
const maxShelvedPages = 16 << 10

// shelf holds the findings of the schemas that have lost their connections. The pool's lock guards it.
type shelf struct {
	bySchema map[schemaName]findings
	pages    int
}

// put takes the findings of a connection that is clean, and is about to forget them or be closed.
func (s *shelf) put(c *conn) {
	_, has := s.bySchema[c.schema.name]
	// A quarantine is also a setting of SQLite's, which only looking it up makes.
	if has || c.schema.partial || len(c.quarantine.list) > 0 {
		return
	}
	if s.bySchema == nil || s.pages >= maxShelvedPages {
		*s = shelf{bySchema: map[schemaName]findings{}}
	}
	s.bySchema[c.schema.name], s.pages = c.findings, s.pages+c.schema.pages()
	c.findings = newFindings()
}

// restore gives a connection that has just loaded its schema the findings of that, if there are any.
func (s *shelf) restore(c *conn) {
	if found, has := s.bySchema[c.schema.name]; has && !c.schema.partial {
		delete(s.bySchema, c.schema.name)
		c.findings, s.pages = found, s.pages-c.schema.pages()
	}
}
