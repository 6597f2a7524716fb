package message

import "strings"

// Address is one address of an envelope. A nil is sent as NIL. Without a Host it marks
// the start of the group named in Mailbox, or, without that too, the group's end.
type Address struct{ Name, Route, Mailbox, Host *string }

// What stands in for the pieces of a broken address, as a NIL there would mean a group.
// Mail clients know these spellings from Dovecot.
const (
	missingMailbox = "MISSING_MAILBOX"
	missingHost    = "MISSING_DOMAIN"
	invalidRoute   = "INVALID_ROUTE"
	syntaxError    = "SYNTAX_ERROR"
)

// parseAddresses reads an address list (RFC 5322, sections 3.4 and 4.4) as far as it makes sense.
// Unlike net/mail it keeps groups, routes and encoded words, which an envelope shows.
func parseAddresses(value string) []Address {
	var list []Address
	for l := newLexer(value); !l.done(); {
		start := l
		if name, ok := l.phrase(); ok && l.accept(':') {
			list = append(list, Address{Mailbox: &name})
			for !l.done() && !l.at(';') {
				if list = append(list, l.mailbox()); !l.accept(',') {
					break
				}
			}
			list = append(list, Address{})
			l.accept(';')
		} else {
			l = start
			list = append(list, l.mailbox())
		}
		if !l.accept(',') {
			break
		}
	}
	return list
}

// mailbox takes "name <local@host>" or "local@host (name)".
func (l *lexer) mailbox() Address {
	var a Address
	start := *l
	name, ok := l.phrase()
	if ok && l.accept('<') {
		a.Name = unlessEmpty(squeeze(name))
		if !l.angleAddress(&a) {
			a.Host = new(syntaxError)
		}
	} else {
		afterName := *l
		*l = start
		l.comment = ""
		l.addressSpec(&a)
		a.Name = unlessEmpty(squeeze(l.comment))
		if ok && a.Host == nil && strings.Contains(name, " ") { // a name alone
			*l, a = afterName, Address{Name: new(squeeze(name))}
		}
	}
	if a.Mailbox == nil {
		a.Mailbox = new(missingMailbox)
	}
	if a.Host == nil {
		a.Host = new(missingHost)
	}
	return a
}

// angleAddress takes what follows "<".
func (l *lexer) angleAddress(a *Address) bool {
	if l.at('@') {
		var hops []string
		for l.accept('@') {
			host, _ := l.domain()
			hops = append(hops, "@"+host)
			for l.accept(',') {
			}
		}
		a.Route = new(strings.Join(hops, ","))
		if !l.accept(':') {
			a.Route = new(invalidRoute)
		}
	}
	if l.accept('>') {
		return true
	}
	return l.addressSpec(a) && l.accept('>')
}

// addressSpec takes "local@host", and reports whether it has a sound local part and no unsound host.
func (l *lexer) addressSpec(a *Address) bool {
	var local strings.Builder
	for dotted := true; dotted || l.at('.'); {
		word, ok := l.word(phraseEnds) // dots may stand anywhere: some carriers hand out such addresses
		if !ok {
			break
		}
		local.WriteString(word)
		a.Mailbox, dotted = new(local.String()), strings.HasSuffix(word, ".")
	}
	if l.accept('@') {
		host, ok := l.domain()
		if !ok {
			return false
		}
		a.Host = &host
	}
	return a.Mailbox != nil
}

func (l *lexer) domain() (string, bool) {
	if l.at('[') {
		n := strings.IndexByte(l.rest, ']') + 1
		literal := l.rest[:n]
		l.pass(n)
		return literal, n > 0
	}
	var labels []string
	for {
		label := l.run(atomEnds)
		if labels = append(labels, label); label == "" || !l.accept('.') {
			return strings.Join(labels, "."), label != ""
		}
	}
}

// phrase takes a display name, which may be empty.
func (l *lexer) phrase() (string, bool) {
	var words []string
	for {
		quoted := l.at('"')
		word, ok := l.word(phraseEnds)
		if !ok {
			return strings.Join(words, " "), !quoted
		}
		words = append(words, word)
	}
}

// formatAddresses writes a list as text, to be searched.
func formatAddresses(list []Address) string { return formatQuoted(list, "") }

// formatQuoted puts each name between two quotes.
func formatQuoted(list []Address, quote string) string {
	var out strings.Builder
	separator := ""
	for _, a := range list {
		switch {
		case a.Mailbox == nil:
			out.WriteString(";")
			separator = ", "
		case a.Host == nil:
			out.WriteString(separator + *a.Mailbox + ":")
			separator = " "
		default:
			out.WriteString(separator)
			if a.Name != nil {
				out.WriteString(quote + *a.Name + quote + " ")
			}
			out.WriteString("<" + *a.Mailbox + "@" + *a.Host + ">")
			separator = ", "
		}
	}
	return out.String()
}

func unlessEmpty(s string) *string {
	if s == "" {
		return nil
	}
	return &s
}
