package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// judgeCopies holds what backups and exports had to what a client could have seen meanwhile.
func (r *Round) judgeCopies(all map[key]*Message, byPlane map[key][]*Message) {
	type copied struct {
		key
		start Time
	}
	found, backups := map[copied]int{}, map[copied]*Event{}
	for _, e := range r.of("backup", "export") {
		plane := key{e.Account, planeOf(e.Folder), ""}
		if r.instead = "D32"; e.Op == "export" {
			r.instead = "D33"
			r.judgeExportedUIDs(e)
		}
		if e.Op == "backup" || r.calm(e) { // else there is no telling which side it read
			r.judgeLook(e, all, byPlane[plane])
		}
		if e.Op == "backup" {
			backups[copied{plane, e.Start}] = e
			for _, m := range e.Mail {
				found[copied{key{e.Account, plane.plane, m.Token}, e.Start}]++
			}
		}
	}
	r.instead = ""
	// A backup is one moment, so mail that was being moved is in one folder.
	for plane, e := range backups {
		for _, m := range byPlane[plane.key] {
			n := found[copied{m.key, e.Start}]
			r.want(n == 1 || n == 0 && (!r.made(m, e) || r.mayBeGone(m, e) || r.mayHide(m, e)), "D32", e, "the backup until %v has %v in %d folders", e.End, m, n)
		}
	}
}

func (r *Round) judgeExportedUIDs(e *Event) {
	at := place{e.Account, e.Folder}
	for _, m := range e.Mail {
		shown, was := r.numbers.meant[uidKey{at, e.Validity, m.UID}]
		r.want(!was || shown.Token == m.Token && (shown.Date == "" || strings.TrimLeft(shown.Date, " 0") == strings.TrimLeft(m.Date, "0")),
			"D33", e, "%v has UID %d as %v, which clients know as %v", e, m.UID, m, shown)
		r.want(was || e.Start < r.rested, "D33", e, "%v has %s as %d/%d, which no client was shown", e, m.Token, e.Validity, m.UID)
	}
}

// judgeChores is for `twinbox mail`. What it changed without saying so is a lost or misplaced message to the other judges.
func (r *Round) judgeChores(all map[key]*Message, byPlane map[key][]*Message) {
	finals := map[place]*Event{}
	for _, e := range r.of("final") {
		finals[place{e.Account, e.Folder}] = e
	}
	for _, e := range r.of("chore") {
		plane, said := planeOf(e.Folder), map[string]bool{}
		for _, mail := range e.Mail {
			said[mail.Token] = true
			m, end := all[key{e.Account, plane, mail.Token}], finals[place{e.Account, e.Folder}]
			if !r.want(strings.HasSuffix(mail.Token, e.Text), "D35", e, "%v, for subjects with %q, names %s", e, e.Text, mail.Token) {
				continue
			}
			back := slices.ContainsFunc(m.moves, func(a act) bool { return a.To == e.Folder })
			retried := e.Flag == "move" && len(m.makes) > 1
			if e.Outcome == done && !e.On && end != nil && !back && !retried && !r.has(lostDisk) {
				r.want(!slices.ContainsFunc(end.Mail, func(left Mail) bool { return left.Token == m.token }), "D35", e, "%v names %v, which is still there", e, m)
			}
		}
		for _, m := range byPlane[key{e.Account, plane, ""}] {
			if e.Outcome == done && r.calm(e) && strings.HasSuffix(m.token, e.Text) {
				must, _ := r.must(m, e)
				r.want(!must || said[m.token], "D35", e, "%v, for subjects with %q, has missed %v", e, e.Text, m)
			}
		}
	}
}

