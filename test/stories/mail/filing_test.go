package mail_test

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/sieve/filter"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
)

// scripted is an operator's script for all mail.
type scripted func(backend.Case) mailbox.Filing

func (scripted) Always() bool { return true }

func (s scripted) Run(_ context.Context, c backend.Case) (mailbox.Filing, error) { return s(c), nil }

// offer delivers the same letter each time.
func offer(r *rig.Rig, side int, to mailbox.Recipient) {
	r.T.Helper()
	body := must.Get(r.Sides[side].Receive(r.T.Context(), strings.NewReader("Subject: order\r\n\r\n")))(r.T)
	defer body.Release()
	r.Must(r.Sides[side].Deliver(r.T.Context(), backend.Delivery{Account: "u0", Alias: to.Alias, Detail: to.Detail, Body: body}))
}

func wantFiled(r *rig.Rig, want map[string]int) {
	r.T.Helper()
	r.Settle()
	for side, s := range r.Sides {
		for folder, n := range want {
			if _, messages, err := rig.ReadFolder(r.T.Context(), s.Node, "u0", folder); err != nil || len(messages) != n {
				r.T.Errorf("side %d has %d messages in %s, want %d (%v)", side, len(messages), folder, n, err)
			}
		}
	}
}

func TestEachAliasRunsTheScriptOnceAndNoFolderGetsItTwice(t *testing.T) {
	t.Parallel()
	for _, aliases := range [][]string{{"", "old", "sales"}, {"old", "", "sales"}, {"sales", "old", ""}} {
		for _, apart := range []bool{false, true} {
			rig.Story(t, func(r *rig.Rig) {
				runs := 0
				r.Tweak = func(o *node.Options) {
					o.Filter = scripted(func(c backend.Case) mailbox.Filing {
						runs++
						copies := []mailbox.Copy{{Folder: "All", Create: true}, {Folder: "For " + c.Alias + ".", Create: true}}
						if c.Alias != "sales" {
							copies = append(copies, mailbox.Copy{Folder: mailbox.Inbox})
						}
						return mailbox.Filing{Copies: copies, Redirects: []mailbox.Post{{To: "boss", Forwards: true}}}
					})
				}
				if r.Pair(); apart {
					r.Part()
				}
				for i, alias := range aliases {
					offer(r, i%2, mailbox.Recipient{Alias: alias})
				}
				if apart {
					r.Rejoin()
				}
				r.Settle()
				for i, alias := range aliases { // the MTA's retries
					offer(r, (i+1)%2, mailbox.Recipient{Alias: alias})
				}
				wantFiled(r, map[string]int{mailbox.Inbox: 1, "All": 1, "For .": 1, "For old.": 1, "For sales.": 1})
				// Of what both sides noted apart about the first recipient, only one note stands.
				if posts := must.Get(r.Sides[a].Posts(backend.PostID{}))(r.T); len(posts) != 1 || !apart && runs != len(aliases) {
					r.T.Errorf("%q: the script ran %d times, and the queue has %d", aliases, runs, len(posts))
				}
			})
		}
	}
}

func TestFilteredMailThatComesAgainAfterTheRetryWindowIsNewMail(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		const window = time.Minute
		r.Tweak = func(o *node.Options) {
			o.RetryWindow = window
			o.Filter = scripted(func(backend.Case) mailbox.Filing { return mailbox.Filing{Copies: []mailbox.Copy{{Folder: "Junk"}}} })
		}
		r.Pair()
		for copies := 1; copies <= 3; copies++ {
			for _, side := range []int{a, b} {
				offer(r, side, mailbox.Recipient{})
				offer(r, side, mailbox.Recipient{Alias: "sales"})
			}
			wantFiled(r, map[string]int{"Junk": copies, mailbox.Inbox: 0})
			time.Sleep(window + 5*time.Second)
		}
	})
}

