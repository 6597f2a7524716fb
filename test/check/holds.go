package main

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
)

// Holder puts mail in an account, deletes it in several ways, and purges some. Under a legal hold that must be refused.
type Holder struct {
	desk
	account int
	held    bool
	pair    atomic.Int32 // that has the account: 0, or in a fleet 1
	session *Session
	on      int // the session's server: see Run.server
}

func (h *Holder) open() error {
	if !h.held {
		return nil
	}
	if e := h.run(0, h.account, "account set", "", address(h.account), "--legal-hold"); e.Outcome != done {
		return fmt.Errorf("setting a hold: %s", e.Text)
	}
	return nil
}

func (h *Holder) anyServer() int { return 2*int(h.pair.Load()) + h.anySide() }

func (h *Holder) step() {
	if h.session == nil || h.session.dead || h.IntN(10) == 0 {
		h.session.close()
		h.on = h.anyServer()
		h.session = h.knock(h.server(h.on), byte(20+h.IntN(200))) // a pair that it has just left refuses it, and would throttle others
		if h.session.account = h.account; !h.session.do("LOGIN %s %s", address(h.account), password).ok() {
			h.session.close()
			return
		}
	}
	s := h.session
	look := s.list("INBOX", true)
	if look == nil {
		return
	}
	if len(look.Mail) <= h.IntN(60) {
		token, text := h.post.write(h.Rand, pick(h.Rand, []int{600, 3000, 30000}), false)
		e := s.event("put", s.do("APPEND INBOX {%d+}\r\n%s", len(text), text), []Mail{{Token: token}})
		e.Side = h.on
		h.add(e)
		return
	}
	m := pick(h.Rand, []Mail{pick(h.Rand, look.Mail), look.Mail[len(look.Mail)-1]}) // the newest may not have crossed
	switch n := h.IntN(10); {
	case n < 6:
		s.remove(fmt.Sprint(m.UID))
	case n < 7:
		s.do("CREATE Box-%s", m.Token)
		s.do("UID MOVE %d Box-%s", m.UID, m.Token)
		s.do("DELETE Box-%s", m.Token)
	case n < 8:
		h.run(h.anyServer(), h.account, "mail expunge", "", address(h.account), "--folder", "INBOX", "--subject", m.Token, "--apart")
	default: // a purge also takes the copies that were deleted before it
		s.do("UID COPY %d Drafts", m.UID)
		s.remove(h.some(s, "Drafts", 1))
		e := h.run(h.anyServer(), h.account, "mail expunge", "", address(h.account), "--folder", "*", "--subject", m.Token, "--purge", "--json")
		if named, _ := reported(e.Text); named == nil {
			e.Outcome = unknown
		}
		e.Op, e.Mail = "purge", []Mail{{Token: m.Token}}
		h.add(e)
	}
}

// compare records what `export --deleted` gives on each server, also on those of the pair that doesn't have the account.
func (h *Holder) compare(map[string]*Event) {
	for on := 0; on < 2 || on < 4 && h.fleet != nil; on++ {
		dir, owns := h.copies(fmt.Sprint("held", h.account)), on/2 == int(h.pair.Load())
		words := []string{"--deleted", address(h.account), dir}
		if !owns {
			words = append(words, "--pair", pairName(on/2))
		}
		e := h.run(on, h.account, "export", "", words...)
		if e.Op, e.On, e.Text = "leftovers", h.held, fmt.Sprintf("%.400s", e.Text); owns {
			e.Op = "handover"
		}
		_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
			if filepath.Base(filepath.Dir(path)) == "cur" {
				text, _ := os.ReadFile(path)
				token := h.post.tokenOf(emailID(string(text)))
				h.want(token != "", "D2", h.account, on, "%s has bytes that nobody sent", path)
				if e.Mail = append(e.Mail, Mail{Token: token}); strings.Contains(path, "Deleted mail") {
					e.Count++
				}
			}
			return nil
		})
		h.add(e)
		os.RemoveAll(dir)
	}
}

// Bins is what the holders have done, over the whole run.
type Bins struct {
	put      map[int][]*Event  // each account's messages that no limit lets be lost
	purges   map[string]*Event // by token: the one that was surely made, or else nil if any was tried
	weakened bool              // damage, a full disk or an earlier release may have cost deleted mail that is not held
}

func (r *Round) judgeBins() {
	b := &r.bins
	b.weakened = b.weakened || r.has(rotten, spoiled) || strings.Contains(r.name, "full-disk") || strings.Contains(r.name, "lost-volume")
	for _, e := range r.of("put") {
		if r.sure(e) {
			b.put[e.Account] = append(b.put[e.Account], e)
		}
	}
	for _, e := range r.of("purge") {
		onPeer := *e // the command picks the side
		onPeer.Side ^= 1
		if token := e.Mail[0].Token; r.sure(e) && r.sure(&onPeer) {
			b.purges[token] = e
			r.checks["purges"]++
		} else if b.purges[token] == nil {
			b.purges[token] = nil
		}
	}
	for _, e := range r.of("handover", "leftovers") {
		found := map[string]bool{}
		if e.Op == "handover" && e.On {
			r.checks["held messages that exports had as deleted"] += e.Count
		}
		for _, m := range e.Mail {
			found[m.Token] = true
		}
		for token, purge := range b.purges {
			if purge != nil && purge.Account == e.Account && !r.want(!found[token], "D51", e, "%v has %s, after %v", e, token, purge) {
				b.purges[token] = nil // it is told once
			}
		}
		if e.Op == "leftovers" || !e.On && b.weakened {
			continue
		}
		promise := "D51"
		if e.On {
			promise = "D52"
		}
		if !r.want(e.Outcome == done, promise, e, "at rest, %v says: %s", e, e.Text) {
			continue
		}
		b.put[e.Account] = slices.DeleteFunc(b.put[e.Account], func(put *Event) bool {
			token := put.Mail[0].Token
			_, tried := b.purges[token]
			return (e.On || !tried) && !r.want(found[token], promise, e, "%v lacks %s, which is held, or was never purged: %v", e, token, put)
		})
	}
}
