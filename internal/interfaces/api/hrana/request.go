package hrana

// maxCondDepth bounds the recursion in reading and evaluating a condition. Clients nest two or three deep.
const maxCondDepth = 32

// ParsePipeline decodes an untrusted request.
func ParsePipeline(data []byte) (Pipeline, error) {
	var (
		r reader
		p Pipeline
	)
	r.start(data, maxElements)
	for key := range r.fields {
		switch string(key) {
		case "baton":
			p.Baton = r.string()
		case "requests":
			p.Requests = make([]Request, 0, 2)
			for range r.elements {
				p.Requests = append(p.Requests, r.request())
			}
		default:
			r.skip()
		}
	}
	if p.Requests == nil {
		r.failf(`"requests" is missing`)
	}
	return p, r.finish()
}

// ParseCursor decodes an untrusted request.
func ParseCursor(data []byte) (Cursor, error) {
	var (
		r reader
		c Cursor
	)
	r.start(data, maxElements)
	for key := range r.fields {
		switch string(key) {
		case "baton":
			c.Baton = r.string()
		case "batch":
			c.Steps = r.batch()
		default:
			r.skip()
		}
	}
	if c.Steps == nil {
		r.failf(`"batch" is missing`)
	}
	return c, r.finish()
}

func (r *reader) request() (q Request) {
	var hasSQL, hasStmt bool
	for key := range r.fields {
		switch string(key) {
		case "type":
			q.Op = oneOf(r, "request type", ops)
		case "stmt":
			q.Stmt, hasStmt = r.stmt(), true
		case "batch":
			q.Steps = r.batch()
		case "sql":
			q.Stmt.SQL, hasSQL = r.string(), true
		case "sql_id":
			q.Stmt.ID, q.Stmt.HasID = r.int32(), true
		default:
			r.skip()
		}
	}
	switch hasID := q.Stmt.HasID; {
	case q.Op == "":
		r.failf(`a request needs a "type"`)
	case q.Op == Execute && !hasStmt:
		r.failf(`execute needs a "stmt"`)
	case q.Op == Batch && q.Steps == nil:
		r.failf(`batch needs a "batch"`)
	case (q.Op == Sequence || q.Op == Describe) && hasSQL == hasID:
		r.failf(`%s needs exactly one of "sql" and "sql_id"`, q.Op)
	case q.Op == StoreSQL && (!hasSQL || !hasID):
		r.failf(`store_sql needs "sql" and "sql_id"`)
	case q.Op == CloseSQL && !hasID:
		r.failf(`close_sql needs "sql_id"`)
	}
	return q
}

func (r *reader) stmt() (s Stmt) {
	hasSQL := false
	for key := range r.fields {
		switch string(key) {
		case "sql":
			s.SQL, hasSQL = r.string(), true
		case "sql_id":
			s.ID, s.HasID = r.int32(), true
		case "args":
			s.Args = r.values()
		case "named_args":
			s.Named = r.namedArgs()
		case "want_rows":
			s.NoRows = !r.bool()
		default:
			r.skip()
		}
	}
	if hasSQL == s.HasID {
		r.failf(`a statement needs exactly one of "sql" and "sql_id"`)
	}
	return s
}

func (r *reader) namedArgs() (named map[string]any) {
	for range r.elements {
		var (
			name     string
			value    any
			hasValue bool
		)
		for key := range r.fields {
			switch string(key) {
			case "name":
				name = r.string()
			case "value":
				value, hasValue = r.value(), true
			default:
				r.skip()
			}
		}
		if name == "" || !hasValue {
			r.failf(`a named argument needs a "name" and a "value"`)
		}
		if named == nil {
			named = map[string]any{}
		}
		named[name] = value
	}
	return named
}

func (r *reader) batch() []Step {
	steps := make([]Step, 0, 6)
	for key := range r.fields {
		if string(key) != "steps" {
			r.skip()
			continue
		}
		for range r.elements {
			steps = append(steps, r.step())
		}
	}
	return steps
}