// Bug K5. The copy in user+Folder's own folder once shared its identity with the one in INBOX on a side that lacks the folder.
func TestDeletingTheCopyThatStoodInForAPlusFolderLeavesThatFolder(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Tweak = func(o *node.Options) {
			o.Filter = scripted(func(c backend.Case) mailbox.Filing {
				return mailbox.Filing{Copies: []mailbox.Copy{{Folder: mailbox.Inbox}, {Folder: c.Detail}}}
			})
		}
		r.Pair()
		r.Part()
		ctx, onA, onB := r.T.Context(), r.Sides[a].Open("u0"), r.Sides[b].Open("u0")
		defer onA.Close()
		defer onB.Close()
		r.Must(onA.Create(ctx, "Shop", ""))
		offer(r, a, mailbox.Recipient{Detail: "Shop"})
		offer(r, b, mailbox.Recipient{Detail: "Shop"})
		status, messages, err := rig.Inbox(ctx, r.Sides[b].Node, "u0")
		r.Must(err)
		r.Must(onB.Remove(ctx, status.Ref, []mailbox.UID{messages[0].UID}))
		r.Rejoin()
		wantFiled(r, map[string]int{"Shop": 1, mailbox.Inbox: 0})
	})
}

// Bug K5. A folder that one side has made, deleted and made again is not the one that the other has made. The two are merged, each with its copy.
func TestARetryFiledInTwoFoldersThatAreMergedIsThereOnce(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{"Shop", "Junk"} {
		for remaker := range 2 {
			rig.Story(t, func(r *rig.Rig) { fileInTwins(r, folder, remaker) })
		}
	}
}

func fileInTwins(r *rig.Rig, folder string, remaker int) {
	r.Tweak = func(o *node.Options) {
		o.Filter = scripted(func(backend.Case) mailbox.Filing {
			return mailbox.Filing{Copies: []mailbox.Copy{{Folder: folder, Create: true}}}
		})
	}
	r.Pair()
	ctx, account := r.T.Context(), r.Sides[remaker].Open("u0")
	defer account.Close()
	r.Part()
	if folder != "Junk" {
		r.Must(account.Create(ctx, folder, ""))
	}
	r.Must(account.Delete(ctx, folder))
	offer(r, a, mailbox.Recipient{})
	offer(r, b, mailbox.Recipient{})
	r.Rejoin()
	wantFiled(r, map[string]int{folder: 1})
}

// Bug K5. A side with no script gives mail for user+Folder@ the delivery's own identity, which no filtered copy of it has.
func TestPlusMailThatOnlyOneSideFilteredIsThereOnce(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{"Junk", mailbox.Inbox} {
		for _, deleted := range []bool{false, true} {
			for filtering := range 2 {
				rig.Story(t, func(r *rig.Rig) {
					r.Tweak = func(o *node.Options) {
						if int(o.Side) == filtering {
							o.Filter = scripted(func(backend.Case) mailbox.Filing {
								return mailbox.Filing{Copies: []mailbox.Copy{{Folder: backend.Kept, Flags: []string{"$Filed"}}}}
							})
						}
					}
					r.Pair()
					r.Part()
					to := mailbox.Recipient{Detail: strings.Replace(folder, mailbox.Inbox, "tag", 1)}
					offer(r, a, to)
					offer(r, b, to)
					ctx, plain, want := r.T.Context(), r.Sides[1-filtering], 1
					if deleted {
						account := plain.Open("u0")
						defer account.Close()
						status, messages, err := rig.ReadFolder(ctx, plain.Node, "u0", folder)
						r.Must(err)
						r.Must(account.Remove(ctx, status.Ref, []mailbox.UID{messages[0].UID}))
						want = 0
					}
					r.Rejoin()
					offer(r, 1-filtering, mailbox.Recipient{Alias: "sales", Detail: to.Detail})
					wantFiled(r, map[string]int{folder: want})
					if _, messages, _ := rig.ReadFolder(ctx, plain.Node, "u0", folder); len(messages) == 1 && len(messages[0].Flags) != 1 {
						r.T.Errorf("the script's flag is missing from %v", messages[0].Flags)
					}
				})
			}
		}
	}
}

// Bug K5.
func TestAnAliasThatComesOnceTheScriptIsGoneDoublesNoPlusMail(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Tweak = func(o *node.Options) {
			if int(o.Side) == a {
				o.Filter = scripted(func(c backend.Case) mailbox.Filing { return mailbox.Filing{Copies: []mailbox.Copy{{Folder: c.Detail}}} })
			}
		}
		r.Pair()
		offer(r, a, mailbox.Recipient{Detail: "tag"})
		r.Settle()
		r.Part()
		offer(r, b, mailbox.Recipient{Alias: "sales", Detail: "tag"})
		if _, messages, err := rig.Inbox(r.T.Context(), r.Sides[b].Node, "u0"); err != nil || len(messages) != 1 {
			r.T.Errorf("INBOX has %d messages, want 1 (%v)", len(messages), err)
		}
	})
}

