package mail_test

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/sieve"
	"twinbox.dev/twinbox/internal/frontend/sieve/filter"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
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
func (s staleScripts) play(t *testing.T, apart, linked func(r *rig.Rig)) {
	file := func(text string) []string {
		if text == "" {
			return nil
		}
		path := filepath.Join(t.TempDir(), "site.sieve")
		must.Succeed(t, os.WriteFile(path, []byte(text), 0o600))
		return []string{path}
	}
	opts := filter.Options{Site: sieve.Site{Relay: true, MaxRedirects: 4}, Before: file(s.before), After: file(s.after), Log: slog.New(slog.DiscardHandler)}
	rig.Story(t, func(r *rig.Rig) {
		r.Tweak = func(o *node.Options) { o.Filter, o.AwaitScripts = must.Get(filter.New(opts))(r.T), true }
		install := func(scripts map[string]string) {
			for name, text := range scripts {
				r.Must(r.Sides[a].PutScript(r.T.Context(), staleAccount, name, text))
			}
			if scripts["main"] != "" {
				r.Must(r.Sides[a].ActivateScript(r.T.Context(), staleAccount, "main"))
			}
			r.Settle()
		}
		rig.Stock(r)
		install(s.old)
		backup := r.Image(b, 100)
		r.Must(r.Send(a, "u0", "later", 100))
		install(s.current)
		r.Wire.Cut()
		r.Restore(b, backup)
		r.Start(b)
		time.Sleep(rig.Bound)
		apart(r)
		r.Wire.Repair()
		r.Settle()
		linked(r)
	})
}

func offerToStaleSide(r *rig.Rig, subject string) error { return offerTo(r, b, subject) }

func offerTo(r *rig.Rig, side int, subject string) error {
	text := "To: zoe@example.test\r\nSubject: " + subject + "\r\n\r\n"
	body, err := r.Sides[side].Receive(r.T.Context(), strings.NewReader(text))
	r.Must(err)
	defer body.Release()
	return r.Sides[side].Deliver(r.T.Context(), backend.Delivery{Account: staleAccount, Recipient: "zoe@example.test", Sender: "ann@example.org", Body: body})
}

