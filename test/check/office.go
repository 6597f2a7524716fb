package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// The accounts that only the office uses. The judge of ordinary mail knows nothing of them.
const (
	tidied   = 100 + iota // its mail ages, and is moved to Junk
	restored              // its mail is deleted, and brought back from a backup
	imported              // it follows another server
	host                  // it shares its inbox with some of a name's owners
	prowler               // it tries to reach the others' mail
	fenced                // it has allow_nets
	guessed               // its password is guessed at

	firstRegistrar = 200
)

const (
	keyPrefix   = "the key of a test pair, " // no log may have it
	agingFolder = "Aging"
	agingTime   = 5 * second
)

// Office is what -operator adds to a run: an operator's commands, a monitor and an intruder, all at work while the faults go on.
type Office struct {
	*Run
	dir     string
	source  *Server // what is imported from. It has another key, and keeps dialling the pair
	scratch *Server // where a backup is restored, to be read
	hook    net.Listener

	mu      sync.Mutex // also held to read or spoil a configuration while the clients rest
	secrets []string   // besides passwords and keys
}

// amend adds to a side's settings. Commands reach the peer's admin port through the link, so its faults hit them too.
func (o *Office) amend(s *Server, with *settings) {
	hook := fmt.Sprintf("http://127.0.0.1:%d/%%s?password=%s", o.port+portHook, password)
	with.accounts = append(with.accounts, tidied, restored, imported, host, prowler, fenced, guessed)
	with.peerAdmin = s.address(portAdminDials)
	with.more = fmt.Sprintf("autoexpunge.%s = \"%ds\"\njunk.spam_url = %q\njunk.ham_url = %q\n",
		agingFolder, agingTime/second, fmt.Sprintf(hook, "spam"), fmt.Sprintf(hook, "ham"))
}

func (o *Office) open(add func(Client, time.Duration), dice func() *rand.Rand) (err error) {
	if o.hook, err = net.Listen("tcp", o.servers[0].address(portHook)); err != nil {
		return err
	}
	go func() { _ = http.Serve(o.hook, http.HandlerFunc(o.hear)) }() // until it is closed
	o.link.set(func() { o.link.tap = o.overhear })
	o.source, o.scratch = o.lone("source", 20), o.lone("scratch", 30)
	if err := errors.Join(o.source.configure(o.options, settings{accounts: []int{imported}, key: "the key of another pair",
		peer: o.servers[1].address(portPeer), peerAdmin: nowhere}), o.source.serveAlone()); err != nil {
		return err
	}
	s := o.dial(tidied, 0, false)
	defer s.close()
	if reply := s.do("CREATE %s", agingFolder); !reply.ok() {
		return fmt.Errorf("creating %s: %s", agingFolder, reply.text)
	}
	seat := func() desk { return desk{Office: o, Rand: dice()} }
	follow := func(account int, c interface {
		Client
		Follower
	}) {
		add(c, 20*time.Millisecond)
		o.followers[account] = append(o.followers[account], c)
	}
	last := o.accounts - 1
	follow(0, &Archivist{desk: seat()})
	follow(last, &Exporter{desk: seat()})
	follow(0, &Restorer{desk: seat()})
	follow(0, &Importer{desk: seat(), undone: map[string]string{}})
	follow(last, &Janitor{desk: seat()})
	follow(0, &Tidier{desk: seat()})
	add(&Locksmith{desk: seat()}, 700*time.Millisecond)
	for i := range 2 {
		r := &Registrar{desk: seat(), account: firstRegistrar + i}
		add(r, 20*time.Millisecond)
		add(&Correspondent{seat(), r}, 60*time.Millisecond)
		add(&Tenant{desk: seat(), of: r}, 60*time.Millisecond)
		add(&Tenant{desk: seat(), of: r, stale: true}, 100*time.Millisecond)
	}
	// These change no mail, so a checkpoint need not wait for them.
	for _, c := range []Client{&Monitor{o}, &Intruder{desk{Office: o, Rand: rand.New(rand.NewPCG(o.seed, 1<<33))}}, &Guesser{Office: o}} {
		o.workers.Go(func() {
			for ; !o.over.Load(); time.Sleep(200 * time.Millisecond) {
				c.step()
			}
		})
	}
	return nil
}

func (o *Office) lone(name string, port int) *Server {
	return &Server{port: o.port + port, program: o.program, dir: filepath.Join(o.dir, name), record: o.Record}
}

// serveAlone starts a server that has no peer.
func (s *Server) serveAlone() error {
	if err := s.start(); err != nil {
		return err
	}
	if out, err := s.command("resume", "--yes"); err != nil {
		return fmt.Errorf("resume: %w: %s", err, out)
	}
	return nil
}

func (o *Office) close() {
	for _, s := range []*Server{o.source, o.scratch} {
		if s != nil {
			s.close()
		}
	}
	if o.hook != nil {
		o.hook.Close()
	}
	os.RemoveAll(filepath.Join(o.dir, "copies"))
}

// copies is where backups and exports go.
func (o *Office) copies(name string) string {
	dir := filepath.Join(o.dir, "copies")
	_ = os.MkdirAll(dir, 0o700) // the command that writes there says if it failed
	return filepath.Join(dir, name)
}

