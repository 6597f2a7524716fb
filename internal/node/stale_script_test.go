package node_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/sieve"
	"twinbox.dev/twinbox/internal/frontend/sieve/filter"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
)

// staleScripts is a story in which side b is a restored backup that can't reach side a, where the scripts have changed.
type staleScripts struct {
	before, after string            // the operator's
	old, current  map[string]string // the account's, of which "main" is active
}

const staleAccount = "zoe"

// play calls apart while b knows only the old scripts, and linked once it has caught up.
func (s staleScripts) play(t *testing.T, apart, linked func(r *rig)) {
	file := func(text string) []string {
		if text == "" {
			return nil
		}
		path := filepath.Join(t.TempDir(), "site.sieve")
		must.Succeed(t, os.WriteFile(path, []byte(text), 0o600))
		return []string{path}
	}
	opts := filter.Options{Site: sieve.Site{Relay: true, MaxRedirects: 4}, Before: file(s.before), After: file(s.after), Log: slog.New(slog.DiscardHandler)}
	story(t, func(r *rig) {
		r.tweak = func(o *node.Options) { o.Filter, o.AwaitScripts = must.Get(filter.New(opts))(r.t), true }
		install := func(scripts map[string]string) {
			for name, text := range scripts {
				r.must(r.sides[a].PutScript(r.t.Context(), staleAccount, name, text))
			}
			if scripts["main"] != "" {
				r.must(r.sides[a].ActivateScript(r.t.Context(), staleAccount, "main"))
			}
			r.settle()
		}
		stock(r)
		install(s.old)
		backup := r.image(b, 100)
		r.must(r.send(a, "u0", "later", 100))
		install(s.current)
		r.wire.cut()
		r.restore(b, backup)
		r.start(b)
		time.Sleep(bound)
		apart(r)
		r.wire.repair()
		r.settle()
		linked(r)
	})
}

func offerToStaleSide(r *rig, subject string) error { return offerTo(r, b, subject) }

func offerTo(r *rig, side int, subject string) error {
	text := "To: zoe@example.test\r\nSubject: " + subject + "\r\n\r\n"
	body, err := r.sides[side].Receive(r.t.Context(), strings.NewReader(text))
	r.must(err)
	defer body.Release()
	return r.sides[side].Deliver(r.t.Context(), backend.Delivery{Account: staleAccount, Recipient: "zoe@example.test", Sender: "ann@example.org", Body: body})
}

// duePosts counts what side b would hand to the relay for the account.
func duePosts(r *rig) (due int) {
	for _, id := range must.Get(r.sides[b].Posts(backend.PostID{}))(r.t) {
		if id.Account != staleAccount {
			continue
		}
		if post := must.Get(r.sides[b].OpenPost(r.t.Context(), id))(r.t); post != nil {
			if due++; post.Mail != nil {
				r.must(post.Mail.Close())
			}
		}
	}
	return due
}

func TestAStaleScriptDefersWhatItWouldDestroyOrForward(t *testing.T) {
	t.Parallel()
	main := func(text string) map[string]string { return map[string]string{"main": text} }
	const files = `require "fileinto"; fileinto "INBOX";`
	for name, s := range map[string]staleScripts{
		"reject":          {old: main(`require "reject"; reject "no";`), current: main("keep;")},
		"redirect":        {old: main(`redirect "thief@example.net";`), current: main("keep;")},
		"redirect a copy": {old: main(`redirect "thief@example.net"; keep;`), current: main("keep;")},
		"an included script": {old: map[string]string{"main": `require "include"; include "part";`, "part": "discard;"},
			current: map[string]string{"part": "keep;"}},
		"one that the operator's includes": {before: `require "include"; include :personal :optional "part";`,
			old: map[string]string{"part": `redirect "thief@example.net"; keep;`}, current: map[string]string{"part": "keep;"}},
		"the operator discards what the old one keeps":      {after: "discard;", old: main("keep;"), current: main(files)},
		"the operator discards what a first script rescues": {after: "discard;", current: main(files)},
	} {
		t.Run(name, func(t *testing.T) {
			s.play(t, func(r *rig) {
				err := offerToStaleSide(r, "wanted")
				if _, rejected := errors.AsType[backend.Rejection](err); err == nil || rejected {
					r.t.Errorf("the delivery got %v, and should have been deferred", err)
				}
			}, func(r *rig) {
				r.must(offerToStaleSide(r, "wanted"))
				if _, messages, err := inbox(r.t.Context(), r.sides[a].Node, staleAccount); err != nil || len(messages) != 1 || duePosts(r) != 0 {
					r.t.Errorf("INBOX has %d messages (%v), and the queue %d", len(messages), err, duePosts(r))
				}
			})
		})
	}
}

