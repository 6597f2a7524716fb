package sieve

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

// converse sends each even string, and reads until the answer so far matches the pattern that follows it.
func converse(t *testing.T, address string, turns ...string) {
	t.Helper()
	conn := must.Get(net.Dial("tcp", address))(t)
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(patience))
	in, final := bufio.NewReader(conn), regexp.MustCompile(`^(OK|NO|BYE)`)
	for ; len(turns) > 0; turns = turns[2:] {
		if turns[0] != "" {
			fmt.Fprint(conn, turns[0], "\r\n")
		}
		for heard, want := "", regexp.MustCompile("(?s)^"+turns[1]); !want.MatchString(heard); {
			line, err := in.ReadString('\n')
			if heard += line; (err != nil || final.MatchString(line)) && !want.MatchString(heard) {
				t.Fatalf("%.60q: got %q (%v), want %s", turns[0], heard, err, turns[1])
			}
		}
	}
}

func encoded(s string) string { return `"` + base64.StdEncoding.EncodeToString([]byte(s)) + `"` }

func literal(s string) string { return fmt.Sprintf("{%d+}\r\n%s", len(s), s) }

func TestManageSieve(t *testing.T) {
	t.Parallel()
	sc := newScene(t, "[sieve]\n"+stayLinked)
	megabyte := literal("#" + strings.Repeat("x", 1<<20-1))
	turns := []string{
		"", `"IMPLEMENTATION" "Twinbox".*"SIEVE" "body [^"]* special-use subaddress variables"\s+"MAXREDIRECTS" "0"\s+"SASL" "PLAIN LOGIN"\s+"VERSION" "1.0"\s+OK`,
		"LISTSCRIPTS", "NO",
		"STARTTLS", "NO",
		`AUTHENTICATE "PLAIN"`, `""`, `"*"`, "NO",
		`authenticate "login"`, encoded("Username:"), encoded(user), encoded("Password:"), literal(strings.Trim(encoded(pair.Password), `"`)), "OK",
		"CAPABILITY", `.*"OWNER" "u0@example.test".*OK`,
		`NOOP "x\"y"`, `OK \(TAG "x\\"y"\)`,
		"LISTSCRIPTS", "OK",
		`PUTSCRIPT "a" ` + literal("keep;\r\nstop"), `NO "line 2: expected ';'`,
		`PUTSCRIPT "a" "redirect \"a@example.net\";"`, `NO "line 1: redirect: this server does not forward mail"`,
		`PUTSCRIPT "../a" "keep;"`, "NO",
		`PUTSCRIPT "a" "keep;" "more"`, "NO",
		`PUTSCRIPT "a ` + literal("DELETESCRIPT \"x\"\r\n"), "NO",
		`CHECKSCRIPT ` + literal("keep;\r\n"), "OK",
		`PUTSCRIPT ` + literal("a") + " " + literal("keep;\r\n"), "OK",
		`PUTSCRIPT "b" ""`, "OK",
		`GETSCRIPT "a"`, `\{7\}\r\nkeep;\r\n\r\nOK`,
		`GETSCRIPT "c"`, `NO \(NONEXISTENT\)`,
		`SETACTIVE "c"`, `NO \(NONEXISTENT\)`,
		`SETACTIVE "a"`, "OK",
		`DELETESCRIPT "a"`, `NO \(ACTIVE\)`,
		`RENAMESCRIPT "a" "b"`, `NO \(ALREADYEXISTS\)`,
		`RENAMESCRIPT "a" "c"`, "OK",
		"LISTSCRIPTS", `"b"\r\n"c" ACTIVE\r\nOK`,
		`SETACTIVE ""`, "OK",
		`DELETESCRIPT "c"`, "OK",
		`HAVESPACE "a" 1000`, "OK",
		`HAVESPACE "a" 2000000`, `NO \(QUOTA/MAXSIZE\)`,
		`PUTSCRIPT "a" ` + literal(strings.Repeat("#\r\n", 1<<20)), `NO \(QUOTA/MAXSIZE\)`,
	}
	for i := range 4 {
		turns = append(turns, fmt.Sprintf(`PUTSCRIPT "large%d" %s`, i, megabyte), "OK")
	}
	turns = append(turns, `PUTSCRIPT "b" "keep;"`, `NO \(QUOTA/MAXSIZE\)`)
	for i := range 95 {
		turns = append(turns, fmt.Sprintf(`PUTSCRIPT "small%d" ""`, i), "OK")
	}
	converse(t, sc.A.Sieve, append(turns, `PUTSCRIPT "a" ""`, `NO \(QUOTA/MAXSCRIPTS\)`, "LOGOUT", "OK")...)
	if scripts, _, err := sc.editor(sc.B).Scripts(); len(scripts) != 100 || len(scripts["large3"]) != 1<<20 {
		t.Errorf("side b has %d scripts: %v", len(scripts), err)
	}
	converse(t, sc.A.Sieve, "", ".*OK", "NOOP {99999999999+}", "BYE")

	// A session ends with its password.
	c := sc.editor(sc.A)
	must.Succeed(t, os.WriteFile(sc.Accounts, []byte(strings.Replace(string(must.Value(os.ReadFile(sc.Accounts))), pair.Password, "other", 1)), 0o600))
	must.Await(t, "a BYE", func() bool {
		_, err := c.Do("LISTSCRIPTS")
		return err != nil && strings.HasPrefix(err.Error(), "BYE")
	})
}