func (r *Round) judgeOffice() {
	for _, e := range r.of("attempt") {
		r.want(!e.On, e.Promise, e, "%s", e.Text)
	}
	for _, e := range r.of("expect") {
		lacking, extra := without(e.Tree["due"], e.Tree["found"]), without(e.Tree["found"], e.Tree["due"])
		r.want(len(lacking)+len(extra) == 0, e.Promise, e, "%s lacks %d, such as %q, and has %d too many, such as %q",
			e.Text, len(lacking), lacking[:min(3, len(lacking))], len(extra), extra[:min(3, len(extra))])
	}
	for _, e := range r.of("guesses") {
		// Five failures are free, and one more is forgiven now and then. The rest are checked at one a second, and answered 2 s later.
		// A server that is stopping answers those that it has checked at once.
		least := second
		if r.during(e, down) {
			least = 0
		}
		for n, wait := range e.Waits {
			r.want(wait >= max(least, Time(n-6)*second), "D38", e, "guess %d of a volley had its verdict after %v", n+1, wait)
		}
	}
	r.judgeAging()
	r.judgeMonitor()
}

// without returns the lines that are left when each of the others has taken away one.
func without(lines, others []string) (left []string) {
	counts := map[string]int{}
	for _, l := range others {
		counts[l]++
	}
	for _, l := range lines {
		if counts[l]--; counts[l] < 0 {
			left = append(left, l)
		}
	}
	return left
}

func (r *Round) judgeAging() {
	for _, e := range r.of("drop") {
		if r.want(e.Outcome != refused, "D3", e, "%v got %s", e, e.Text); r.sure(e) {
			r.dropped = append(r.dropped, e)
		}
	}
	for _, e := range r.of("left") {
		shown := map[string]bool{}
		for _, m := range e.Mail {
			shown[m.Token] = true
		}
		for _, d := range r.dropped {
			if r.calm(e) && d.Folder == e.Folder && d.End < e.Start && (e.Folder != agingFolder || e.End < d.Start+agingTime) {
				r.want(shown[d.Mail[0].Token], "D35", e, "%v lacks %s, which is not due: %v", e, d.Mail[0].Token, d)
			}
		}
	}
	for _, e := range r.of("logged") {
		if e.Text == "autoexpunge" {
			apart := slices.ContainsFunc(r.faultsOf(isolated), func(f *Event) bool { return f.Start+3*second < e.Start && e.Start < f.End })
			young := slices.ContainsFunc(r.dropped, func(d *Event) bool { return d.Mail[0].Token == e.Mail[0].Token && e.Start < d.Start+agingTime })
			r.want(e.Folder == agingFolder && !apart && !young, "D35", e, "autoexpunge took %s from %s; apart: %t, too young: %t", e.Mail[0].Token, e.Folder, apart, young)
		}
	}
}

func (r *Round) judgeMonitor() {
	damaged := r.has(lostDisk, spoiled, rotten)
	for _, e := range r.of("stored") {
		r.want(e.Count == 0 || damaged || r.during(e, down), "D36", e, "status said that all is safe, and this disk lacked %d bodies", e.Count)
	}
	for _, e := range r.of("readyz") {
		other := *e
		other.Side = 1
		r.want(e.On || e.Start < r.opened && r.number == 0 || !r.healthy(e) && !r.healthy(&other) || r.stalls != nil, "D36", e, "/readyz left out both sides until %v: %s", e.End, e.Text)
	}
	deliveries := slices.DeleteFunc(r.of("deliver", "drop"), func(d *Event) bool { // those that nobody deletes or retries while apart
		return d.Outcome != done || d.Op == "deliver" && d.Folder != floodFolder
	})
	for _, e := range r.of("report") {
		r.want(e.Size < 1<<30, "D39", e, "the server has had %d MiB in memory", e.Size>>20)
		for _, f := range r.faultsOf(isolated) {
			alone, age := 0, Time(0)
			for _, d := range deliveries {
				if d.Side == e.Side && f.Start < d.Start && d.End < e.Start && e.End < f.End {
					alone, age = alone+1, max(age, e.Start-d.End)
				}
			}
			if alone > 0 && !r.has(lostDisk) {
				r.want(e.Count >= alone, "D36", e, "status counts %d messages on one disk, where there are at least %d", e.Count, alone)
				r.want(e.Known >= age, "D36", e, "status has mail on one disk for %v, which has been for %v", e.Known, age)
				r.want(e.On || age <= 60*second, "D36", e, "status is not critical, with mail on one disk for %v", age)
			}
		}
	}
}