// duePosts counts what side b would hand to the relay for the account.
func duePosts(r *rig.Rig) (due int) {
	for _, id := range must.Get(r.Sides[b].Posts(backend.PostID{}))(r.T) {
		if id.Account != staleAccount {
			continue
		}
		if post := must.Get(r.Sides[b].OpenPost(r.T.Context(), id))(r.T); post != nil {
			if due++; post.Mail != nil {
				r.Must(post.Mail.Close())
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
			s.play(t, func(r *rig.Rig) {
				err := offerToStaleSide(r, "wanted")
				if _, rejected := errors.AsType[backend.Rejection](err); err == nil || rejected {
					r.T.Errorf("the delivery got %v, and should have been deferred", err)
				}
			}, func(r *rig.Rig) {
				r.Must(offerToStaleSide(r, "wanted"))
				if _, messages, err := rig.Inbox(r.T.Context(), r.Sides[a].Node, staleAccount); err != nil || len(messages) != 1 || duePosts(r) != 0 {
					r.T.Errorf("INBOX has %d messages (%v), and the queue %d", len(messages), err, duePosts(r))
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
			c.play(t, func(r *rig.Rig) {
				r.Quickly("a delivery to b", func() error { return offerToStaleSide(r, "wanted") })
			}, func(r *rig.Rig) {
				if due := duePosts(r); due != c.posts {
					r.T.Errorf("the relay gets %d messages, want %d", due, c.posts)
				}
			})
		})
	}
}

func TestAReplyThatWasCalledOffDoesNotCountAsSent(t *testing.T) {
	t.Parallel()
	const away = `require "vacation"; vacation "Away";`
	staleScripts{old: map[string]string{"main": away}, current: map[string]string{"main": away + " keep;"}}.play(t, func(r *rig.Rig) {
		r.Must(offerToStaleSide(r, "first"))
	}, func(r *rig.Rig) {
		before := duePosts(r)
		if r.Must(offerToStaleSide(r, "second")); before != 0 || duePosts(r) != 1 {
			r.T.Errorf("the relay gets %d replies to the first and %d to the second, want 0 and 1", before, duePosts(r))
		}
	})
}

func TestAFolderThatAScriptCreatesInheritsNoRevokedRight(t *testing.T) {
	t.Parallel()
	for _, revoked := range []bool{false, true} {
		rig.Story(t, func(r *rig.Rig) {
			r.Tweak = func(o *node.Options) {
				o.Filter = scripted(func(backend.Case) mailbox.Filing {
					return mailbox.Filing{Copies: []mailbox.Copy{{Folder: "Team/New", Create: true}}}
				})
			}
			r.Pair()
			rig.RunCommands(r, a, staleAccount, "CREATE Team", "SETACL Team bob lr")
			if r.Settle(); revoked {
				r.Wire.HoldUpAllButSignals(a, 1500*time.Millisecond)
				rig.RunCommands(r, a, staleAccount, "DELETEACL Team bob")
			}
			r.Must(offerToStaleSide(r, "salaries"))
			r.Settle()
			if acl := rig.RunCommands(r, a, staleAccount).Ask("GETACL Team/New"); strings.Contains(acl, "bob") == revoked {
				r.T.Errorf("revoked is %v, and the new folder has %q", revoked, acl)
			}
		})
	}
}

// Bug K4. The user has let one message through, and put the script back. Side b knows of neither, so to it the script still stands.
func TestARetryOfMailThatThePeerTookIsNotRejected(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	const rejects = `require "reject"; reject "no";`
	rig.Story(t, func(r *rig.Rig) {
		r.Tweak = func(o *node.Options) {
			o.Filter = must.Get(filter.New(filter.Options{Log: slog.New(slog.DiscardHandler)}))(r.T)
		}
		r.Pair()
		put := func(text string) { r.Must(r.Sides[a].PutScript(r.T.Context(), staleAccount, "main", text)) }
		put(rejects)
		r.Must(r.Sides[a].ActivateScript(r.T.Context(), staleAccount, "main"))
		r.Settle()
		r.Wire.HoldUpAllButSignals(a, 1500*time.Millisecond)
		put("keep;")
		r.Must(offerTo(r, a, "wanted"))
		put(rejects)
		if err := offerTo(r, b, "wanted"); err != nil {
			r.T.Errorf("the retry got: %v", err)
		}
	})
}

// Bug K4. A delivery runs whatever script its side has, even if that side knows that it is out of date: its disk is old, or the
// peer's changes to that account are still crossing. So a `discard` or a `reject` that the user has taken out, and was told OK for,
// is applied again: the MTA gets its 250 and the mail is nowhere, or it bounces. Mail for a +Folder is deferred in the same states.

func runFilters(r *rig.Rig) {
	r.Tweak = func(o *node.Options) {
		o.Filter, o.AwaitScripts = must.Get(filter.New(filter.Options{Log: slog.New(slog.DiscardHandler)}))(r.T), true
	}
}

func installScript(r *rig.Rig, side int, account, script string) {
	r.T.Helper()
	var scripts backend.ScriptStore = r.Sides[side].Node
	r.Must(scripts.PutScript(r.T.Context(), account, "main", script))
	r.Must(scripts.ActivateScript(r.T.Context(), account, "main"))
}

// Bug K4.
func TestASideThatKnowsItIsBehindDiscardsNoMailByAScriptThatWasReplaced(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	const account = "zoe" // a catch-up goes by names
	for _, c := range []struct {
		name string
		fall func(r *rig.Rig, replace func())
	}{
		{"control: b keeps up", func(r *rig.Rig, replace func()) { replace() }},
		{"b is linked, and catching up after an outage", func(r *rig.Rig, replace func()) {
			r.Stop(b)
			replace()
			for i := range 3000 {
				r.Must(r.Send(a, fmt.Sprint("m", i), "during the outage", 0))
			}
			r.Wire.Limit(256 << 10)
			r.Restart(b, r.Sides[b].FS)
			r.AwaitLink()
		}},
		{"b is linked, and has had notice of the change", func(r *rig.Rig, replace func()) {
			r.Wire.HoldUpAllButSignals(a, 1500*time.Millisecond)
			replace()
		}},
		{"b knows that its disk is a restored backup", func(r *rig.Rig, replace func()) {
			backup := r.Image(b, 100)
			replace()
			r.Settle()
			r.Wire.Cut()
			r.Restore(b, backup)
			r.Start(b)
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				runFilters(r)
				rig.Stock(r)
				installScript(r, a, account, "discard;")
				r.Settle()
				c.fall(r, func() { installScript(r, a, account, "keep;") })

				err := r.Send(b, account, "wanted", 100)
				r.Wire.Limit(0)
				if !r.Sides[b].Status().Linked {
					r.Wire.Repair()
				}
				if r.Settle(); err != nil { // it may be deferred
					r.Must(r.Send(b, account, "wanted", 100))
				}
				if err := r.Current(a, account); err != nil {
					t.Errorf("the delivery got its 250, and is lost: %v", err)
				}
			})
		})
	}
}

// Bug Z3. A guard for the fix of K4. It PASSES without any fix and with a right one, and fails if every delivery to an account with
// a script waits for the peer's scripts. A script that only files mail loses none, however old it is. So a side that
// can't learn of a newer one must take that mail all the same (the fifth promise, and `available`).
func TestAScriptThatOnlyFilesMailDefersNone(t *testing.T) {
	t.Parallel()
	const account = "u0"
	for name, fall := range map[string]func(r *rig.Rig, bug *atomic.Bool){
		"b is a restored backup, and a is away": func(r *rig.Rig, _ *atomic.Bool) {
			backup := r.Image(b, 100)
			r.Must(r.Send(a, account, "later", 100))
			r.Settle()
			r.Wire.Cut()
			r.Restore(b, backup)
			r.Start(b)
			time.Sleep(rig.Bound)
		},
		"the account is set aside, for a bug on a": func(r *rig.Rig, bug *atomic.Bool) {
			bug.Store(true)
			_ = r.Send(b, account, "the first", 100)
			time.Sleep(time.Second)
		},
		"b is catching up with the account on a narrow link": func(r *rig.Rig, _ *atomic.Bool) {
			r.Stop(b)
			r.DeliverApart(a, account, 3000)
			r.Wire.Limit(32 << 10)
			r.Restart(b, r.Sides[b].FS)
			r.Rejoin()
		},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				var bug atomic.Bool
				r.Tweak = func(o *node.Options) {
					o.Filter, o.AwaitScripts = must.Get(filter.New(filter.Options{Log: slog.New(slog.DiscardHandler)}))(r.T), true
					side := int(o.Side)
					o.ValidityOffset = func(name string) uint32 {
						if side == a && name == account && bug.Load() {
							panic("a bug")
						}
						return 0
					}
				}
				rig.Stock(r)
				var scripts backend.ScriptStore = r.Sides[a].Node
				r.Must(scripts.PutScript(r.T.Context(), account, "main", `require "fileinto"; if size :over 1M { fileinto "Junk"; }`))
				r.Must(scripts.ActivateScript(r.T.Context(), account, "main"))
				r.Settle()
				fall(r, &bug)
				r.Promptly("a delivery to b", func() error { return r.Send(b, account, "wanted", 100) })
				bug.Store(false)
			})
		})
	}
}