func TestAPasswordNeedsTLSAndAGuesserIsSlowedInIMAPToo(t *testing.T) {
	certFile, keyFile := pairtest.Certificate(t)
	sc := start(t, fmt.Sprintf("proxy_from = [\"127.0.0.1\"]\n[login]\nmax_failures = 1\n[tls]\ncert_file = %q\nkey_file = %q\n%s", certFile, keyFile, stayLinked))
	proxy := func(client string) string { return "PROXY TCP4 " + client + " 127.0.0.1 5000 4190" }
	login := func(password string) string { return `AUTHENTICATE "PLAIN" ` + encoded("\x00"+user+"\x00"+password) }
	converse(t, sc.A.Sieve, proxy("192.0.2.1"), `.*"SASL" ""\s+"STARTTLS".*OK`, login(pair.Password), `NO \(ENCRYPT-NEEDED\)`)

	// What came before the handshake is not run after it.
	conn := must.Get(net.Dial("tcp", sc.A.Sieve))(t)
	defer conn.Close()
	fmt.Fprint(conn, proxy("192.0.2.1"), "\r\nSTARTTLS\r\nLOGOUT\r\n")
	readUntil := func(in *bufio.Reader, end string) (heard string) {
		for !strings.Contains(heard, end) {
			heard += must.Get(in.ReadString('\n'))(t)
		}
		return heard
	}
	readUntil(bufio.NewReader(conn), "Begin TLS")
	secure := tls.Client(conn, trusting(certFile))
	fmt.Fprint(secure, login(pair.Password), "\r\n")
	if heard := readUntil(bufio.NewReader(secure), "Logged in"); strings.Contains(heard, "STARTTLS") || !strings.Contains(heard, "PLAIN") {
		t.Errorf("after STARTTLS: %s", heard)
	}

	converse(t, sc.A.Sieve, proxy("127.0.0.1"), ".*OK", login("wrong"), `NO "Authentication failed`, login("wrong too"), "NO")
	imap, began := must.Get(client.DialIMAP(sc.A.IMAP, patience))(t), time.Now()
	defer imap.Close()
	if must.Succeed(t, imap.Login(user, pair.Password)); time.Since(began) < time.Second {
		t.Error("IMAP knows nothing of the guesses")
	}
}

func trusting(certFile string) *tls.Config {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must.Value(os.ReadFile(certFile)))
	return &tls.Config{RootCAs: roots, ServerName: "localhost"}
}

func TestSieveConnectEditsScriptsOverTLS(t *testing.T) {
	pairtest.Need(t, "sieve-connect", "sieve-connect")
	certFile, keyFile := pairtest.Certificate(t)
	sc := start(t, fmt.Sprintf("[tls]\ncert_file = %q\nkey_file = %q\n%s", certFile, keyFile, stayLinked))
	run := func(s *pair.Server, args ...string) string {
		_, port, _ := net.SplitHostPort(s.Sieve)
		cmd := exec.Command("sieve-connect", append(args, "-4", "--nosrv", "-s", "localhost", "-p", port, "-u", user, "--passwordfd", "0", "--tlscafile", certFile)...)
		cmd.Stdin = strings.NewReader(pair.Password + "\n")
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("sieve-connect %q: %v\n%s", args, err, out)
		}
		return string(out)
	}
	run(sc.A, "--upload", "--localsieve", writeFile(t, t.TempDir(), "script", "require \"fileinto\";\nfileinto \"Junk\";\n"), "--remotesieve", "mine")
	run(sc.B, "--activate", "--remotesieve", "mine")
	if listed := run(sc.A, "--list"); !strings.Contains(listed, `"mine" ACTIVE`) {
		t.Errorf("it lists %q", listed)
	}
	sc.deliver(sc.A, "advert")
	sc.wantMail("Junk/advert")
}
