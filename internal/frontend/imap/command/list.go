package command

// List is LIST (RFC 5258, 5819 and 6154), or LSUB.
type List struct {
	Reference string
	Patterns  []string
	Extended  bool // it used syntax that IMAP4rev1 lacks

	OnlySubscribed, OnlySpecial, Recursive bool // the selection options

	ShowSubscribed, ShowChildren bool // the return options
	Status                       []string
}

func (p *parser) list() (l List) {
	p.Space()
	if p.Peek() == '(' {
		l.Extended = true
		p.List(func() { p.selectionOption(&l) })
		p.Space()
	}
	if l.Recursive && !l.OnlySubscribed && !l.OnlySpecial {
		p.Fail("RECURSIVEMATCH needs another selection option")
	}
	l.Reference = p.AString()
	p.Space()
	pattern := func() {
		l.Patterns = append(l.Patterns, p.AString())
		p.limit(len(l.Patterns), maxPatterns, "patterns")
	}
	if p.Peek() == '(' {
		l.Extended = true
		p.nonEmpty(pattern)
	} else {
		pattern()
	}
	if p.Take(" RETURN ") {
		l.Extended = true
		p.List(func() { p.returnOption(&l) })
	}
	return l
}

func (p *parser) selectionOption(l *List) {
	switch p.Word() {
	case "SUBSCRIBED":
		l.OnlySubscribed, l.ShowSubscribed = true, true
	case "SPECIAL-USE":
		l.OnlySpecial = true
	case "RECURSIVEMATCH":
		l.Recursive = true
	case "REMOTE": // there are no remote folders
	default:
		p.Fail("Unknown LIST selection option")
	}
}

func (p *parser) returnOption(l *List) {
	switch p.Word() {
	case "SUBSCRIBED":
		l.ShowSubscribed = true
	case "CHILDREN":
		l.ShowChildren = true
	case "STATUS":
		l.Status = p.statusItems()
	case "SPECIAL-USE": // always shown
	default:
		p.Fail("Unknown LIST return option")
	}
}