func TestAStaleScriptDefersNothingElse(t *testing.T) {
	t.Parallel()
	keeps, away := map[string]string{"main": "keep;"}, map[string]string{"main": `require "vacation"; vacation "Away";`}
	const archives = `require "copy"; redirect :copy "archive@example.net";`
	for name, c := range map[string]struct {
		staleScripts
		posts int
	}{
		"the operator archives first":    {staleScripts{before: archives, old: keeps}, 1},
		"the operator archives last":     {staleScripts{after: archives, old: keeps}, 1},
		"the operator discards first":    {staleScripts{before: "discard;", old: keeps}, 0},
		"a vacation that still holds":    {staleScripts{old: away}, 1},
		"a vacation that was called off": {staleScripts{old: away, current: keeps}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c.play(t, func(r *rig) {
				r.quickly("a delivery to b", func() error { return offerToStaleSide(r, "wanted") })
			}, func(r *rig) {
				if due := duePosts(r); due != c.posts {
					r.t.Errorf("the relay gets %d messages, want %d", due, c.posts)
				}
			})
		})
	}
}

func TestAReplyThatWasCalledOffDoesNotCountAsSent(t *testing.T) {
	t.Parallel()
	const away = `require "vacation"; vacation "Away";`
	staleScripts{old: map[string]string{"main": away}, current: map[string]string{"main": away + " keep;"}}.play(t, func(r *rig) {
		r.must(offerToStaleSide(r, "first"))
	}, func(r *rig) {
		before := duePosts(r)
		if r.must(offerToStaleSide(r, "second")); before != 0 || duePosts(r) != 1 {
			r.t.Errorf("the relay gets %d replies to the first and %d to the second, want 0 and 1", before, duePosts(r))
		}
	})
}

func TestAFolderThatAScriptCreatesInheritsNoRevokedRight(t *testing.T) {
	t.Parallel()
	for _, revoked := range []bool{false, true} {
		story(t, func(r *rig) {
			r.tweak = func(o *node.Options) {
				o.Filter = scripted(func(backend.Case) mailbox.Filing {
					return mailbox.Filing{Copies: []mailbox.Copy{{Folder: "Team/New", Create: true}}}
				})
			}
			r.pair()
			doWhilePouring(r, a, staleAccount, "CREATE Team", "SETACL Team bob lr")
			if r.settle(); revoked {
				r.wire.holdUpAllButSignals(a, 1500*time.Millisecond)
				doWhilePouring(r, a, staleAccount, "DELETEACL Team bob")
			}
			r.must(offerToStaleSide(r, "salaries"))
			r.settle()
			if acl := doWhilePouring(r, a, staleAccount).ask("GETACL Team/New"); strings.Contains(acl, "bob") == revoked {
				r.t.Errorf("revoked is %v, and the new folder has %q", revoked, acl)
			}
		})
	}
}

// The user has let one message through, and put the script back. Side b knows of neither, so to it the script still stands.
func TestBugK4ARetryOfMailThatThePeerTookIsNotRejected(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	const rejects = `require "reject"; reject "no";`
	story(t, func(r *rig) {
		r.tweak = func(o *node.Options) {
			o.Filter = must.Get(filter.New(filter.Options{Log: slog.New(slog.DiscardHandler)}))(r.t)
		}
		r.pair()
		put := func(text string) { r.must(r.sides[a].PutScript(r.t.Context(), staleAccount, "main", text)) }
		put(rejects)
		r.must(r.sides[a].ActivateScript(r.t.Context(), staleAccount, "main"))
		r.settle()
		r.wire.holdUpAllButSignals(a, 1500*time.Millisecond)
		put("keep;")
		r.must(offerTo(r, a, "wanted"))
		put(rejects)
		if err := offerTo(r, b, "wanted"); err != nil {
			r.t.Errorf("the retry got: %v", err)
		}
	})
}
