package sieve

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/message"
)

// The tests of the header, the envelope and the account. Sections are RFC 5228's, unless they say otherwise.

// size follows section 5.9.
func (a *arguments) size() test {
	var which string
	if a.tags(a.oneOf("comparison", &which, "over", "under")); which == "" {
		a.fail("expected :over or :under")
	}
	limit := a.number()
	return func(r *run) bool { return which == "over" && r.Size > limit || which == "under" && r.Size < limit }
}

// exists follows section 5.5.
func (a *arguments) exists() test {
	names := a.texts()
	return func(r *run) bool {
		return !slices.ContainsFunc(names.in(r), func(name string) bool { return len(r.named(name)) == 0 })
	}
}

// index chooses one of several fields (RFC 5260, section 6). Zero chooses all.
type index struct {
	n    int64
	last bool
}

func (a *arguments) index(x *index) func(string) bool {
	number := a.option("index", "index", func() {
		if x.n = a.number(); x.n == 0 {
			a.fail(":index counts from 1")
		}
	})
	last := a.option("last", "index", func() { x.last = true })
	return func(tag string) bool { return number(tag) || last(tag) }
}

func (x index) check(a *arguments) {
	if x.last && x.n == 0 {
		a.fail(":last needs :index")
	}
}

func (x index) of(fields []message.Field) []message.Field {
	switch n := int64(len(fields)); {
	case x.n == 0:
		return fields
	case x.n > n:
		return nil
	case x.last:
		return fields[n-x.n:][:1]
	}
	return fields[x.n-1:][:1]
}

// header follows section 5.7.
func (a *arguments) header() test {
	var x index
	m := a.matcher()
	a.tags(m.tag, a.index(&x))
	x.check(a)
	names := a.texts()
	m.takeKeys()
	return func(r *run) bool {
		var values []string
		for _, f := range x.of(r.named(names.in(r)...)) {
			values = append(values, r.decoded(f))
		}
		return m.any(r, values...)
	}
}

// addressPart is one of the tags of section 2.7.4, or of RFC 5233.
type addressPart string

func (a *arguments) addressPart(part *addressPart) func(string) bool {
	*part = "all"
	take := a.oneOf("address part", (*string)(part), "all", "localpart", "domain", "user", "detail")
	return func(tag string) bool {
		if tag == "user" || tag == "detail" {
			a.needs("subaddress")
		}
		return take(tag)
	}
}

var quotePairs = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// of returns that part of each address that has it.
func (part addressPart) of(addresses ...string) (values []string) {
	for _, address := range addresses {
		local, domain := splitAddress(address)
		user, detail, hasDetail := strings.Cut(local, "+")
		switch {
		case part == "all" && strings.ContainsAny(local, ` "(),:;<>@[\]`):
			values = append(values, `"`+quotePairs.Replace(local)+`"`+address[len(local):])
		case part == "all" || address == "": // the null sender is "" in every part (section 5.4)
			values = append(values, address)
		case part == "localpart":
			values = append(values, local)
		case part == "domain":
			values = append(values, domain)
		case part == "user":
			values = append(values, user)
		case hasDetail:
			values = append(values, detail)
		}
	}
	return values
}

func splitAddress(address string) (local, domain string) {
	if at := strings.LastIndexByte(address, '@'); at >= 0 {
		return address[:at], address[at+1:]
	}
	return address, ""
}

// address follows section 5.1. A field that is no list of addresses has only its whole text.
func (a *arguments) address() test {
	var x index
	var part addressPart
	m := a.matcher()
	a.tags(m.tag, a.index(&x), a.addressPart(&part))
	x.check(a)
	names := a.texts()
	m.takeKeys()
	return func(r *run) bool {
		var values []string
		for _, f := range x.of(r.named(names.in(r)...)) {
			r.spend(memoryEffort * f.Size())
			if addresses, sound := f.Addresses(); sound {
				values = append(values, part.of(addresses...)...)
			} else if part == "all" {
				values = append(values, r.decoded(f))
			}
		}
		return m.any(r, values...)
	}
}

