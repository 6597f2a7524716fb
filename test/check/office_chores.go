package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// Janitor runs `twinbox mail` on the ordinary accounts, beside their clients.
type Janitor struct{ desk }

// reported returns the messages that `twinbox mail --json` has printed, by their subjects.
func reported(out string) (mail []Mail, folders []string) {
	for text := range strings.Lines(out) {
		var l struct {
			Folder, Subject string
			UID             uint32
		}
		if json.Unmarshal([]byte(text), &l) == nil && l.UID != 0 {
			mail, folders = append(mail, Mail{Token: l.Subject}), append(folders, l.Folder)
		}
	}
	return mail, folders
}

func (j *Janitor) step() {
	if !j.due(300 * time.Millisecond) {
		return
	}
	account, side, plane := j.IntN(j.accounts), j.anySide(), pick(j.Rand, planes)
	at := j.Perm(len(plane))
	s := j.dial(account, side, false)
	look := s.look(plane[at[0]], true)
	if s.close(); look == nil || len(look.Mail) == 0 {
		return
	}
	token := pick(j.Rand, look.Mail).Token
	ending, op, to, dry := token[max(0, len(token)-3):], "expunge", "", j.IntN(3) == 0
	words := []string{address(account), "--json", "--folder", look.Folder, "--subject", ending}
	if j.IntN(2) == 0 {
		op, to = "move", plane[at[1]]
		words = append(words, "--into", to)
	}
	if dry {
		words = append(words, "--dry-run")
	}
	if j.IntN(2) == 0 {
		words = append(words, "--apart")
	}
	run := j.run(side, account, "mail "+op, "", words...)
	e := Event{Op: "chore", Flag: op, On: dry, Account: account, Side: side, Start: run.Start, End: run.End, Known: run.Start,
		Outcome: run.Outcome, Folder: look.Folder, To: to, Text: ending}
	e.Mail, _ = reported(run.Text)
	j.add(e)
	if dry {
		return
	}
	// The judge of ordinary mail allows what it may have done, on either side, and nothing else.
	if run.Outcome != done {
		e.Mail = j.post.ending(account, look.Folder, ending)
	}
	e.Op, e.Flag, e.Outcome = op, "", unknown
	for e.Side = range 2 {
		j.add(e)
	}
}

// compare searches the last account at rest, with several conditions at once.
func (j *Janitor) compare(folders map[string]*Event) {
	account, with, without, size := j.accounts-1, pick(j.Rand, sharedFlags), pick(j.Rand, sharedFlags), pick(j.Rand, []int64{100, 1000, 5000})
	words := []string{address(account), "--json", "--no-flag", without, "--larger", fmt.Sprint(size)}
	if with != without {
		words = append(words, "--flag", with)
	}
	var due, found []string
	for _, folder := range slices.Concat(planes...) {
		words = append(words, "--folder", folder)
		for _, m := range folders[folder].Mail {
			if m.Size > size && !slices.Contains(m.Flags, without) && (with == without || slices.Contains(m.Flags, with)) {
				due = append(due, folder+" "+m.Token)
			}
		}
	}
	run := j.run(j.anySide(), account, "mail search", "", words...)
	mail, in := reported(run.Text)
	for i, m := range mail {
		found = append(found, in[i]+" "+m.Token)
	}
	j.succeeds("D35", run)
	j.expect("D35", account, run.Side, fmt.Sprint("mail search ", words), due, found)
}

// Tidier has an account in which nobody deletes: mail only ages, or is moved to Junk.
// So whenever status says that all is safe, each of its bodies must be in both sides' files.
type Tidier struct {
	desk
	unproved [][sha256.Size]byte // delivered since status last said so
	since    time.Time
}

