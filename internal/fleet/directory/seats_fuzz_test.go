package directory

import (
	"strings"
	"testing"
)

// A pair can write anything there, and routers put its addresses in headers and replies.
func FuzzRecord(f *testing.F) {
	f.Add(`{"pair":"7","term":2,"seats":[{"machine":"1","host":"a","link":"a:1","services":{"imap":"a:2","lmtp":"a:3","admin":"[::1]:4"}},{"machine":"0"}],"began":5}`)
	f.Add(`{"term":1,"seats":[{"machine":"1","services":{"imap":"a:2","lmtp":"a:3, b\r\n:4","admin":"a:4"}}]}`)
	f.Add(`{"term":1,"seats":[{"machine":"1","services":{"admin":"a:4"}}]}`)
	f.Fuzz(func(t *testing.T, value string) {
		r := decodeRecord([]byte(value))
		if again := decodeRecord([]byte(encode(r))); !again.Equal(r.Record) {
			t.Errorf("%+v comes back as %+v", r, again)
		}
		given := Side{IMAP: "h:1", LMTP: "h:2", Admin: "h:3"}
		p := Pair{Name: "p", Sides: [2]Side{given, given}}.seated(r.Record)
		for _, s := range p.Sides {
			if err := p.check(); err != nil || strings.ContainsAny(s.IMAP+s.LMTP+s.Admin+s.POP3+s.Sieve+s.SASL, " ,/\r\n") {
				t.Errorf("a router would use %q (%v)", s, err)
			}
		}
	})
}