// A mention is what a line of a log, or a call of the Junk hook, tells of.
type mention struct {
	what    string
	account int
	token   string
}

// judgeLogs wants a line in the logs for each thing that was done, and a call for each move to Junk. Either may come in a later round.
func judgeLogs(rounds []*Round) {
	lines := map[mention][]*Event{}
	for _, r := range rounds {
		for _, e := range r.of("logged", "heard") {
			m := mention{cmp.Or(e.Flag, e.Op), e.Account, ""}
			if len(e.Mail) > 0 {
				m.token = e.Mail[0].Token
			} else if e.Flag == "audit" {
				m.token = e.Text
			}
			lines[m] = append(lines[m], e)
		}
	}
	for _, r := range rounds {
		if len(lines) > 0 && r.rested != forever {
			r.judgeLog(lines)
		}
	}
}

var audited = map[string]string{"backup": "backup", "export": "export", "mail search": "mail search", "mail move": "mail move",
	"mail expunge": "mail expunge", "account erase": "account erase", "restore account": "restore"}

func (r *Round) judgeLog(lines map[mention][]*Event) {
	// A server that is killed loses its last lines, and the last one is killed as the run ends.
	cutOff := func(e *Event, side int) bool {
		return slices.ContainsFunc(r.faultsOf(down, lostDisk), func(f *Event) bool { return f.Side == side && overlaps(f, e.Start, e.End+second) })
	}
	told := func(e *Event, what, token string) {
		there := slices.ContainsFunc(lines[mention{what, e.Account, token}], func(l *Event) bool { return l.Side == e.Side && overlaps(l, e.Start-second/100, e.End+3*second) })
		r.want(there || cutOff(e, e.Side) || e.Start > r.rested, "D36", e, "the mail log has no line %q for %s", what, fmt.Sprint(token, " ", e))
	}
	gone := map[key]bool{}
	for _, e := range r.of("login", "deliver", "drop", "move", "expunge", "junk", "command") {
		if e.Outcome != done {
			continue
		}
		switch e.Op {
		case "login":
			told(e, "login", "")
		case "deliver", "drop":
			told(e, "delivered", e.Mail[0].Token)
		case "move":
			for _, m := range e.Mail {
				if m.Confirmed {
					told(e, "moved", m.Token)
				}
			}
		case "junk":
			r.want(lines[mention{"heard", e.Account, e.Mail[0].Token}] != nil || r.has(lostDisk), "D35", e, "the Junk hook never heard of %s, %v", e.Mail[0].Token, e)
		case "command":
			account := e.Account
			if e.Flag == "backup" || account >= firstRegistrar {
				account = -1
			}
			if action := audited[e.Flag]; action != "" && !strings.HasPrefix(e.Text, "0 messages") {
				there := slices.ContainsFunc(lines[mention{"audit", account, action}], func(l *Event) bool { return overlaps(l, e.Start, e.End+second) })
				r.want(there, "D41", e, "the audit log has no line for %v", e)
			}
		}
	}
	// Whoever deleted a message that the round began with, one of the logs says so.
	for _, e := range r.of("final") {
		for _, m := range e.Mail {
			gone[key{e.Account, planeOf(e.Folder), m.Token}] = false
		}
	}
	for _, e := range r.of("expunge") {
		for _, m := range e.Mail {
			k := key{e.Account, planeOf(e.Folder), m.Token}
			if _, stays := gone[k]; !stays && !r.has(down, lostDisk) {
				gone[k] = true
				r.want(e.Outcome != done || lines[mention{"expunged", e.Account, m.Token}] != nil, "D36", e, "neither mail log says that %s was expunged: %v", m.Token, e)
			}
		}
	}
}
