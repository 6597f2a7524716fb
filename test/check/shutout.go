package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// knockPace is the time between two tries on each side. A server takes seconds over a refusal, so no try waits for the last.
const knockPace = 4 * time.Millisecond

// A pass is a login that works until it is shut out. Each has an account of its own, and none is let in again.
type pass struct {
	name, secret string
	verb         string // of the command that will shut it out
	words        []string
}

// Door has the logins that have been shut out, the latest last.
type Door struct {
	mu   sync.Mutex
	shut []pass
}

// Doorkeeper shuts logins out by commands on one side, whatever state that side and its peer are in.
type Doorkeeper struct {
	desk
	door       *Door
	side, made int
	stock      []pass
}

func (d *Doorkeeper) step() {
	if len(d.stock) == 0 || !d.due(600*time.Millisecond) || !d.servers[d.side].unmet.TryRLock() {
		return
	}
	defer d.servers[d.side].unmet.RUnlock()
	p := d.stock[0]
	d.stock = d.stock[1:]
	e := d.run(d.side, doorkeeper, p.verb, password+"-new\n", append([]string{p.name}, p.words...)...)
	e.Op, e.Folder, e.On = "shut", p.name, !strings.Contains(e.Text, "could not reach")
	if d.add(e); e.Outcome == done {
		d.door.mu.Lock()
		defer d.door.mu.Unlock()
		d.door.shut = append(d.door.shut, p)
	}
}

// compare makes the next round's logins, and shows that each works on both sides.
func (d *Doorkeeper) compare(map[string]*Event) {
	for len(d.stock) < 12 {
		d.made++
		p := pick(d.Rand, []pass{{verb: "account lock"}, {verb: "account remove"}, {verb: "account app-password revoke", words: []string{"phone"}},
			{verb: "account passwd", words: []string{"--scheme", "PLAIN"}}, {verb: "account set", words: []string{"--deny", "imap,pop3,sieve,smtp"}}})
		p.name, p.secret = fmt.Sprintf("door-%s%d@example.test", sideName(d.side), d.made), password
		d.succeeds("D46", d.run(d.side, doorkeeper, "account add", password+"\n", p.name, "--scheme", "PLAIN"))
		if slices.Contains(p.words, "phone") {
			printed := d.run(d.side, doorkeeper, "account app-password add", "", p.name, "phone").Text
			for l := range strings.Lines(printed) {
				if words := strings.Fields(l); len(words) == 1 {
					p.secret = words[0]
				}
			}
		}
		for side := range d.servers {
			e := d.try(d.Rand, side, p)()
			d.want(e.Outcome == done, "D46", doorkeeper, side, "%v got %q before it was shut out", &e, e.Text)
		}
		d.stock = append(d.stock, p)
	}
}

// besiege keeps trying them on one side, mostly the latest, until the run is over. Tries pile up at a side that is paused.
func (r *Run) besiege(door *Door, side int) {
	dice, room := rand.New(rand.NewPCG(r.seed, 1<<34+uint64(side))), make(chan struct{}, 3000)
	for ; !r.over.Load(); time.Sleep(knockPace) {
		door.mu.Lock()
		shut := door.shut
		door.mu.Unlock()
		if len(shut) == 0 {
			continue
		}
		try := r.try(dice, side, pick(dice, shut[max(0, len(shut)-pick(dice, []int{1, 3, 6, len(shut)})):]))
		room <- struct{}{}
		r.workers.Go(func() {
			if e := try(); e.Text != "" {
				r.add(e)
			}
			<-room
		})
	}
}