// envelope follows section 5.4.
func (a *arguments) envelope() test {
	var part addressPart
	m := a.matcher()
	a.tags(m.tag, a.addressPart(&part))
	var isSender []func(*run) bool
	for _, name := range a.texts() {
		isSender = append(isSender, checked(a, name, func(s string) (bool, error) {
			if s = lower(s); s != "from" && s != "to" {
				return false, fmt.Errorf(`an envelope has "from" and "to", but no %.64q`, s)
			}
			return s == "from", nil
		}))
	}
	m.takeKeys()
	return func(r *run) bool {
		var addresses []string
		for _, sender := range isSender {
			if r.spend(stepEffort); !sender(r) {
				addresses = append(addresses, r.To)
			} else if r.From != "" || m.kind != "count" { // RFC 5231, section 4.2
				addresses = append(addresses, r.From)
			}
		}
		return m.any(r, part.of(addresses...)...)
	}
}

func (r *run) hasFolder(name, use string) bool {
	r.spend(lookupEffort)
	return r.Account.HasFolder(mailbox.FolderName(name), use)
}

// mailboxExists follows RFC 5490, section 3.1.
func (a *arguments) mailboxExists() test {
	names := a.texts()
	return func(r *run) bool {
		return !slices.ContainsFunc(names.in(r), func(name string) bool { return name == "" || !r.hasFolder(name, "") })
	}
}

// specialUseExists follows RFC 8579, section 3.
func (a *arguments) specialUseExists() test {
	var folder text
	if len(a.arguments) > 1 {
		folder = a.text()
	}
	var uses []func(*run) string
	for _, use := range a.texts() {
		uses = append(uses, checked(a, use, specialUse))
	}
	return func(r *run) bool {
		return !slices.ContainsFunc(uses, func(useIn func(*run) string) bool {
			use := useIn(r)
			return use == "" || !r.hasFolder(folder.in(r), use)
		})
	}
}

// specialUse returns one as folders spell it.
func specialUse(s string) (string, error) {
	if len(s) < 2 || s[0] != '\\' || !mailbox.IsKeyword(s[1:]) {
		return "", fmt.Errorf(`%.64q is no special use, such as "\\Junk"`, s)
	}
	return upper(s[:2]) + lower(s[2:]), nil
}

const day = 24 * 60 * 60 // seconds

// memoName hides what a memo is about, and bounds its size.
func memoName(parts ...string) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", parts))
	return fmt.Sprintf("%x", sum[:16])
}

// duplicate follows RFC 7352, section 3.
func (a *arguments) duplicate() test {
	usual := cmp.Or(int64(a.site.DuplicatePeriod.Seconds()), 7*day)
	longest := cmp.Or(int64(a.site.DuplicateMaxPeriod.Seconds()), 30*day)
	var handle text
	var last bool
	source, given, seconds := "header", text{source: "Message-ID"}, min(usual, longest)
	takeSource := a.oneOf("source of the identity", &source, "header", "uniqueid")
	a.tags(a.option("handle", "", func() { handle = a.text() }), a.option("last", "", func() { last = true }),
		a.option("seconds", "", func() { seconds = min(a.number(), longest) }),
		func(tag string) (known bool) {
			if known = takeSource(tag); known {
				given = a.text()
			}
			return known
		})
	return func(r *run) bool {
		id := given.in(r)
		if source == "header" {
			if id = r.first(id); id == "" {
				return false
			}
		}
		r.spend(lookupEffort + len(id))
		memo := mailbox.Remembrance{Name: memoName("duplicate", handle.in(r), id), Seconds: seconds}
		seen := seconds > 0 && r.Account.Remembers(memo.Name)
		if (!seen || last) && !slices.Contains(r.out.Remember, memo) {
			if r.out.Remember = append(r.out.Remember, memo); len(r.out.Remember)-r.out.redirectMemos > maxMemos {
				r.fail("duplicate: more than %d identities are tracked for one message", maxMemos)
			}
		}
		return seen
	}
}

var spamScore = regexp.MustCompile(`-?\d+(\.\d+)?`)

// spamTest follows RFC 5235, section 3.2. The first field counts, as the operator's filter puts its own above any that a sender has forged.
func (a *arguments) spamTest() test {
	var percent bool
	m := a.matcher()
	a.tags(m.tag, a.option("percent", "spamtestplus", func() { percent = true }))
	m.setKeys(texts{a.text()})
	return func(r *run) bool {
		score, err := strconv.ParseFloat(spamScore.FindString(r.first(r.SpamField)), 64)
		fraction := min(max(score/r.SpamMax, 0), 1)
		switch {
		case err != nil && m.kind == "count":
			return m.any(r)
		case err != nil:
			return m.any(r, "0")
		case percent:
			return m.any(r, strconv.Itoa(int(fraction*100)))
		}
		return m.any(r, strconv.Itoa(1+int(fraction*9)))
	}
}
