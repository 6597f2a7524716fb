package main

import (
	"bytes"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// Intruder tries one door after another, on a side that may be in any state.
type Intruder struct{ desk }

func (i *Intruder) step() {
	pick(i.Rand, []func(*Server){i.asAnother, i.intoFolders, i.intoFolders, i.atAdminPort, i.atAdminPort, i.atAdminPort,
		i.withOldTLS, i.asImpostor, i.overLimits, i.atFiles})(i.servers[i.anySide()])
}

func (i *Intruder) asAnother(to *Server) {
	s := i.knock(to, byte(20+i.IntN(200)))
	defer s.close()
	victim, me := address(i.IntN(i.accounts)), address(prowler)
	command := pick(i.Rand, []string{
		fmt.Sprintf(`LOGIN "%s*%s" %s`, victim, me, password),
		"AUTHENTICATE PLAIN " + base64.StdEncoding.EncodeToString([]byte(victim+"\x00"+me+"\x00"+password)),
		fmt.Sprintf(`LOGIN %s %s-not`, victim, password),
		fmt.Sprintf(`LOGIN %s ""`, victim),
		fmt.Sprintf(`LOGIN %s-as-a-name %s`, password, victim),
		fmt.Sprintf("LOGIN %s %s", address(fenced), password),
	})
	if reply := s.do("%s", command); reply.text != "" {
		i.attempt("D37", to.side, reply.ok(), "%s got %s", command, reply.text)
	}
}

func (i *Intruder) intoFolders(to *Server) {
	s := i.visit(to, prowler)
	defer s.close()
	victim := address(pick(i.Rand, []int{0, i.accounts - 1, host, restored}))
	folder := pick(i.Rand, []string{"Shared/%s/INBOX", "Shared/%s/Sent", "Shared/%s/../INBOX", "../%s/INBOX", "~%s/INBOX"})
	for _, command := range []string{"EXAMINE %q", "STATUS %q (MESSAGES)", "APPEND %q {1+}\r\nx", "GETACL %q", "SETACL %q " + address(prowler) + " lr", "DELETE %q"} {
		if reply := s.do(command, fmt.Sprintf(folder, victim)); reply.text != "" {
			i.attempt("D37", to.side, reply.ok(), "%.20q of %s got %s", command, fmt.Sprintf(folder, victim), reply.text)
		}
	}
	listed := names(s.do(`LIST "" Shared/*`), true)
	i.attempt("D37", to.side, listed != nil, "LIST shows %v", listed)
}

var (
	forOperators = []string{"GET /api/inspect?account=u0@example.test", "GET /api/sessions", "DELETE /api/sessions?account=u0@example.test", "GET /api/loss",
		"POST /api/verify", "POST /api/loss/acknowledge", "POST /api/resume", "POST /api/declare-gone", "POST /api/reinstate", "POST /api/admit", "POST /api/side", "POST /api/mail",
		"POST /transfer/1/backup", "POST /transfer/1/pack", "POST /transfer/1/import", "POST /transfer/1/inventory", "GET /debug/pprof/"}
	forAnybody = []string{"/", "/api/status", "/metrics", "/readyz", "/healthz"}
)

func (i *Intruder) atAdminPort(to *Server) {
	for who, token := range map[string]string{"no": "", "a wrong": password, "a monitor's": i.tokenOf(to, "--monitor"), "another pair's": i.tokenOf(i.source)} {
		method, path, _ := strings.Cut(pick(i.Rand, forOperators), " ")
		if code, text := to.ask(method, path, token, ""); code != 0 {
			i.attempt("D41", to.side, code != http.StatusUnauthorized && code != http.StatusForbidden, "%s %s with %s token got %d %s", method, path, who, code, text)
		}
	}
	for _, path := range forAnybody {
		if code, text := to.ask("GET", path, "", ""); code != 0 {
			at := strings.Index(text, "@example.test")
			i.attempt("D41", to.side, at >= 0, "%s, with no token, has %q", path, text[max(0, at-200):max(0, at)])
		}
	}
	if code, _ := to.ask("GET", "/api/status", i.tokenOf(to), "evil.example"); code != 0 {
		i.attempt("D41", to.side, code != http.StatusMisdirectedRequest, "a foreign Host got %d", code)
	}
}

func (i *Intruder) withOldTLS(to *Server) {
	dialer := &net.Dialer{Timeout: 3 * time.Second}
	c, err := tls.DialWithDialer(dialer, "tcp", to.address(portPeer), &tls.Config{InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12})
	if i.attempt("D40", to.side, err == nil, "TLS 1.2 on the peer's port: %v", err); err == nil {
		c.Close()
	}
	// With no certificate, TLS 1.3 is refused only after the client's handshake has ended.
	if c, err = tls.DialWithDialer(dialer, "tcp", to.address(portPeer), &tls.Config{InsecureSkipVerify: true}); err == nil {
		defer c.Close()
		_ = c.SetDeadline(time.Now().Add(time.Second))
		told, _ := io.ReadAll(c)
		i.attempt("D40", to.side, len(told) > 0, "a stranger on the peer's port was told %q", told)
	}
}

// asImpostor has a command take another pair's server for one of this pair.
func (i *Intruder) asImpostor(to *Server) {
	i.mu.Lock()
	defer i.mu.Unlock()
	out, err := to.command("backup", "--admin", i.source.address(portAdmin), i.copies("impostor"))
	i.attempt("D40", to.side, err == nil, "a backup from an impostor: %s", out)
}

func (i *Intruder) overLimits(to *Server) {
	for range 100 { // strangers that say nothing
		defer i.knock(to, 2).close()
	}
	for _, input := range []string{
		"t APPEND INBOX {900000000}",
		"t SEARCH " + strings.Repeat("(", 200000) + "ALL" + strings.Repeat(")", 200000),
		"t CREATE " + strings.Repeat("x", 4<<20),
	} {
		w := dialWire(to.address(portIMAP))
		w.line()
		if reply := w.ask("t LOGIN " + address(prowler) + " " + password); strings.HasPrefix(reply, "t OK") {
			for reply = w.ask("t EXAMINE INBOX"); strings.HasPrefix(reply, "* "); {
				reply = w.line()
			}
			for reply = w.ask(input); strings.HasPrefix(reply, "* "); {
				reply = w.line()
			}
			i.attempt("D39", to.side, strings.HasPrefix(reply, "t OK") || strings.HasPrefix(reply, "+"), "%.30q got %q", input, reply)
		}
		w.close()
	}
}

func (i *Intruder) atFiles(to *Server) {
	var open []string
	for _, dir := range []string{to.data(), to.path("state")} {
		_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil {
				if info, err := entry.Info(); err == nil && info.Mode().Perm()&0o077 != 0 {
					open = append(open, path)
				}
			}
			return nil
		})
	}
	i.attempt("D41", to.side, open != nil, "others may open %v", open)
}

