package trust

import (
	"crypto/x509"
	"testing"
)

func chain(t *testing.T, certificates ...[]byte) (parsed []*x509.Certificate) {
	for _, der := range certificates {
		c, err := x509.ParseCertificate(der)
		if err != nil {
			t.Fatal(err)
		}
		parsed = append(parsed, c)
	}
	return parsed
}

func TestWhatAChainProves(t *testing.T) {
	old, next, thief := OfPair("p", "old"), OfPair("p", "new"), OfPair("p", "a guess")
	both := OfPair("p", "new", "old").Certificate.Certificate // anybody who connects can keep these
	for name, c := range map[string]struct {
		shown [][]byte
		key   PublicKey
		want  bool
	}{
		"a rotating side, to one that has not begun": {both, old.Keys[0], true},
		"a rotating side, to one that has ended":     {both, next.Keys[0], true},
		"the old key, after the rotation":            {old.Certificate.Certificate, next.Keys[0], false},
		"the old key, with the new one's own word":   {[][]byte{old.Certificate.Certificate[0], both[0]}, next.Keys[0], false},
		"the old key, with its word for the new":     {[][]byte{old.Certificate.Certificate[0], both[1]}, next.Keys[0], false},
		"a thief, with a word meant for another":     {[][]byte{thief.Certificate.Certificate[0], both[1]}, old.Keys[0], false},
		"the same secret, for another pair":          {OfPair("q", "old").Certificate.Certificate, old.Keys[0], false},
		"the same secret, as a token":                {OfToken("old").Certificate.Certificate, old.Keys[0], false},
		"no certificate":                             {nil, old.Keys[0], false},
		"no key":                                     {both, "", false},
	} {
		if got := Proves(chain(t, c.shown...), c.key); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}

// Configuration files and the directory hold these, and two releases must agree on them.
func TestKeysNeverChange(t *testing.T) {
	if got := KeyOfToken("a token"); got != "BPuGAcDJLJ5xHTWLGLjqkSP8ZGVd13lX9qUGQPajFQ6M0CoiDJ-UyJpg4GaONIWWmt_QHA6mMcBtSGGl3JURu38" {
		t.Errorf("a token's key is now %s", got)
	}
	if got := OfPair("p", "a key").Keys[0]; got != "BIcmB7-oye5IpdZ4z6BKWs87KNgtVBB6s0DOYljjWUEiQdOk2OAkv-KE6fMtbq3Jv2g8HvVa70BHMmKz9Zr36FQ" {
		t.Errorf("a pair's key is now %s", got)
	}
}
