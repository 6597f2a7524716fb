package command

import (
	"math"
	"net/url"
	"strconv"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/imap/wire"
)

// Append is APPEND, up to its first message's bytes. The caller streams those from the reader, and goes on with NextMessage.
type Append struct {
	Name  string
	First Message
}

// Message is what comes before a message's bytes.
type Message struct {
	Flags    []string
	Date     *time.Time
	Size     int64 // of the literal that follows
	Catenate bool  // there is no literal, and NextPart tells what follows (RFC 4469)
}

// NextMessage reads on after a message's bytes, and reports whether there is another (RFC 3502). Check the reader's Err.
func NextMessage(r *wire.Reader) (Message, bool) {
	if r.Peek() != ' ' || r.Blank() {
		r.End()
		return Message{}, false
	}
	return (&parser{Reader: r}).message(), true
}

func (p *parser) message() (m Message) {
	p.Space()
	if p.Peek() == '(' {
		m.Flags = p.flags()
		p.Space()
	}
	if p.Peek() == '"' {
		// Go knows no leap seconds. FETCH shows the date in UTC, where its year too must have four digits.
		date, err := time.Parse("_2-Jan-2006 15:04:05 -0700", strings.Replace(p.Text(), ":60 ", ":59 ", 1))
		if year := date.UTC().Year(); err != nil || year < 0 || year > 9999 {
			p.Fail(`Expected a date such as "17-Jul-1996 02:44:25 -0700"`)
		}
		m.Date = &date
		p.Space()
	}
	if m.Catenate = p.Take("CATENATE ("); !m.Catenate {
		m.Size = p.literalSize()
	}
	return m
}

func (p *parser) literalSize() int64 {
	p.Take("~") // a literal8 (RFC 3516): all bytes are kept as they are anyway
	return p.LiteralSize()
}

// Part is one of CATENATE's: a literal that follows, or else a URL.
type Part struct {
	Literal bool
	Size    int64
	URL     string
}

// NextPart reads on after CATENATE's parenthesis or an earlier part, and reports whether there is another. Check the reader's Err.
func NextPart(r *wire.Reader, first bool) (Part, bool) {
	p := &parser{Reader: r}
	if !first && !p.More() {
		p.Expect(")")
		return Part{}, false
	}
	if p.Take("TEXT ") {
		return Part{Literal: true, Size: p.literalSize()}, true
	}
	p.Expect("URL")
	return Part{URL: p.argument()}, true
}

// URL names some of a message on this server (RFC 5092, section 6).
type URL struct {
	Folder   string // in UTF-8; "" for the selected one
	Validity uint32 // 0 if it isn't given
	UID      mailbox.UID
	Item     Item
}

// ParseURL takes one without a server, such as "/Drafts;UIDVALIDITY=7/;UID=20/;SECTION=1.2/;PARTIAL=0.1024".
func ParseURL(text string) (u URL, ok bool) {
	fields := strings.Split(text, ";")
	ok = !strings.HasPrefix(text, "//") && !strings.Contains(fields[0], "://")
	unescape := func(s string) string {
		s, err := url.PathUnescape(strings.TrimSuffix(s, "/"))
		ok = ok && err == nil
		return s
	}
	number := func(s string, least uint64) uint32 {
		n, err := strconv.ParseUint(s, 10, 32)
		ok = ok && err == nil && n >= least
		return uint32(n)
	}
	u.Folder, u.Item = unescape(strings.TrimPrefix(fields[0], "/")), Item{Kind: BodySection, Length: math.MaxInt64}
	take := func(name string) (value string, found bool) {
		if len(fields) > 1 {
			if key, value, _ := strings.Cut(fields[1], "="); strings.EqualFold(key, name) {
				fields = fields[1:]
				return unescape(value), true
			}
		}
		return "", false
	}
	if validity, found := take("UIDVALIDITY"); found {
		u.Validity = number(validity, 1)
	}
	uid, _ := take("UID")
	u.UID = mailbox.UID(number(uid, 1))
	if section, found := take("SECTION"); found {
		line := "tag [" + section + "]\r\n" // as the parser knows it
		p := &parser{Reader: wire.NewReader(strings.NewReader(line), func() error { return nil }, 0)}
		p.Next(len(line))
		p.Space()
		p.section(&u.Item)
		p.End()
		ok = ok && p.Err() == nil && !strings.ContainsAny(section, "\r\n")
	}
	if partial, found := take("PARTIAL"); found {
		offset, length, limited := strings.Cut(partial, ".")
		if u.Item.Offset = int64(number(offset, 0)); limited {
			u.Item.Length = int64(number(length, 1))
		}
	}
	return u, ok && len(fields) == 1
}
