package postfix

import (
	"bufio"
	"context"
	"encoding/base64"
	"errors"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
)

// talk returns all that converse says to some input.
func talk(converse func(context.Context, lines), input string) string {
	ours, theirs := net.Pipe()
	go func() {
		defer ours.Close()
		converse(context.Background(), lines{ours, bufio.NewScanner(strings.NewReader(input)), context.Background()})
	}()
	said, _ := io.ReadAll(theirs)
	return string(said)
}

// fromOffice lets anybody in who comes from 192.0.2.1.
func fromOffice(_ context.Context, remote net.Addr, user, _, _ string) (auth.Grant, error) {
	if user == "busy" {
		return auth.Grant{}, auth.ErrBusy
	} else if remote.String() != "192.0.2.1:0" {
		return auth.Grant{}, auth.ErrDenied
	}
	return auth.Grant{Account: auth.Account{Name: user}}, nil
}

func TestSASL(t *testing.T) {
	plain := func(user string) string { return base64.StdEncoding.EncodeToString([]byte("\x00" + user + "\x00pw")) }
	for input, want := range map[string]string{
		"AUTH 1 PLAIN rip=192.0.2.1 resp=" + plain("ann"):                    "OK 1 user=ann\n",
		"AUTH 1 PLAIN rip=192.0.2.1 resp=" + plain("a\tb\nOK"):               "OK 1 user=a\x01tb\x01nOK\n",
		"AUTH 1 PLAIN rip=192.0.2.9 resp=" + plain("ann") + " rip=192.0.2.1": "FAIL 1\n",
		"AUTH 1 PLAIN resp=" + plain("busy"):                                 "",
		"AUTH 1 login rip=192.0.2.1 resp=YW5u\nCONT 1 cHc=":                  "CONT 1 UGFzc3dvcmQ6\nOK 1 user=ann\n",
		"AUTH 1 PLAIN resp=\nCONT 1 !":                                       "CONT 1 \nFAIL 1 reason=The_response_is_not_base64\n",
		"AUTH 1 CRAM-MD5":                                                    "FAIL 1 reason=Unknown_mechanism\n",
		"AUTH 1 PLAIN\nCONT 2 " + plain("ann") + "\nAUTH 3 PLAIN":            "CONT 1 \n",
		"VERSION 2 0\nAUTH 1 PLAIN":                                          "",
	} {
		_, got, _ := strings.Cut(talk((&SASL{Login: fromOffice}).converse, strings.ReplaceAll(input, " ", "\t")), "DONE\n")
		if got = strings.NewReplacer("\t", " ", " ", "_").Replace(got); got != want {
			t.Errorf("%q got %q, want %q", input, got, want)
		}
	}
}

func FuzzSASL(f *testing.F) {
	f.Add("VERSION\t1\t0\nAUTH\t1\tLOGIN\trip=192.0.2.9\nCONT\t1\tYW5u\nCONT\t1\tcHc=\n")
	f.Fuzz(func(t *testing.T, input string) {
		if said := talk((&SASL{Login: fromOffice}).converse, input); strings.Contains(said, "\nOK") && !strings.Contains(input, "rip=") {
			t.Errorf("said %q", said)
		}
	})
}

// Bug PR15.
func TestTryAgainResetsTheConnection(t *testing.T) {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	go (&SASL{Login: fromOffice}).Serve(t.Context(), l)
	c := must.Get(net.Dial("tcp", l.Addr().String()))(t)
	defer c.Close()
	must.Get(io.WriteString(c, "AUTH\t1\tPLAIN\tresp="+base64.StdEncoding.EncodeToString([]byte("\x00busy\x00pw"))+"\n"))(t)
	if _, err := io.ReadAll(c); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the connection ends with %v, so the next write would succeed", err)
	}
}

// Bug FD8.
func TestAStopFinishesALoginAndResetsTheConnections(t *testing.T) {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go (&SASL{Login: fromOffice}).Serve(ctx, l)
	dial := func(request, answer string) (net.Conn, *bufio.Reader) {
		c := must.Get(net.Dial("tcp", l.Addr().String()))(t)
		t.Cleanup(func() { c.Close() })
		must.Get(io.WriteString(c, request))(t)
		in := bufio.NewReader(c)
		for !strings.HasPrefix(must.Get(in.ReadString('\n'))(t), answer) {
		}
		return c, in
	}
	_, idle := dial("", "DONE")
	sender, busy := dial("AUTH\t1\tLOGIN\trip=192.0.2.1\tresp=YW5u\n", "CONT")
	stop()
	if _, err := io.ReadAll(idle); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("an idle connection ends with %v, so the next write would succeed", err)
	}
	must.Get(io.WriteString(sender, "CONT\t1\tcHc=\n"))(t)
	if said, err := io.ReadAll(busy); !strings.HasPrefix(string(said), "OK") || !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the login that was under way gets %q, and then %v", said, err)
	}
}
