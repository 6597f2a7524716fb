package command

import (
	"math"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/frontend/imap/wire"
)

type Search struct {
	Extended                   bool // it has RETURN (RFC 4731)
	Min, Max, All, Count, Save bool
	Charset                    string
	Key                        Key // an And
}

// KeyKind is a sort of test that SEARCH makes.
type KeyKind int

// Each kind names the fields of Key that it uses.
const (
	And        KeyKind = iota // Keys; without any, it matches all
	Or                        // Keys; without any, it matches none
	Not                       // Keys, one
	InSequence                // Set
	InUIDs                    // Set
	HasFlag                   // Text
	HasEmailID                // Text
	ByModSeq                  // Least, Most
	BySize                    // Least, Most
	ByDate                    // Least, Most, in Unix seconds
	BySentDate                // the same
	BySaveDate                // the same
	InEnvelope                // Field, Text
	InHeader                  // Field, Text
	InBody                    // Text
	InText                    // Text
)

// Key is a search key. The protocol's many keys come down to these few.
type Key struct {
	Kind        KeyKind
	Keys        []Key
	Set         wire.Set
	Field, Text string
	Least, Most int64 // both included
}

func not(k Key) Key { return Key{Kind: Not, Keys: []Key{k}} }

func (p *parser) search() Search {
	s := p.searchOptions()
	if s.Charset = "UTF-8"; p.Take("CHARSET") {
		s.Charset = p.argument()
		p.Space()
	}
	s.Key = p.allKeys()
	return s
}

// searchOptions reads the space after the command's name, and RETURN if that follows.
func (p *parser) searchOptions() (s Search) {
	p.Space()
	if p.Take("RETURN ") {
		s.Extended = true
		p.List(func() { p.searchOption(&s) })
		p.Space()
	}
	s.All = s.All || !(s.Min || s.Max || s.Count || s.Save)
	return s
}

func (p *parser) allKeys() (all Key) {
	for more := true; more; more = p.More() {
		all.Keys = append(all.Keys, p.key())
	}
	return all
}

func (p *parser) searchOption(s *Search) {
	switch p.Word() {
	case "MIN":
		s.Min = true
	case "MAX":
		s.Max = true
	case "ALL":
		s.All = true
	case "COUNT":
		s.Count = true
	case "SAVE":
		s.Save = true
	default:
		p.Fail("Unknown SEARCH return option")
	}
}

func (p *parser) key() (k Key) {
	p.keys++
	p.depth++
	defer func() { p.depth-- }()
	p.limit(p.keys, maxSearchKeys, "search keys")
	p.limit(p.depth, maxNesting, "levels of search keys")
	switch c := p.Peek(); {
	case c == '(':
		p.nonEmpty(func() { k.Keys = append(k.Keys, p.key()) })
		return k
	case c == '*' || c == '$' || wire.IsDigit(c):
		return Key{Kind: InSequence, Set: p.Set()}
	}
	return p.namedKey(p.Word())
}

func (p *parser) operand() Key {
	p.Space()
	return p.key()
}

func (p *parser) namedKey(name string) Key {
	switch name {
	case "ALL", "OLD", "SAVEDATESUPPORTED":
		return Key{Kind: And}
	case "NEW", "RECENT": // no message is ever \Recent
		return Key{Kind: Or}
	case "NOT":
		return not(p.operand())
	case "OR":
		return Key{Kind: Or, Keys: []Key{p.operand(), p.operand()}}
	case "UID":
		return Key{Kind: InUIDs, Set: p.set()}
	case "KEYWORD":
		return Key{Kind: HasFlag, Text: p.argument()}
	case "UNKEYWORD":
		return not(p.namedKey("KEYWORD"))
	case "EMAILID":
		return Key{Kind: HasEmailID, Text: p.argument()}
	case "THREADID": // no message has one (RFC 8474, section 5.2)
		p.argument()
		return Key{Kind: Or}
	case "MODSEQ":
		return p.modSeqKey()
	case "LARGER":
		return not(Key{Kind: BySize, Most: p.size()})
	case "SMALLER":
		return Key{Kind: BySize, Most: p.size() - 1}
	case "BEFORE", "ON", "SINCE":
		return p.dateKey(ByDate, name)
	case "SENTBEFORE", "SENTON", "SENTSINCE":
		return p.dateKey(BySentDate, strings.TrimPrefix(name, "SENT"))
	case "SAVEDBEFORE", "SAVEDON", "SAVEDSINCE":
		return p.dateKey(BySaveDate, strings.TrimPrefix(name, "SAVED"))
	case "FROM", "TO", "CC", "BCC", "SUBJECT":
		return Key{Kind: InEnvelope, Field: name, Text: p.argument()}
	case "HEADER":
		return Key{Kind: InHeader, Field: p.argument(), Text: p.argument()}
	case "BODY":
		return Key{Kind: InBody, Text: p.argument()}
	case "TEXT":
		return Key{Kind: InText, Text: p.argument()}
	}
	name, negated := strings.CutPrefix(name, "UN")
	flag, ok := systemFlag(name)
	if !ok {
		p.Fail("Unknown search key")
	}
	if negated {
		return not(Key{Kind: HasFlag, Text: flag})
	}
	return Key{Kind: HasFlag, Text: flag}
}

func (p *parser) size() int64 {
	p.Space()
	return int64(p.Number(0, math.MaxInt64))
}

// modSeqKey passes over the name of a flag, as flags have no modseqs of their own
// (RFC 7162, section 3.1.5).
func (p *parser) modSeqKey() Key {
	if p.Take(` "/flags/`) {
		p.Take(`\\`)
		p.Atom()
		p.Expect(`" `)
		if !p.Take("priv") && !p.Take("shared") {
			p.Expect("all")
		}
	}
	return Key{Kind: ByModSeq, Least: int64(p.modSeq()), Most: math.MaxInt64}
}

func (p *parser) dateKey(kind KeyKind, relation string) Key {
	day, err := time.Parse("_2-Jan-2006", p.argument())
	if err != nil {
		p.Fail("Expected a date such as 1-Feb-1994")
	}
	k := Key{Kind: kind, Least: day.Unix(), Most: day.AddDate(0, 0, 1).Unix() - 1}
	switch relation {
	case "BEFORE":
		k.Least, k.Most = math.MinInt64, day.Unix()-1
	case "SINCE":
		k.Most = math.MaxInt64
	}
	return k
}
