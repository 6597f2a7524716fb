package message

import (
	"strconv"
	"strings"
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
			l := newLexer(f.value())
			if day, ok := l.day(); ok {
				return day, nil
			}
			break
		}
	}
	return time.Unix(0, 0).UTC(), s.err
}

// day takes the start of a date (RFC 5322, sections 3.3 and 4.3). net/mail would
// refuse the whole of it for a flaw in the time or zone.
func (l *lexer) day() (time.Time, bool) {
	const ends = atomEnds + "-"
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

// ParseDate reads a whole date, in its own zone. One that makes no sense counts as UTC (RFC 5256, section 2.2).
func ParseDate(value string) (time.Time, bool) {
	l := newLexer(value)
	day, ok := l.day()
	var clock [3]int // hours, minutes and seconds
	for i := range clock {
		if i > 0 && !l.accept(':') && !l.accept('.') {
			ok = ok && i == 2
			break
		}
		n, err := strconv.Atoi(l.run(atomEnds + "+-"))
		clock[i], ok = n, ok && err == nil
	}
	ok = ok && clock[0] < 24 && clock[1] < 60 && clock[2] <= 60
	zone := time.FixedZone("", zoneOffset(l.run(atomEnds)))
	return time.Date(day.Year(), day.Month(), day.Day(), clock[0], clock[1], clock[2], 0, zone), ok
}

// zoneOffset returns a zone's seconds east of UTC (RFC 5322, sections 3.3 and 4.3).
func zoneOffset(zone string) int {
	if n, err := strconv.Atoi(zone); err == nil && len(zone) == len("+0100") && !unicode.IsDigit(rune(zone[0])) {
		return n/100*3600 + n%100*60
	}
	return 3600 * americanZones[strings.ToUpper(zone)]
}

var americanZones = map[string]int{"EDT": -4, "EST": -5, "CDT": -5, "CST": -6, "MDT": -6, "MST": -7, "PDT": -7, "PST": -8}
