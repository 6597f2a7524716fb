package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/ports"
	"twinbox.dev/twinbox/internal/support/sleep"
)

func TestAutoexpungeTakesOnlyWhatBothSidesFindDue(t *testing.T) {
	t.Parallel()
	const users, ages = 4, "[autoexpunge]\n'\\Trash' = '3s'\n'Lists/*' = '1s'\n"
	p := pairtest.New(t, pair.Options{Users: users})
	must.Succeed(t, p.A.Configure(ages+"Junk = '1s'\nDrafts = '1s'"))
	must.Succeed(t, p.B.Configure(ages+"Junk = '1d'"))
	must.Succeed(t, p.Start(t.Context()))
	awaitLink(t, p)
	var trashed [users]time.Time
	for u := range users {
		c := imapSession(t, p.A, pair.User(u), "CREATE Lists/Go")
		for _, folder := range []string{"INBOX", "INBOX", "Junk", "Drafts", "Lists/Go"} {
			must.Get(c.Do("APPEND %s \"01-Jan-2001 00:00:00 +0000\" {6+}\r\nA: b\r\n", folder))(t)
		}
		must.Get(c.Do("SELECT INBOX"))(t)
		trashed[u] = time.Now()
		must.Get(c.Do("MOVE 1 Trash"))(t)
	}
	for u := range users {
		c := imapSession(t, p.B, pair.User(u))
		must.Eventually(t, func() error { return hasFolders(c, map[string]uint32{"Trash": 0, "Lists/Go": 0}) })
		if took := time.Since(trashed[u]); took < 3*time.Second {
			t.Errorf("old mail stayed in Trash for only %v", took)
		}
		expectFolders(t, p, pair.User(u), map[string]uint32{"INBOX": 1, "Junk": 1, "Drafts": 1, "Trash": 0})
		home := p.Servers()[mailbox.Home(pair.User(u))]
		awaitLogged(t, home, "msg=expunged service=autoexpunge .* account="+pair.User(u)+" folder=Trash")
	}
	if got := strings.Count(p.A.Log()+p.B.Log(), "folder=Trash id="); got != users {
		t.Errorf("%d messages were expunged from Trash, want %d", got, users)
	}
}

func TestAutoexpungeWaitsWhileTheSidesAreApart(t *testing.T) {
	t.Parallel()
	p, ann := pairtest.Start(t, pair.Options{Config: "autoexpunge.Trash = '2s'"}), pair.User(0)
	awaitLink(t, p)
	home := p.Servers()[mailbox.Home(ann)]
	p.Wire.Cut()
	must.Await(t, "its home is alone", func() bool { return readyz(home) == "ready, alone" })
	c := imapSession(t, home, ann)
	must.Get(c.Append("Trash", "", []byte("A: b\r\n")))(t)
	time.Sleep(5 * time.Second) // nothing may happen, though it is due for two passes
	must.Succeed(t, hasFolders(c, map[string]uint32{"Trash": 1}))
	p.Wire.Heal()
	must.Eventually(t, func() error { return hasFolders(c, map[string]uint32{"Trash": 0}) })
}

// filter is a spam filter that can be away.
type filter struct {
	mu      sync.Mutex
	away    bool
	keys    []string // of all calls
	learned []string
}

func (f *filter) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	message, _ := io.ReadAll(r.Body)
	_, subject, _ := strings.Cut(strings.TrimSpace(string(message)), "Subject: ")
	f.mu.Lock()
	defer f.mu.Unlock()
	switch f.keys = append(f.keys, r.Header.Get("Idempotency-Key")); {
	case f.away:
		w.WriteHeader(http.StatusServiceUnavailable)
	case subject == "poison":
		w.WriteHeader(http.StatusInternalServerError)
	default:
		f.learned = append(f.learned, fmt.Sprint(r.URL.Path, " ", r.Header.Get("Deliver-To"), " ", subject))
	}
}

func (f *filter) await(t *testing.T, what string, done func() bool) {
	t.Helper()
	must.Await(t, what, func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return done()
	})
}

