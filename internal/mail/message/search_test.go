package message

import (
	"errors"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
)

func TestSearch(t *testing.T) {
	for _, c := range []struct {
		name, key, text string
		want            bool
	}{
		{"charsets", "BODY", "привет", true},
		{"charsets", "BODY", "日本語", true},
		{"charsets", "BODY", "€ 100", true},
		{"charsets", "BODY", "unlabelled", true},
		{"quoted-printable", "BODY", "KÖLN, a softbreak", true},
		{"eight-bit-header", "BODY", "cafe\u0301", true},
		{"every-content-field", "BODY", "hidden", false},
		{"nested", "BODY", "deepest text", true},
		{"nested", "BODY", "image/gif", false},
		{"nested", "TEXT", "image/gif", true},
		{"encoded-words", "TEXT", "山田", true},
		{"encoded-words", "SUBJECT", "this you understand", true},
		{"encoded-words", "FROM", "andré pirard", true},
		{"folded", "SUBJECT", "several spaces and", true},
		{"groups", "FROM", "pete@silly.test", true},
		{"groups", "FROM", "his account", false},
	} {
		m, p := named(t, c.name), NewPattern(c.text)
		var got bool
		switch c.key {
		case "BODY":
			got = must.Value(m.BodyContains(p))
		case "TEXT":
			got = must.Value(m.TextContains(p))
		default:
			got = must.Value(m.EnvelopeContains(c.key, p))
		}
		if got != c.want {
			t.Errorf("%s: %s %q is %v", c.name, c.key, c.text, got)
		}
	}
}

func TestAnEmptyPatternAsksWhetherAFieldExists(t *testing.T) {
	m := fromString("X-Empty:\r\n\r\n")
	if !must.Value(m.HeaderContains("x-empty", Pattern{})) || must.Value(m.HeaderContains("X-Absent", Pattern{})) {
		t.Error("wrong match")
	}
}

func TestAMatchMayStraddleReads(t *testing.T) {
	for pad := bodyBuffer - 12; pad < bodyBuffer+6; pad++ {
		m := fromString("\r\n" + strings.Repeat(".", pad) + "мир𐐨мир....")
		if !must.Value(m.BodyContains(NewPattern("МИР𐐀МИР"))) {
			t.Errorf("not found at offset %d", pad)
		}
	}
}

func TestDecode(t *testing.T) {
	if got := must.Value(Decode("ISO-8859-1", "\xe9")); got != "é" {
		t.Errorf("got %q", got)
	}
	if _, err := Decode("nonsense", ""); !errors.Is(err, ErrUnknownCharset) {
		t.Errorf("got %v, want ErrUnknownCharset", err)
	}
}

func TestSentDay(t *testing.T) {
	for date, want := range map[string]string{
		"Sat, 31 Dec 2022 23:59:59 -1200": "2022-12-31",
		"(c) 1 (c) JULY 03 10:52 junk":    "2003-07-01",
		"Thu,13-Feb-69":                   "1969-02-13",
		"30 Feb 2001 00:00 +0000":         "1970-01-01",
		"":                                "1970-01-01",
	} {
		if got := must.Value(fromString("Date: " + date).SentDay()).Format(time.DateOnly); got != want {
			t.Errorf("%q: got %s, want %s", date, got, want)
		}
	}
}
