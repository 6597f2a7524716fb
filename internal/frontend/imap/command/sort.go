package command

import "slices"

// Searcher is a command that searches: SEARCH, SORT or THREAD.
type Searcher interface{ Sought() Key }

// Sought returns the command's keys.
func (s Search) Sought() Key { return s.Key }

// Sort is SORT (RFC 5256), with the options of RFC 5267.
type Sort struct {
	Search
	Criteria []Criterion // no two by the same thing
}

// Criterion is one thing to sort by.
type Criterion struct {
	By      string // as the protocol spells it
	Reverse bool
}

// Thread is THREAD.
type Thread struct {
	Search
	ByReferences bool // or else ORDEREDSUBJECT
}

func (p *parser) sort() Sort {
	s := Sort{Search: p.searchOptions()}
	p.nonEmpty(func() {
		c := Criterion{Reverse: p.Take("REVERSE "), By: p.Word()}
		if !slices.Contains([]string{"ARRIVAL", "CC", "DATE", "DISPLAYFROM", "DISPLAYTO", "FROM", "SIZE", "SUBJECT", "TO"}, c.By) {
			p.Fail("Unknown sort criterion")
		}
		if !slices.ContainsFunc(s.Criteria, func(earlier Criterion) bool { return earlier.By == c.By }) {
			s.Criteria = append(s.Criteria, c)
		}
	})
	p.charsetAndKeys(&s.Search)
	return s
}

func (p *parser) thread() (t Thread) {
	p.Space()
	algorithm := p.Word()
	if t.ByReferences = algorithm == "REFERENCES"; !t.ByReferences && algorithm != "ORDEREDSUBJECT" {
		p.Fail("Unknown threading algorithm")
	}
	p.charsetAndKeys(&t.Search)
	return t
}

func (p *parser) charsetAndKeys(s *Search) {
	s.Charset = p.argument()
	p.Space()
	s.Key = p.allKeys()
}
