package sieve

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/mail/message"
)

// date is date and currentdate (RFC 5260, sections 4 and 5).
func (a *arguments) date() test {
	var x index
	var name text
	current, m := a.name == "currentdate", a.matcher()
	zone := func(r *run) *time.Location { return r.Now.Location() }
	takers := []func(string) bool{m.tag, a.option("zone", "", func() {
		a.choose("zone")
		zone = checked(a, a.text(), parseZone)
	})}
	if !current {
		takers = append(takers, a.index(&x), a.option("originalzone", "", func() {
			a.choose("zone")
			zone = nil
		}))
	}
	a.tags(takers...)
	if x.check(a); !current {
		name, x.n = a.text(), max(x.n, 1)
	}
	part := checked(a, a.text(), datePart)
	m.takeKeys()
	return func(r *run) bool {
		t := r.Now
		if !current {
			var found bool
			if t, found = r.dateIn(name.in(r), x); !found {
				return m.any(r)
			}
		}
		where, format := t.Location(), part(r)
		if zone != nil {
			where = zone(r)
		}
		return where != nil && format != nil && m.any(r, format(t.In(where)))
	}
}

// dateIn returns the date in a field. In a Received, that follows the last semicolon.
func (r *run) dateIn(name string, x index) (time.Time, bool) {
	fields := x.of(r.named(name))
	if len(fields) == 0 {
		return time.Time{}, false
	}
	value := fields[0].Value()
	r.spend(memoryEffort * (stepEffort + len(value)))
	return message.ParseDate(value[strings.LastIndexByte(value, ';')+1:])
}

func parseZone(s string) (*time.Location, error) {
	t, err := time.Parse("-0700", s)
	if err != nil {
		return nil, fmt.Errorf(`%.64q is no zone, such as "+0100"`, s)
	}
	_, offset := t.Zone()
	return time.FixedZone("", offset), nil
}

var dateLayouts = map[string]string{
	"year": "2006", "month": "01", "day": "02", "date": time.DateOnly, "hour": "15", "minute": "04", "second": "05",
	"time": time.TimeOnly, "iso8601": time.RFC3339, "std11": time.RFC1123Z, "zone": "-0700",
}

// datePart follows section 4.2.
func datePart(name string) (func(time.Time) string, error) {
	switch name = lower(name); {
	case name == "weekday":
		return func(t time.Time) string { return strconv.Itoa(int(t.Weekday())) }, nil
	case name == "julian":
		const atUnixEpoch = 40587 // the Modified Julian Day
		return func(t time.Time) string {
			return strconv.FormatInt(time.Date(t.Year(), t.Month(), t.Day(), 0, 0, 0, 0, time.UTC).Unix()/day+atUnixEpoch, 10)
		}, nil
	case dateLayouts[name] == "":
		return nil, fmt.Errorf("a date has no part %.64q", name)
	}
	return func(t time.Time) string { return t.Format(dateLayouts[name]) }, nil
}