func (r *reader) step() (s Step) {
	hasStmt := false
	for key := range r.fields {
		switch string(key) {
		case "stmt":
			s.Stmt, hasStmt = r.stmt(), true
		case "condition":
			s.If = r.cond(maxCondDepth)
		default:
			r.skip()
		}
	}
	if !hasStmt {
		r.failf(`a step needs a "stmt"`)
	}
	return s
}

func (r *reader) cond(depth int) (c Cond) {
	if depth == 0 {
		r.failf("conditions are nested over %d deep", maxCondDepth)
		return c
	}
	step := int32(-1)
	for key := range r.fields {
		switch string(key) {
		case "type":
			c.Kind = oneOf(r, "condition type", condKinds)
		case "step":
			step = r.int32()
		case "cond":
			c.Of = []Cond{r.cond(depth - 1)}
		case "conds":
			for range r.elements {
				c.Of = append(c.Of, r.cond(depth-1))
			}
		default:
			r.skip()
		}
	}
	switch {
	case c.Kind == Always:
		r.failf(`a condition needs a "type"`)
	case c.Kind == Not && len(c.Of) != 1:
		r.failf(`the condition "not" needs one "cond"`)
	case c.Kind == StepOK || c.Kind == StepFailed:
		if c.Step = int(step); step < 0 {
			r.failf(`the condition %q needs a "step"`, c.Kind)
		}
	}
	return c
}

// AppendPipeline encodes p. It fails only for an argument that is not a SQL value.
func AppendPipeline(dst []byte, p Pipeline) ([]byte, error) {
	var w writer
	w.Buf = dst
	w.raw(`{"baton":`)
	w.optional(p.Baton)
	w.raw(`,"requests":[`)
	for i := range p.Requests {
		w.separate(i)
		w.request(&p.Requests[i])
	}
	w.raw(`]}`)
	return w.Buf, w.err
}

func (w *writer) request(q *Request) {
	w.raw(`{"type":`)
	w.string(string(q.Op))
	switch q.Op {
	case Execute:
		w.raw(`,"stmt":`)
		w.stmt(&q.Stmt)
	case Batch:
		w.raw(`,"batch":{"steps":[`)
		for i := range q.Steps {
			w.separate(i)
			w.step(&q.Steps[i])
		}
		w.raw(`]}`)
	case StoreSQL:
		w.raw(`,"sql":`)
		w.string(q.Stmt.SQL)
		fallthrough
	case Sequence, Describe, CloseSQL:
		w.raw(`,`)
		w.source(&q.Stmt)
	}
	w.raw(`}`)
}

// source writes the field that gives a statement's text.
func (w *writer) source(s *Stmt) {
	if s.HasID {
		w.raw(`"sql_id":`)
		w.Int32(s.ID)
	} else {
		w.raw(`"sql":`)
		w.string(s.SQL)
	}
}

func (w *writer) stmt(s *Stmt) {
	w.raw(`{`)
	w.source(s)
	if len(s.Args) > 0 {
		w.raw(`,"args":`)
		w.values(s.Args)
	}
	if len(s.Named) > 0 {
		w.raw(`,"named_args":[`)
		i := 0
		for name, value := range s.Named {
			w.separate(i)
			w.raw(`{"name":`)
			w.string(name)
			w.raw(`,"value":`)
			w.value(value)
			w.raw(`}`)
			i++
		}
		w.raw(`]`)
	}
	if s.NoRows {
		w.raw(`,"want_rows":false`)
	}
	w.raw(`}`)
}

func (w *writer) step(s *Step) {
	w.raw(`{"stmt":`)
	w.stmt(&s.Stmt)
	if s.If.Kind != Always {
		w.raw(`,"condition":`)
		w.cond(&s.If)
	}
	w.raw(`}`)
}

func (w *writer) cond(c *Cond) {
	w.raw(`{"type":`)
	w.string(string(c.Kind))
	switch c.Kind {
	case StepOK, StepFailed:
		w.raw(`,"step":`)
		w.Int(c.Step)
	case Not:
		w.raw(`,"cond":`)
		w.cond(&c.Of[0])
	case And, Or:
		w.raw(`,"conds":[`)
		for i := range c.Of {
			w.separate(i)
			w.cond(&c.Of[i])
		}
		w.raw(`]`)
	}
	w.raw(`}`)
}
