package sqltext

// NextOuter returns the next token that is outside any parentheses. A whole group counts as its closing one.
func (l *Lexer) NextOuter() Token {
	for depth := 0; ; {
		t := l.Next()
		if t.Is("(") {
			depth++
		} else if t.Is(")") {
			depth--
		}
		if depth <= 0 || t.Kind == TokenEnd {
			return t
		}
	}
}

// hasFrom reports whether the rest of an UPDATE has a FROM clause.
func hasFrom(l Lexer) bool {
	var last Token
	for t := l.NextOuter(); t.Kind != TokenEnd; last, t = t, l.NextOuter() {
		if t.Is("from") && !last.Is("distinct") {
			return true
		}
	}
	return false
}

// SkipExpression consumes one item of a list, and the comma or parenthesis that ends it.
func (l *Lexer) SkipExpression() {
	for !l.Accept(",") && !l.Accept(")") && l.NextOuter().Kind != TokenEnd {
		continue
	}
}

// selectsAll reports whether the rest of an INSERT starts as a copy of a whole table does.
func selectsAll(l Lexer) bool {
	if !l.Accept("select") {
		return false
	}
	l.Accept("all")
	return l.Accept("*") && l.Accept("from")
}
