package message

import (
	"strconv"
	"time"
	"unicode"
)

// SentDay is the day that the Date field names, whatever its time and zone, as
// midnight UTC. Without a readable Date it is 1 January 1970.
func (m *Message) SentDay() (time.Time, error) {
	s := m.scan(m.all(), forHeader)
	defer s.release()
	for f := range s.fields {
		if f.is("Date") {
			if day, ok := parseDay(f.value()); ok {
				return day, nil
			}
			break
		}
	}
	return time.Unix(0, 0).UTC(), s.err
}

// parseDay reads the start of a date (RFC 5322, sections 3.3 and 4.3). net/mail would
// refuse the whole of it for a flaw in the time or zone.
func parseDay(value string) (time.Time, bool) {
	const ends = atomEnds + "-"
	l := newLexer(value)
	next := func() string {
		word := l.run(ends)
		_ = l.accept(',') || l.accept('-')
		return word
	}
	day := next()
	if day != "" && unicode.IsLetter(rune(day[0])) {
		day = next() // that was the weekday
	}
	month, digits := next(), next()
	year, err := strconv.Atoi(digits)
	switch {
	case err != nil:
		return time.Time{}, false
	case len(digits) == 2 && year < 50:
		year += 2000
	case len(digits) < 4:
		year += 1900
	}
	t, err := time.Parse("2 Jan 2006", day+" "+month[:min(len(month), 3)]+" "+strconv.Itoa(year))
	return t, err == nil
}