func TestTheJunkHookHearsOfEachMoveAcrossACrash(t *testing.T) {
	t.Parallel()
	f := &filter{away: true}
	web := httptest.NewServer(f)
	t.Cleanup(web.Close)
	p, ann := pairtest.Start(t, pair.Options{Config: fmt.Sprintf("junk = {spam_url = '%s/spam?password=hunter2', ham_url = '%[1]s/ham'}", web.URL)}), pair.User(0)
	awaitLink(t, p)
	for _, subject := range []string{"poison", "pills", "invoice", "lunch"} {
		must.Succeed(t, deliver(p.A.LMTP, ann, subject))
	}
	imapSession(t, p.B, ann, "SELECT INBOX", "MOVE 1:3 Junk", "MOVE 1 Sent", "SELECT Junk", "COPY 3 INBOX", "MOVE 2 Trash")
	f.await(t, "a call is repeated", func() bool { return len(f.keys) > 1 })
	p.B.Kill()
	f.await(t, "the filter is back", func() bool { f.away = false; return true })
	must.Succeed(t, p.B.Start())

	f.await(t, "it has learned", func() bool { return len(f.learned) >= 3 })
	must.Await(t, "no call waits", func() bool { return len(must.Get(os.ReadDir(p.B.Witness+".junk"))(t)) == 0 })
	web.Close()
	if want := []string{"/spam " + ann + " pills", "/spam " + ann + " invoice", "/ham " + ann + " invoice"}; !slices.Equal(f.learned, want) {
		t.Errorf("it learned %q, want %q", f.learned, want)
	}
	if keys := slices.Compact(f.keys); len(keys) != 4 || strings.Contains(p.B.Log(), "hunter2") {
		t.Errorf("four calls had the keys %q, or the log has the password", keys)
	}
}

// Bug LM5.
func TestTheJunkHookGivesUpOnlyTheMessageThatTheFilterDiesOn(t *testing.T) {
	t.Parallel()
	f := new(filter)
	var calls atomic.Int32
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if calls.Add(1) <= 12 || r.URL.Path == "/ham" && r.Method == http.MethodPost { // at first it dies on anything
			panic(http.ErrAbortHandler)
		} else if r.Method == http.MethodPost {
			f.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(web.Close)
	p, ann := pairtest.Start(t, pair.Options{Config: fmt.Sprintf("junk = {spam_url = '%s/spam', ham_url = '%[1]s/ham'}", web.URL)}), pair.User(0)
	awaitLink(t, p)
	for _, subject := range []string{"pills", "loans"} {
		must.Succeed(t, deliver(p.A.LMTP, ann, subject))
	}
	imapSession(t, p.A, ann, "SELECT INBOX", "MOVE 1 Junk", "SELECT Junk", "COPY 1 Sent", "SELECT INBOX", "MOVE 1 Junk")
	f.await(t, "it has learned both", func() bool { return len(f.learned) == 2 })
}

// Bug FB6.
func TestTheJunkHookOutlastsAFilterThatDiesOnEveryMessage(t *testing.T) {
	t.Parallel()
	f := new(filter)
	var posts atomic.Int32
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			w.WriteHeader(http.StatusMethodNotAllowed)
		} else if posts.Add(1) <= 20 { // five tries for each, which package http may double
			panic(http.ErrAbortHandler)
		} else {
			f.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(web.Close)
	p, ann := pairtest.Start(t, pair.Options{Config: fmt.Sprintf("junk.spam_url = '%s/spam'", web.URL)}), pair.User(0)
	awaitLink(t, p)
	for _, subject := range []string{"pills", "loans"} {
		must.Succeed(t, deliver(p.A.LMTP, ann, subject))
	}
	imapSession(t, p.A, ann, "SELECT INBOX", "MOVE 1:2 Junk")
	f.await(t, "it has learned both", func() bool { return len(f.learned) == 2 })
}

// Bug LM5.
func TestTheJunkHookGoesOnPastAMessageThatEndsTheFilter(t *testing.T) {
	t.Parallel()
	f, address := new(filter), must.Get(ports.Reserve())(t)
	go func() { // as its supervisor would
		for running := true; running; running = sleep.For(t.Context(), time.Second) {
			web := &http.Server{Addr: address}
			web.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/ham" && r.Method == http.MethodPost {
					web.Close()
				} else if r.Method == http.MethodPost {
					f.ServeHTTP(w, r)
				}
			})
			context.AfterFunc(t.Context(), func() { web.Close() })
			web.ListenAndServe()
		}
	}()
	p, ann := pairtest.Start(t, pair.Options{Config: fmt.Sprintf("junk = {spam_url = 'http://%s/spam', ham_url = 'http://%[1]s/ham'}", address)}), pair.User(0)
	awaitLink(t, p)
	for _, subject := range []string{"pills", "loans"} {
		must.Succeed(t, deliver(p.A.LMTP, ann, subject))
	}
	imapSession(t, p.A, ann, "SELECT INBOX", "MOVE 1 Junk", "SELECT Junk", "COPY 1 Sent", "SELECT INBOX", "MOVE 1 Junk")
	f.await(t, "it has learned both", func() bool { return len(f.learned) == 2 })
}