// run runs a command with a side's configuration, and records that. It returns the event with all that was printed.
func (o *Office) run(side, account int, verb, input string, words ...string) Event {
	e := Event{Op: "command", Flag: verb, Account: account, Side: side, Start: o.now(), Outcome: done}
	out, err := o.server(side).feed(input, append(strings.Fields(verb), words...)...)
	if e.End, e.Text = o.now(), fmt.Sprintf("%.300s", out); err != nil {
		e.Outcome = unknown
	}
	o.add(e)
	o.want(e.End-e.Start < 60*second, "runs", account, side, "%s %v did not end in a minute: %s", verb, words, e.Text)
	e.Text = out
	return e
}

// knock connects from another address of loopback, for a client whose refusals say nothing against the server.
func (o *Office) knock(to *Server, from byte) *Session {
	s := &Session{Run: o.Run, side: to.side, quiet: true}
	_ = s.connect(to, from) // a dead session answers nothing
	return s
}

func (o *Office) visit(to *Server, account int) *Session {
	s := o.knock(to, 1)
	if s.account = account; !s.do("LOGIN %s %s", address(account), password).ok() {
		s.close()
	}
	return s
}

// expect records what was found beside what was due, a line for each thing.
func (o *Office) expect(promise string, account, side int, what string, due, found []string) {
	o.add(Event{Op: "expect", Promise: promise, Account: account, Side: side, Start: o.now(), Text: what,
		Tree: map[string][]string{"due": due, "found": found}})
}

// succeeds expects a command to have exited with 0.
func (o *Office) succeeds(promise string, e Event) {
	found := e.Outcome
	if found != done {
		found = fmt.Sprintf("%.400s", e.Text)
	}
	o.expect(promise, e.Account, e.Side, e.Flag+" on a pair at rest", []string{done}, []string{found})
}

// attempt records something that must not get through.
func (o *Office) attempt(promise string, side int, through bool, format string, args ...any) {
	o.add(Event{Op: "attempt", Promise: promise, Side: side, Start: o.now(), On: through, Text: fmt.Sprintf("%.300s", fmt.Sprintf(format, args...))})
}

// drop delivers one new message, and returns the event with the last reply.
func (o *Office) drop(dice *rand.Rand, side int, to string) (e Event, text string) {
	token, text := o.post.write(dice, 300, true)
	e = Event{Side: side, Start: o.now(), Outcome: unknown, Mail: []Mail{{Token: token}}}
	w := dialLMTP(o.servers[side])
	defer w.close()
	e.Text, e.Outcome = w.submit(to, text)
	e.End = o.now()
	return e, text
}

// desk is what each of the office's clients has.
type desk struct {
	*Office
	*rand.Rand
	next, aimed Time
}

// due reports whether to run a command now. One is aimed to begin just before each round's first fault, which then hits it part way.
func (d *desk) due(every time.Duration) bool {
	if fault := Time(d.faultAt.Load()); fault != d.aimed {
		d.aimed, d.next = fault, fault-Time(d.Int64N(int64(second/4)))
	}
	if d.now() < d.next {
		return false
	}
	d.next = d.now() + Time(d.Int64N(2*every.Microseconds()))
	return true
}

func (d *desk) anySide() int { return d.IntN(2) }

// fill appends new messages with some flags.
func (d *desk) fill(s *Session, folder string, n int) {
	var literals strings.Builder
	for range n {
		_, text := d.post.write(d.Rand, pick(d.Rand, []int{400, 3000, 20000}), false)
		fmt.Fprintf(&literals, ` (%s) "%02d-Mar-2020 10:%02d:00 +0000" {%d+}`+"\r\n%s",
			strings.Join(sharedFlags[d.IntN(2):2+d.IntN(4)], " "), 1+d.IntN(28), d.IntN(60), len(text), text)
	}
	s.do("APPEND %q%s", folder, literals.String())
}

// some returns the UIDs of about one in so many of a folder's messages, as a set. It leaves the folder open.
func (d *desk) some(s *Session, folder string, oneIn int) string {
	chosen := []Mail{{UID: 1 << 30}} // a set may not be empty
	if e := s.list(folder, true); e != nil {
		chosen = append(chosen, slices.DeleteFunc(e.Mail, func(Mail) bool { return d.IntN(oneIn) > 0 })...)
	}
	return setOf(chosen)
}

func (s *Session) remove(set string) {
	s.do(`UID STORE %s +FLAGS.SILENT (\Deleted)`, set)
	s.do("UID EXPUNGE %s", set)
}

// inventory describes each message of an account, and reads its bytes.
func (s *Session) inventory(describe func(folder *Event, m Mail) string) (lines []string) {
	for _, name := range names(s.do(`LIST "" *`), false) {
		folder := s.list(name, true)
		if folder == nil {
			return append(lines, name+" can't be listed")
		}
		if read, _ := s.readBodies("1:*"); read != len(folder.Mail) {
			lines = append(lines, fmt.Sprintf("%s has %d bodies for %d messages", name, read, len(folder.Mail)))
		}
		for _, m := range folder.Mail {
			lines = append(lines, describe(folder, m))
		}
	}
	return lines
}
