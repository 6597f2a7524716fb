package dovecot

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/pair"
)

// server is one account on Twinbox or on Dovecot. It hides what every IMAP server
// chooses for itself: its numbers, and the order of responses and of items.
type server struct {
	t           *testing.T
	user, guest string
	addresses   []string // sessions take turns
	sessions    map[int]*session

	// A folder's UIDs are firstUID, firstUID+step, and so on. Scripts call them #1, #2...
	firstUID, step int
	validity       string // the last UIDVALIDITY seen
	highest, mark  int    // the highest modseq seen since then; what that was at "mark"
	usesModSeqs    bool   // until then, Dovecot keeps none
}

var placeholder = regexp.MustCompile(`#\d+|\$(?:user|guest|password|validity|mark)|~?«[^»]*»`)

// expand fills in a script's placeholders. «Text» becomes a literal, with Go's escapes.
func (s *server) expand(command string) string {
	return placeholder.ReplaceAllStringFunc(command, func(p string) string {
		switch p {
		case "$user":
			return s.user
		case "$guest":
			return s.guest
		case "$password":
			return pair.Password
		case "$validity":
			return s.validity
		case "$mark":
			return strconv.Itoa(s.mark)
		}
		if n, err := strconv.Atoi(p[1:]); err == nil {
			return strconv.Itoa(s.firstUID + (n-1)*s.step)
		}
		tilde, text, _ := strings.Cut(strings.TrimSuffix(p, "»"), "«")
		text, err := strconv.Unquote(`"` + text + `"`)
		if err != nil {
			s.t.Fatalf("%s: %v", p, err)
		}
		return tilde + literal(text)
	})
}

func literal(text string) string { return fmt.Sprintf("{%d+}\r\n%s", len(text), text) }

// ask sends a line on session n, and returns the answer in a form that can be compared.
// Sessions other than 0 log in first.
func (s *server) ask(n int, line string) string {
	if s.sessions[n] == nil {
		s.sessions[n] = dial(s.t, s.addresses[n%len(s.addresses)])
		if n > 0 {
			if answer := s.ask(n, s.expand("t LOGIN $user $password")); answer != "t OK" {
				s.t.Fatalf("logging in: %s", answer)
			}
		}
	}
	s.usesModSeqs = s.usesModSeqs || strings.Contains(line, "CONDSTORE")
	var lines []string
	var expunged []int
	for _, r := range s.sessions[n].exchange(line) {
		// Number messages as before the first EXPUNGE, since those may come in any order.
		if seq, err := strconv.Atoi(fmt.Sprint(r[min(1, len(r)-1)])); err == nil {
			for _, gone := range slices.Sorted(slices.Values(expunged)) {
				if gone <= seq || r[2] == "EXISTS" {
					seq++
				}
			}
			if r[1] = seq; r[2] == "EXPUNGE" {
				expunged = append(expunged, seq)
			}
		}
		if text := s.plain(r, strings.HasPrefix(line, "t UID ")).String(); text != "()" {
			lines = append(lines, text[1:len(text)-1])
		}
	}
	if line == "t LOGOUT" {
		delete(s.sessions, n)
	}
	slices.Sort(lines[:len(lines)-1])
	return strings.Join(slices.Compact(lines), " | ")
}

// plain returns a response without what a server may choose, which may be all of it.
func (s *server) plain(r list, byUID bool) list {
	if len(r) < 3 {
		return r
	}
	kind := r[1]
	if _, numbered := kind.(int); numbered {
		kind = r[2]
	}
	switch kind {
	case "RECENT":
		return nil
	case "CAPABILITY", "ID":
		return r[:2]
	case "FLAGS":
		r[2] = flags(r[2])
	case "LIST", "LSUB":
		r[2], r[4] = strings.Replace(flags(r[2]), `\HasChildren \NonExistent`, `\Noselect`, 1), astring(r[4])
		r[2] = strings.Replace(r[2].(string), `\HasChildren \Noselect`, `\Noselect`, 1)
		if len(r) > 5 {
			r[5].(list)[0] = astring(r[5].(list)[0])
		}
	case "MYRIGHTS", "ACL": // the entries, and their letters, come in any order
		entries := []string{}
		for i := len(r) - 1; i > 2; i -= 2 {
			entries = append(entries, fmt.Sprint(astring(r[i-1]), " ", string(slices.Sorted(slices.Values([]byte(r[i].(string)))))))
		}
		return list{r[0], kind, astring(r[2]), slices.Sorted(slices.Values(entries))}
	case "STATUS":
		r[2], r[3] = astring(r[2]), s.items(r[3].(list), true)
	case "FETCH":
		r[3] = s.items(r[3].(list), true)
	case "VANISHED":
		r[len(r)-1] = s.set(r[len(r)-1], true)
	case "THREAD":
		return append(r[:2:2], s.threads(r[2:], byUID)...)
	case "SEARCH", "SORT":
		for i, v := range r[2:] {
			if modseq, ok := v.(list); ok {
				r[2+i] = s.items(modseq, byUID)
			} else {
				r[2+i] = s.set(v, byUID)
			}
		}
	case "ESEARCH":
		start := 3 + (len(r)-3)%2 // after the tag, and "UID" if it is there
		return append(r[:start:start], s.items(r[start:], byUID)...)
	case "OK", "NO", "BAD", "BYE":
		return s.code(r, byUID)
	}
	return r
}

