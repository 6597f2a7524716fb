package lmtp

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

func TestReturnPath(t *testing.T) {
	const ours = "Return-Path: <ann@example.org>\r\n"
	long := strings.Repeat("x", 9000)
	for _, c := range []struct{ name, sent, kept string }{
		{"nothing", "", ""},
		{"none", "To: b\r\n\r\nHello.\r\n", "To: b\r\n\r\nHello.\r\n"},
		{"forged", "Return-Path: <boss@example.org>\r\nTo: b\r\n\r\n", "To: b\r\n\r\n"},
		{"several, folded", "To: b,\r\n c\r\nRETURN-PATH:\r\n\t<x>\r\n <y>\r\nCc: d\r\nreturn-path \t: <z>\r\n\r\n", "To: b,\r\n c\r\nCc: d\r\n\r\n"},
		{"in the body", "To: b\r\n\r\nReturn-Path: <x>\r\n", "To: b\r\n\r\nReturn-Path: <x>\r\n"},
		{"no header", "\r\nReturn-Path: <x>\r\n", "\r\nReturn-Path: <x>\r\n"},
		{"bare LF", "To: b\nReturn-Path: <x>\n\nReturn-Path: <y>\n", "To: b\n\nReturn-Path: <y>\n"},
		{"other fields", "Return-Path-Was: <x>\r\nX-Return-Path: <x>\r\nTo:\r\n Return-Path: <x>\r\n", "Return-Path-Was: <x>\r\nX-Return-Path: <x>\r\nTo:\r\n Return-Path: <x>\r\n"},
		{"long lines", "To: " + long + "\r\nReturn-Path: " + long + "\r\n\r\n" + long, "To: " + long + "\r\n\r\n" + long},
		{"no last line end", "To: b\r\nReturn-Path: <x>", "To: b\r\n"},
		{"only the name", "Return-Path", "Return-Path"},
	} {
		for _, pace := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader} {
			r := withReturnPath("ann@example.org", pace(strings.NewReader(c.sent)))
			if got, err := io.ReadAll(pace(r)); err != nil || string(got) != ours+c.kept {
				t.Errorf("%s: got %.200q and %v", c.name, got, err)
			}
			r.release()
		}
	}
}

func TestReturnPathQuotesTheSender(t *testing.T) {
	for _, path := range []string{``, `ann@example.org`, `MAILER-DAEMON`, `jörg+x=y@bücher.example`, `ann@[IPv6:::1]`,
		`"ann lee"@example.org`, `"a@b"@example.org`, `"a\"b\\>"@example.org`, `"a..b"@example.org`, `"a@b> c"`} {
		sender, _, ok := parsePath("FROM:<"+path+">", "FROM:")
		if got := quoteAddress(sender); !ok || got != path {
			t.Errorf("<%s> became <%s>", path, got)
		}
	}
}