// Bug X6.
func TestARetryToAnAliasIsKnownThoughItsFirstAttemptMetNoScript(t *testing.T) {
	t.Parallel()
	for _, aliases := range [][]string{{"sales"}, {"", "sales"}, {"sales", "old", ""}} {
		rig.Story(t, func(r *rig.Rig) {
			r.Tweak = func(o *node.Options) {
				if int(o.Side) == a {
					o.Filter = scripted(func(backend.Case) mailbox.Filing { return mailbox.Filing{Copies: []mailbox.Copy{{Folder: "Junk"}}} })
				}
			}
			r.Pair()
			for _, side := range []int{b, a} {
				for _, alias := range aliases {
					offer(r, side, mailbox.Recipient{Alias: alias})
				}
				wantFiled(r, map[string]int{mailbox.Inbox: 1, "Junk": 0})
			}
		})
	}
}

// Bug X6. The first attempt has met no script, and left no memo.
func TestAnAliasGetsNoSecondCopyForAFolderThatAClientHasMovedItFrom(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Tweak = func(o *node.Options) {
			if int(o.Side) == a {
				o.Filter = scripted(func(backend.Case) mailbox.Filing { return mailbox.Filing{Copies: []mailbox.Copy{{Folder: "Junk"}}} })
			}
		}
		r.Pair()
		offer(r, b, mailbox.Recipient{Detail: "Junk"})
		ctx, onB := r.T.Context(), r.Sides[b].Open("u0")
		defer onB.Close()
		status, messages, err := rig.ReadFolder(ctx, r.Sides[b].Node, "u0", "Junk")
		r.Must(err)
		must.Get(onB.Move(ctx, status.Ref, []mailbox.UID{messages[0].UID}, "Trash"))(r.T)
		for range 2 {
			offer(r, a, mailbox.Recipient{Alias: "sales", Detail: "Junk"})
			wantFiled(r, map[string]int{"Trash": 1, "Junk": 0})
		}
	})
}

// Bug K5. The copies that a script files are known by their rank among that side's folders, and not by their folders. If an MTA's
// retry reaches a side that files it differently, one identity means the Archive copy on one side and the INBOX copy on the other.
// A user who then deletes the message from INBOX destroys the copy in Archive, and the one in INBOX comes back.
func TestDeletingAFilteredMessageFromInboxTakesThatCopyAndNoOther(t *testing.T) {
	t.Parallel()
	for _, bothHaveTheScript := range []bool{true, false} {
		name := map[bool]string{true: "control: both sides have the script", false: "the script was made while apart"}[bothHaveTheScript]
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				r.Tweak = func(o *node.Options) {
					o.Filter = must.Get(filter.New(filter.Options{Log: slog.New(slog.DiscardHandler)}))(r.T)
				}
				r.Pair()
				ctx := r.T.Context()
				if !bothHaveTheScript {
					r.Part()
				}
				var scripts backend.ScriptStore = r.Sides[a].Node
				r.Must(scripts.PutScript(ctx, "u0", "main", `require ["fileinto", "mailbox"]; fileinto :create "Archive"; keep;`))
				r.Must(scripts.ActivateScript(ctx, "u0", "main"))
				r.Part()

				r.Must(rig.Deliver(ctx, r.Sides[a].Node, "u0", "Subject: contract\r\n\r\n")) // its 250 is lost
				r.Must(rig.Deliver(ctx, r.Sides[b].Node, "u0", "Subject: contract\r\n\r\n"))
				status, messages, err := rig.Inbox(ctx, r.Sides[b].Node, "u0")
				r.Must(err)
				h := r.Sides[b].Open("u0")
				defer h.Close()
				r.Must(h.Remove(ctx, status.Ref, []mailbox.UID{messages[0].UID}))

				r.Rejoin()
				r.Settle()
				for folder, want := range map[string]int{mailbox.Inbox: 0, "Archive": 1} {
					_, messages, err := rig.ReadFolder(ctx, r.Sides[a].Node, "u0", folder)
					if r.Must(err); len(messages) != want {
						t.Errorf("%s has %d messages, want %d", folder, len(messages), want)
					}
				}
			})
		})
	}
}