// Bug B26. A side that had yet to make its first link passed for one that is apart, and so didn't wait for the scripts.
func TestAnOldDiskThatHasJustStartedWaitsForTheScripts(t *testing.T) {
	t.Parallel()
	const account = "ann"
	for name, peerAnswers := range map[string]bool{"the peer answers": true, "it doesn't": false} {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				runFilters(r)
				rig.Stock(r)
				backup := r.Image(b, 100)
				installScript(r, a, account, `require ["fileinto", "mailbox"]; fileinto :create "Filed";`)
				r.Settle()
				r.Wire.Cut()
				r.Restore(b, backup)
				r.Start(b)
				if peerAnswers {
					time.AfterFunc(50*time.Millisecond, r.Wire.Repair)
				}
				r.InTime(2*time.Second, "a delivery", func() error { return r.Send(b, account, "stranded", 100) })
				if !peerAnswers {
					r.Wire.Repair()
				}
				r.Settle()
				if want := map[bool]string{true: "Filed", false: mailbox.Inbox}[peerAnswers]; r.Copies(a, account, want) != 1 {
					t.Errorf("the message is not in %s", want)
				}
			})
		})
	}
}

// Bug RZ3.
func TestMailThatWaitsForANewDisksFirstLinkWaitsForTheScriptsToo(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		runFilters(r)
		rig.Stock(r)
		installScript(r, a, staleAccount, `require "fileinto"; fileinto "Junk";`)
		r.Settle()
		r.Wire.Cut()
		r.Wire.SetRoundTrip(60 * time.Millisecond)
		r.Restore(b, vfs.NewCrashableMem())
		r.Start(b)
		time.Sleep(rig.Bound)
		time.AfterFunc(100*time.Millisecond, r.Wire.Repair)
		r.Must(offerTo(r, b, "early"))
		r.Settle()
		h := r.Sides[a].Open(staleAccount)
		defer h.Close()
		if junk := must.Get(h.Status(r.T.Context(), "Junk"))(r.T); junk.Messages != 1 {
			t.Errorf("Junk has %d messages", junk.Messages)
		}
	})
}
