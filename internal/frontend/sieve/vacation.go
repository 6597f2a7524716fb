package sieve

import (
	"cmp"
	"fmt"
	"mime"
	"mime/quotedprintable"
	"net/mail"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/message"
)

const crlf = "\r\n"

// vacation is that command's arguments (RFC 5230, section 4, and RFC 6131).
type vacation struct {
	seconds         int64
	subject, reason text
	hasSubject      bool
	from            func(*run) *mail.Address // nil for the recipient's own
	addresses       texts
	mime            bool
	handle          text
}

func (a *arguments) vacation() command {
	const usual, longest = 7 * day, 365 * day
	v := &vacation{seconds: usual}
	var from text
	var hasHandle bool
	period := func(seconds int64) {
		a.choose("period")
		v.seconds = min(seconds, longest)
	}
	a.tags(a.option("days", "", func() { period(min(max(a.number(), 1), longest) * day) }),
		a.option("seconds", "vacation-seconds", func() { period(a.number()) }),
		a.option("subject", "", func() { v.subject, v.hasSubject = a.text(), true }),
		a.option("from", "", func() {
			from = a.text()
			v.from = checked(a, from, parseAddress)
		}),
		a.option("addresses", "", func() { v.addresses = a.texts() }),
		a.option("mime", "", func() { v.mime = true }),
		a.option("handle", "", func() { v.handle, hasHandle = a.text(), true }))
	if v.reason = a.text(); len(v.reason.source) > maxReply {
		a.fail("the reply is over %d bytes", maxReply)
	}
	if !hasHandle { // section 4.2: before variables are put in
		v.handle.source = memoName(v.subject.source, from.source, v.reason.source, strconv.FormatBool(v.mime))
	}
	return v.run
}

func (v *vacation) run(r *run) {
	if r.vacationed {
		r.fail("vacation: a script may run it only once")
	}
	r.vacationed = true
	r.accept()
	defer r.readMail()()
	if r.out.Reply != nil || r.automatic() {
		return
	}
	own := v.addressed(r)
	if own == "" {
		return
	}
	r.out.Reply = &mailbox.Reply{
		Post: mailbox.Post{To: r.From, Text: v.compose(r, own)}, // from the null sender, so that nothing answers it (section 5.1)
		Once: mailbox.Remembrance{Name: memoName("vacation", v.handle.in(r), strings.ToLower(r.From)), Seconds: v.seconds},
	}
}

var (
	robot    = regexp.MustCompile(`(?i)^(mailer-daemon|listserv|majordomo|owner-.*|.*-request|no-?reply|do-?not-?reply)$`)
	bulk     = regexp.MustCompile(`(?i)^(bulk|list|junk)\b`)
	byHand   = regexp.MustCompile(`(?i)^(no\b|$)`)
	suppress = regexp.MustCompile(`(?i)\b(all|oof)\b`)
)

// automatic reports whether no person is waiting for an answer (section 4.6).
func (r *run) automatic() bool {
	local, domain := splitAddress(r.From)
	return domain == "" || strings.ContainsFunc(r.From, isControl) || robot.MatchString(local) ||
		!byHand.MatchString(r.first("Auto-Submitted")) || bulk.MatchString(r.first("Precedence")) ||
		suppress.MatchString(r.first("X-Auto-Response-Suppress")) ||
		len(r.named("List-Id", "List-Help", "List-Subscribe", "List-Unsubscribe", "List-Post", "List-Owner", "List-Archive")) > 0
}

// addressed returns the user's address that the header names (section 4.5), or "" if there is none or the mail is the user's own.
func (v *vacation) addressed(r *run) string {
	own := []string{r.To, r.Owner}
	for _, given := range v.addresses.in(r) { // each may have a name, as in "Pat Doe <pat@example.org>"
		r.spend(memoryEffort * len(given))
		addresses, _ := message.NewField("To", given).Addresses()
		own = append(append(own, given), addresses...)
	}
	isOwn := func(address string) bool {
		r.spend(stepEffort * len(own))
		return slices.ContainsFunc(own, func(s string) bool { return strings.EqualFold(s, address) })
	}
	if isOwn(r.From) {
		return ""
	}
	for _, f := range r.named("To", "Cc", "Bcc", "Resent-To", "Resent-Cc", "Resent-Bcc") {
		addresses, _ := f.Addresses()
		if i := slices.IndexFunc(addresses, isOwn); i >= 0 {
			return addresses[i]
		}
	}
	return ""
}

// compose follows section 5.
func (v *vacation) compose(r *run, own string) string {
	var out strings.Builder
	field := func(name, value string) {
		if value != "" {
			out.WriteString(fold(name + ": " + value))
		}
	}
	from := &mail.Address{Address: own}
	if v.from != nil {
		from = cmp.Or(v.from(r), from)
	}
	_, domain := splitAddress(from.Address)
	id := messageIDs(r.first("Message-ID"))
	field("Date", r.Now.Format(time.RFC1123Z))
	field("From", from.String())
	field("To", (&mail.Address{Address: r.From}).String())
	field("Subject", mime.QEncoding.Encode("utf-8", v.subjectIn(r)))
	field("Message-ID", fmt.Sprintf("<%s@%s>", memoName(own, r.From, id, r.Now.String()), domain))
	field("In-Reply-To", id)
	field("References", messageIDs(cmp.Or(r.first("References"), r.first("In-Reply-To"))+id))
	field("Auto-Submitted", "auto-replied")
	field("X-Auto-Response-Suppress", "All")
	field("MIME-Version", "1.0")

	reason := v.reason.in(r)
	if len(reason) > maxReply {
		r.fail("vacation: the reply is over %d bytes", maxReply)
	}
	if !strings.HasSuffix(reason, "\n") {
		reason += crlf
	}
	if v.mime {
		return out.String() + reason
	}
	out.WriteString("Content-Type: text/plain; charset=utf-8" + crlf + "Content-Transfer-Encoding: quoted-printable" + crlf + crlf)
	w := quotedprintable.NewWriter(&out)
	_, _ = w.Write([]byte(reason)) // a Builder takes all
	_ = w.Close()
	return out.String()
}

func (v *vacation) subjectIn(r *run) string {
	const longest = 256
	subject := v.subject.in(r)
	if original := r.named("Subject"); !v.hasSubject && len(original) > 0 {
		subject = "Auto: " + r.decoded(original[0])
	}
	subject = strings.Join(strings.FieldsFunc(subject, isControl), " ")
	return cut(cmp.Or(subject, "Automated reply"), longest)
}

var messageID = regexp.MustCompile(`<[!-;=?-~]{1,250}>`)

// messageIDs returns the last few identifiers in a field, and nothing else that its sender has put there.
func messageIDs(value string) string {
	const most = 20
	ids := messageID.FindAllString(value, -1)
	return strings.Join(ids[max(0, len(ids)-most):], " ")
}

// fold ends a field, and breaks it at spaces into lines of a decent length (RFC 5322, section 2.2.3).
func fold(field string) string {
	const decent = 76
	var out strings.Builder
	width := 0
	for i, word := range strings.Fields(field) {
		if i > 1 && width+len(word) >= decent {
			out.WriteString(crlf)
			width = 0
		}
		if i > 0 {
			word = " " + word
		}
		out.WriteString(word)
		width += len(word)
	}
	return out.String() + crlf
}