func (s *server) threads(l list, byUID bool) list {
	for i, v := range l {
		if inner, ok := v.(list); ok {
			s.threads(inner, byUID)
		} else {
			l[i] = s.set(v, byUID)
		}
	}
	return l
}

func (s *server) code(r list, byUID bool) list {
	switch r[2] {
	case "CAPABILITY", "CLIENTBUG":
		return r[:2]
	case "BADCHARSET", "BADURL":
		return r[:3]
	case "APPENDUID", "COPYUID":
		r[3] = "_"
		for i := 4; i < len(r); i++ {
			r[i] = s.set(r[i], true)
		}
		return r
	case "MAILBOXID": // Dovecot has no OBJECTID
		if r[0] == "*" {
			return nil
		}
		return r[:2]
	case "HIGHESTMODSEQ":
		if r[0] != "*" { // optional there
			s.items(r[2:], byUID)
			return r[:2]
		}
		if !s.usesModSeqs {
			return nil
		}
	}
	if len(r) == 4 {
		return append(r[:2:2], s.items(r[2:], byUID)...)
	}
	return r
}

// items sorts a list of names and values.
func (s *server) items(l list, byUID bool) list {
	var pairs []string
	for item := range slices.Chunk(l, 2) {
		name, value := fmt.Sprint(item[0]), item[1]
		switch name {
		case "UID":
			value = s.set(value, true)
		case "ALL", "MIN", "MAX", "MODIFIED":
			value = s.set(value, byUID)
		case "UIDNEXT":
			next, _ := strconv.Atoi(value.(string))
			value = fmt.Sprint("#", (next-s.firstUID+s.step-1)/s.step+1)
		case "UIDVALIDITY":
			s.validity, s.highest, value = value.(string), 0, "_"
		case "MODSEQ", "HIGHESTMODSEQ":
			modseq, _ := strconv.Atoi(strings.Trim(fmt.Sprint(value), "()"))
			s.highest, value = max(s.highest, modseq), "_"
		case "FLAGS", "PERMANENTFLAGS":
			value = flags(value)
		case "RECENT":
			value = "_"
		case "SAVEDATE":
			if saved, err := time.Parse(`"_2-Jan-2006 15:04:05 -0700"`, value.(string)); err == nil && time.Since(saved).Abs() < time.Hour {
				value = "today"
			}
		}
		pairs = append(pairs, fmt.Sprint(name, " ", value))
	}
	slices.Sort(pairs)
	sorted := list{}
	for _, p := range pairs {
		sorted = append(sorted, p)
	}
	return sorted
}

// set spells out a set of numbers. Of UIDs it drops those that the server never issues.
func (s *server) set(v any, uids bool) string {
	var numbers []string
	for span := range strings.SplitSeq(v.(string), ",") {
		ends := strings.Split(span, ":")
		from, _ := strconv.Atoi(ends[0])
		to, _ := strconv.Atoi(ends[len(ends)-1])
		for n := from; n <= to; n++ {
			if !uids {
				numbers = append(numbers, strconv.Itoa(n))
			} else if n >= s.firstUID && (n-s.firstUID)%s.step == 0 {
				numbers = append(numbers, fmt.Sprint("#", (n-s.firstUID)/s.step+1))
			}
		}
	}
	return strings.Join(numbers, ",")
}

// flags sorts flags or folder attributes, and drops those that tell of recent mail.
func flags(v any) string {
	var names []string
	for _, name := range v.(list) {
		if !slices.Contains(list{`\Recent`, `\Marked`, `\UnMarked`}, name) {
			names = append(names, name.(string))
		}
	}
	slices.Sort(names)
	return "(" + strings.Join(names, " ") + ")"
}

func astring(v any) string {
	if text, err := strconv.Unquote(v.(string)); err == nil {
		return strconv.Quote(text)
	}
	return strconv.Quote(v.(string))
}
