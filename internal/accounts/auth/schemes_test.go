package auth

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

func TestEverySchemeThatDovecotLists(t *testing.T) {
	t.Parallel()
	pairtest.Need(t, "doveadm", "dovecot-imapd")
	doveadm := func(t *testing.T, args ...string) string {
		out := must.Get(exec.Command("doveadm", append([]string{"-O", "pw"}, args...)...).Output())(t)
		return strings.TrimSpace(string(out))
	}
	for _, scheme := range append(strings.Fields(doveadm(t, "-l")), "SHA256.HEX", "SSHA.hex", "PLAIN-MD5.B64", "PLAIN.B64", "MD5-CRYPT.BASE64") {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			read := !slices.Contains([]string{"OTP", "PLAIN-TRUNC", "PLAIN-MD4"}, scheme)
			for _, password := range []string{"sécret", strings.Repeat("Long, ", 11) + "end"} {
				stored := doveadm(t, "-s", scheme, "-u", "ann@x", "-p", password)
				r, _, err := ParseLine("ann@x:" + stored)
				if (err == nil) != read || Matches(r.Password, r.Name, password) != read || Matches(r.Password, r.Name, "x"+password[1:]) {
					t.Errorf("%s, made of %q: %v", stored, password, err)
				}
			}
		})
	}
}

func FuzzLine(f *testing.F) {
	for _, seed := range []string{"{PBKDF2}$1$s$5$00", "{SCRAM-SHA-1}1,,,", "exYb57bse0faA", "{SSHA.HEX}00", "{CRYPT.B64}JDEk", "::::::key=a*1 nologin"} {
		f.Add("ann@x:" + seed)
	}
	f.Fuzz(func(t *testing.T, line string) {
		if r, _, _ := ParseLine(line); r.Password != "" {
			if h, err := parseHash(r.Password); err == nil && !h.slow {
				h.match(r.Name, "password")
			}
		}
	})
}