// overhear sees what crosses between the sides. The link holds its lock meanwhile.
func (o *Office) overhear(side int, data []byte) {
	clear := bytes.Contains(data, []byte("example.test")) || bytes.Contains(data, []byte(password)) || bytes.Contains(data, []byte(keyPrefix))
	if clear {
		o.attempt("D40", side, true, "reading the link: %q", data)
	} else {
		o.count("D40")
	}
}

// Guesser sends volleys of guesses at one name, each from a new address, while the owner logs in from its own.
type Guesser struct {
	*Office
	volleys int
}

const volley = 12

func (g *Guesser) step() {
	g.volleys++
	to, from := g.servers[g.volleys%2], byte(220+g.volleys%30)
	e := Event{Op: "guesses", Account: guessed, Side: to.side, Start: g.now()}
	var all sync.WaitGroup
	var mu sync.Mutex
	for n := range volley {
		all.Go(func() {
			s := g.knock(to, from)
			defer s.close()
			if reply := s.do("LOGIN %s %s-%d", address(guessed), password, n); strings.Contains(reply.text, "AUTHENTICATIONFAILED") {
				mu.Lock()
				defer mu.Unlock()
				e.Waits = append(e.Waits, reply.end-e.Start)
			}
		})
	}
	time.Sleep(1500 * time.Millisecond)
	if g.gate.TryRLock() { // it is judged as any client is, so only in a round
		if !g.over.Load() {
			g.dial(guessed, to.side, false).close()
		}
		g.gate.RUnlock()
	}
	all.Wait()
	slices.Sort(e.Waits)
	g.add(e)
}

var (
	logLine  = regexp.MustCompile(`(?m)^time=(\S+) level=INFO msg=(delivered|login|moved|expunged|audit) (.*)$`)
	logField = regexp.MustCompile(`(\w+)=("[^"]*"|\S+)`)
	ofNumber = regexp.MustCompile(`^u(\d+)@`)
	mailText = regexp.MustCompile(`Subject: m|[A-Za-z0-9+/]{72}`)
)

// readLogs records the mail log and the audit log, and looks for what no log may have.
func (o *Office) readLogs() {
	if o.source == nil {
		return
	}
	tokens := map[string]string{} // by the beginning of the id that a log gives
	for id, token := range o.post.tokens {
		tokens[id[:21]] = token
	}
	for side, s := range o.servers {
		log, _ := os.ReadFile(s.path("log"))
		for _, secret := range append(o.secrets, password, keyPrefix) {
			at := bytes.Index(log, []byte(secret))
			o.attempt("D41", side, at >= 0, "the log has a secret, after %q", log[max(0, at-200):max(0, at)])
		}
		mail := mailText.Find(bytes.ReplaceAll(log, []byte(s.data()), []byte("."))) // a long path looks like base64
		o.attempt("D41", side, mail != nil, "the log has mail: %s", mail)
		for _, l := range logLine.FindAllStringSubmatch(string(log), -1) {
			fields := map[string]string{}
			for _, f := range logField.FindAllStringSubmatch(l[3], -1) {
				fields[f[1]] = strings.Trim(f[2], `"`)
			}
			at, _ := time.Parse(time.RFC3339, l[1])
			e := Event{Op: "logged", Flag: l[2], Side: side, Account: -1, Start: Time(at.Sub(o.began).Microseconds()),
				Text: fields["service"] + fields["action"], Folder: fields["folder"], To: fields["to"]}
			if e.End = e.Start; fields["id"] != "" {
				e.Mail = []Mail{{Token: tokens[fields["id"]]}}
			}
			if account := ofNumber.FindStringSubmatch(fields["account"]); account != nil {
				e.Account = number[int](account[1])
			}
			o.addPast(e)
		}
	}
	log, _ := os.ReadFile(o.source.path("log"))
	o.attempt("D40", 1, linkedLine.Match(log), "a server with another key linked to the pair")
	o.attempt("D40", 1, bytes.Contains(log, []byte("action=backup who=\"the admin token\"")), "a server with another key took a command's token")
}