func (t *Tidier) step() {
	if !t.due(150 * time.Millisecond) {
		return
	}
	side, folder := t.anySide(), pick(t.Rand, []string{"INBOX", "INBOX", agingFolder, "Junk"})
	if folder == "Junk" {
		t.junk(side)
		return
	}
	if t.unproved == nil {
		t.since = time.Now()
	}
	e, text := t.drop(t.Rand, side, strings.Replace(address(tidied), "@", "+"+folder+"@", 1))
	e.Op, e.Account, e.Folder = "drop", tidied, folder
	if t.add(e); e.Outcome == done && folder == "INBOX" {
		t.unproved = append(t.unproved, sha256.Sum256([]byte("Return-Path: <"+sender+">\r\n"+text)))
	}
	start := t.now()
	if status, _ := t.servers[t.anySide()].status(); status.safe() && t.unproved != nil {
		for side, s := range t.servers {
			t.add(Event{Op: "stored", Account: tidied, Side: side, Start: start, Count: s.lacks(t.unproved, t.since)})
		}
		t.unproved = nil
	}
	if t.IntN(8) == 0 {
		t.look(side)
	}
}

// lacks counts the bodies whose SHA-256 is in none of the files that have been written to since then.
func (s *Server) lacks(sums [][sha256.Size]byte, since time.Time) int {
	sums = slices.Clone(sums)
	rings, _ := filepath.Glob(filepath.Join(s.data(), "*.ring")) // first, as a body leaves those only once its segment has it
	files, _ := filepath.Glob(filepath.Join(s.data(), "bodies/*.seg"))
	onVolumes, _ := filepath.Glob(s.path("volume?/disk/bodies/*.seg"))
	for _, file := range slices.Concat(rings, files, onVolumes) {
		if info, err := os.Stat(file); err == nil && info.ModTime().Before(since.Add(-time.Second)) {
			continue
		}
		data, err := os.ReadFile(file)
		if os.IsNotExist(err) { // it has just been rewritten
			return s.lacks(sums, since)
		}
		sums = slices.DeleteFunc(sums, func(sum [sha256.Size]byte) bool { return bytes.Contains(data, sum[:]) })
	}
	return len(sums)
}

func (t *Tidier) look(side int) {
	s := t.dial(tidied, side, false)
	defer s.close()
	for _, folder := range []string{"INBOX", agingFolder} {
		if e := s.list(folder, true); e != nil {
			e.Op, e.Mail = "left", named(e.Mail)
			t.add(*e)
		}
	}
}

func (t *Tidier) compare(map[string]*Event) {
	t.unproved = nil // the next round knows nothing of a disk that this one has lost
	t.look(t.anySide())
}

func (t *Tidier) junk(side int) {
	s := t.dial(tidied, side, false)
	defer s.close()
	token, text := t.post.write(t.Rand, 300, false)
	code := s.do("APPEND Drafts {%d+}\r\n%s", len(text), text).find(appendUID)
	if code == nil || !s.open("Drafts", "").ok() {
		return
	}
	reply := s.do("UID MOVE %s Junk", code[2])
	if e := s.event("junk", reply, []Mail{{Token: token}}); reply.ok() && reply.find(copyUID) != nil {
		t.add(e)
	}
}

// hear is the spam filter.
func (o *Office) hear(_ http.ResponseWriter, request *http.Request) {
	if text, err := io.ReadAll(request.Body); err == nil && request.URL.Path == "/spam" {
		o.add(Event{Op: "heard", Account: tidied, Start: o.now(), Mail: []Mail{{Token: o.post.tokenOf(emailID(string(text)))}}})
	}
}

// Monitor asks both sides how they stand, as a load balancer and an alarm would.
type Monitor struct{ *Office }