// try returns a login by any service. Each comes from another address of loopback, so that no throttle holds its check back.
func (r *Run) try(dice *rand.Rand, side int, p pass) func() Event {
	port := pick(dice, []int{portIMAP, portPOP3, portSieve, portSASL})
	from := net.IPv4(127, byte(1+dice.IntN(250)), byte(dice.IntN(256)), byte(1+dice.IntN(250)))
	return func() Event {
		e := Event{Op: "knock", Account: doorkeeper, Side: side, Folder: p.name, Start: r.now(), Outcome: refused}
		w := dialWireFrom(&net.TCPAddr{IP: from}, r.servers[side].address(port))
		defer w.close()
		var in bool
		switch port {
		case portIMAP:
			w.line()
			for e.Text = w.ask("t LOGIN " + p.name + " " + p.secret); strings.HasPrefix(e.Text, "* "); {
				e.Text = w.line()
			}
			e.Flag, in = "imap", strings.HasPrefix(e.Text, "t OK")
		case portPOP3:
			w.line()
			w.ask("USER " + p.name)
			e.Text = w.ask("PASS " + p.secret)
			e.Flag, in = "pop3", strings.HasPrefix(e.Text, "+OK")
		case portSieve:
			w.manage("")
			e.Flag = "sieve"
			e.Text, in = w.manage(fmt.Sprintf(`AUTHENTICATE "PLAIN" %q`, plainLogin(p.name, p.secret)))
		default:
			for l := w.askLine("VERSION\t1\t0\nCPID\t1\n"); l != "DONE" && w.err == nil; {
				l = w.line()
			}
			e.Text = w.askLine(fmt.Sprintf("AUTH\t1\tPLAIN\tservice=smtp\trip=%v\tresp=%s\n", from, plainLogin(p.name, p.secret)))
			e.Flag, in = "smtp", strings.HasPrefix(e.Text, "OK\t")
		}
		if e.End = r.now(); in {
			e.Outcome = done
		}
		return e
	}
}

// staleMachine replaces a machine by one that is deployed with the account file of a few seconds ago, and nothing else.
// The link is sound until it has caught up, so it may let nobody in who has been shut out since.
func (r *Run) staleMachine(side int) error {
	s := r.servers[side]
	passwd, err := os.ReadFile(s.path("state/passwd"))
	if err != nil {
		return err
	}
	r.rest(2000, 3000)
	s.unmet.Lock()
	r.newMachine = s
	r.await(Status.safe, time.Minute)
	err = r.emptyDisk(Event{Side: side, Machine: true}, func() error {
		return errors.Join(os.RemoveAll(s.path("old")), os.RemoveAll(s.path("state")), os.Mkdir(s.path("state"), 0o700),
			os.WriteFile(s.path("state/passwd"), passwd, 0o600))
	})
	r.await(caughtUp, time.Minute)
	return err
}

// judgeKnocks wants every login refused whose side knew that it is shut out, or had only been away and could ask its peer.
func (r *Round) judgeKnocks() {
	for _, e := range r.of("shut") {
		r.shut[e.Folder] = e
	}
	for _, e := range r.of("knock") {
		if command := r.shut[e.Folder]; r.knows(e, command) {
			r.want(e.Outcome != done, "D46", e, "%v was let in, after %v", e, command)
		} else if r.couldAsk(e, command) {
			r.checks["logins after an absence"]++
			r.want(e.Outcome != done, "D46", e, "%v was let in by a side that had been away, and could have learnt of %v", e, command)
		}
	}
}

func (r *Round) couldAsk(e, command *Event) bool {
	meanwhile := func(f *Event) bool { return overlaps(f, command.Start, e.End) }
	linkedAfter := func(f *Event) bool { // until then the sides are still apart
		return slices.ContainsFunc(r.linkings, func(l *Event) bool { return f.Start < l.Start && l.Start < e.Start })
	}
	away, reachable := false, r.fullLease && !slices.ContainsFunc(r.stalls, meanwhile)
	for _, f := range r.faultsOf(down, brokenLink) {
		if f.Text == down && f.Side == e.Side {
			away = away || overlaps(f, command.Start, command.End)
		} else if meanwhile(f) || f.Start < e.End && !linkedAfter(f) {
			reachable = false
		}
	}
	return command.End < e.Start && away && reachable
}