func (m *Monitor) step() {
	// The first is asked again, so that a change between two answers doesn't pass for both sides being out.
	e := Event{Op: "readyz", Start: m.now()}
	for _, side := range []int{0, 1, 0, 1} {
		code, text := m.servers[side].ask("GET", "/readyz", "", "")
		if e.On = code == http.StatusOK; e.On {
			break
		}
		e.Text += fmt.Sprintf("%s: %d %.80s; ", sideName(side), code, strings.TrimSpace(text))
	}
	m.add(e)
	for side, s := range m.servers {
		start := m.now()
		if status, err := s.status(); err == nil && status.Sides[side].Error == "" {
			backlog := status.Sides[side].Backlog
			m.add(Event{Op: "report", Side: side, Start: start, Count: backlog.Messages, Known: Time(backlog.Oldest * 1e6),
				On: status.Health == 2, Size: s.memory()})
		}
	}
}

// memory returns the most bytes that the process has had in memory.
func (s *Server) memory() (bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", s.process.Pid))
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	_, _ = fmt.Sscan(rest, &bytes) // it may just have ended
	return bytes << 10
}

// ask makes a request of the admin port. The code is 0 if no answer came.
func (s *Server) ask(method, path, token, host string) (code int, text string) {
	request, _ := http.NewRequest(method, "http://"+s.address(portAdmin)+path, nil)
	if request.Close = true; token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	if host != "" {
		request.Host = host
	}
	answer, err := (&http.Client{Timeout: 3 * time.Second}).Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer answer.Body.Close()
	body, _ := io.ReadAll(answer.Body)
	return answer.StatusCode, string(body)
}

// Locksmith changes the pair's key over and over, a step of the runbook at a time. The judge of links sees if that ends one.
type Locksmith struct {
	desk
	stage, first int
	key, token   string // the new key, and the old one's token
}

func (l *Locksmith) step() {
	s := l.servers[(l.first+l.stage)%2]
	var err error
	switch l.stage {
	case 0:
		l.key, l.token = fmt.Sprint(keyPrefix, l.Uint64()), l.tokenOf(s)
		fallthrough
	case 1:
		if err = os.WriteFile(s.path("key"), []byte(l.key), 0o600); err == nil {
			err = os.Rename(s.path("key"), s.path("pair.key.new"))
		}
	case 2:
		if sides := l.latest.Load().Sides; len(sides[0].Keys) != 2 || !slices.Equal(sides[0].Keys, sides[1].Keys) {
			return
		}
		fallthrough
	case 3:
		err = os.Rename(s.path("pair.key.new"), s.path("pair.key"))
	default:
		for side, s := range l.servers {
			code, _ := s.ask("GET", "/api/sessions", l.token, "")
			l.attempt("D40", side, code == http.StatusOK, "the token of a key that has been dropped got %d", code)
		}
		l.stage, l.first = -1, l.anySide()
	}
	l.stage++
	l.want(err == nil, "runs", 0, s.side, "changing the key: %v", err)
}

// tokenOf returns a server's token, which no log may have from then on.
func (o *Office) tokenOf(s *Server, words ...string) string {
	o.mu.Lock()
	defer o.mu.Unlock()
	out, err := s.command(append([]string{"config", "token"}, words...)...)
	if out = strings.TrimSpace(out); err == nil && !slices.Contains(o.secrets, out) {
		o.secrets = append(o.secrets, out)
	}
	return out
}

// meddle has a side reload a configuration with an error in it. Had its other change counted, the mail log would lack what follows.
// No command may run meanwhile.
func (o *Office) meddle(s *Server) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	good, err := os.ReadFile(s.path("twinbox.toml"))
	if err != nil {
		return err
	}
	bad := bytes.Replace(good, []byte("mail_log = true"), []byte("mail_log = false\nlog_level = 'loud'"), 1)
	if err := os.WriteFile(s.path("twinbox.toml"), bad, 0o600); err != nil {
		return err
	}
	s.signal(syscall.SIGHUP)
	out, err := s.command("serve")
	o.attempt("D36", s.side, !strings.Contains(out, "loud"), "a start on a bad configuration (%v): %s", err, out)
	time.Sleep(100 * time.Millisecond)
	return os.WriteFile(s.path("twinbox.toml"), good, 0o600)
}
