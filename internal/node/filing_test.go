package node_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
)

// scripted is an operator's script for all mail.
type scripted func(backend.Case) mailbox.Filing

func (scripted) Always() bool { return true }

func (s scripted) Run(_ context.Context, c backend.Case) (mailbox.Filing, error) { return s(c), nil }

// offer delivers the same letter each time.
func (r *rig) offer(side int, to mailbox.Recipient) {
	r.t.Helper()
	body := must.Get(r.sides[side].Receive(r.t.Context(), strings.NewReader("Subject: order\r\n\r\n")))(r.t)
	defer body.Release()
	r.must(r.sides[side].Deliver(r.t.Context(), backend.Delivery{Account: "u0", Alias: to.Alias, Detail: to.Detail, Body: body}))
}

func (r *rig) wantFiled(want map[string]int) {
	r.t.Helper()
	r.settle()
	for side, s := range r.sides {
		for folder, n := range want {
			if _, messages, err := readFolder(r.t.Context(), s.Node, "u0", folder); err != nil || len(messages) != n {
				r.t.Errorf("side %d has %d messages in %s, want %d (%v)", side, len(messages), folder, n, err)
			}
		}
	}
}

func TestEachAliasRunsTheScriptOnceAndNoFolderGetsItTwice(t *testing.T) {
	t.Parallel()
	for _, aliases := range [][]string{{"", "old", "sales"}, {"old", "", "sales"}, {"sales", "old", ""}} {
		for _, apart := range []bool{false, true} {
			story(t, func(r *rig) {
				runs := 0
				r.tweak = func(o *node.Options) {
					o.Filter = scripted(func(c backend.Case) mailbox.Filing {
						runs++
						copies := []mailbox.Copy{{Folder: "All", Create: true}, {Folder: "For " + c.Alias + ".", Create: true}}
						if c.Alias != "sales" {
							copies = append(copies, mailbox.Copy{Folder: mailbox.Inbox})
						}
						return mailbox.Filing{Copies: copies, Redirects: []mailbox.Post{{To: "boss", Forwards: true}}}
					})
				}
				if r.pair(); apart {
					r.part()
				}
				for i, alias := range aliases {
					r.offer(i%2, mailbox.Recipient{Alias: alias})
				}
				if apart {
					r.rejoin()
				}
				r.settle()
				for i, alias := range aliases { // the MTA's retries
					r.offer((i+1)%2, mailbox.Recipient{Alias: alias})
				}
				r.wantFiled(map[string]int{mailbox.Inbox: 1, "All": 1, "For .": 1, "For old.": 1, "For sales.": 1})
				// Of what both sides noted apart about the first recipient, only one note stands.
				if posts := must.Get(r.sides[a].Posts(backend.PostID{}))(r.t); len(posts) != 1 || !apart && runs != len(aliases) {
					r.t.Errorf("%q: the script ran %d times, and the queue has %d", aliases, runs, len(posts))
				}
			})
		}
	}
}

func TestFilteredMailThatComesAgainAfterTheRetryWindowIsNewMail(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		const window = time.Minute
		r.tweak = func(o *node.Options) {
			o.RetryWindow = window
			o.Filter = scripted(func(backend.Case) mailbox.Filing { return mailbox.Filing{Copies: []mailbox.Copy{{Folder: "Junk"}}} })
		}
		r.pair()
		for copies := 1; copies <= 3; copies++ {
			for _, side := range []int{a, b} {
				r.offer(side, mailbox.Recipient{})
				r.offer(side, mailbox.Recipient{Alias: "sales"})
			}
			r.wantFiled(map[string]int{"Junk": copies, mailbox.Inbox: 0})
			time.Sleep(window + 5*time.Second)
		}
	})
}

// The copy in user+Folder's own folder once shared its identity with the one in INBOX on a side that lacks the folder.
func TestBugK5DeletingTheCopyThatStoodInForAPlusFolderLeavesThatFolder(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.tweak = func(o *node.Options) {
			o.Filter = scripted(func(c backend.Case) mailbox.Filing {
				return mailbox.Filing{Copies: []mailbox.Copy{{Folder: mailbox.Inbox}, {Folder: c.Detail}}}
			})
		}
		r.pair()
		r.part()
		ctx, onA, onB := r.t.Context(), r.sides[a].Open("u0"), r.sides[b].Open("u0")
		defer onA.Close()
		defer onB.Close()
		r.must(onA.Create(ctx, "Shop", ""))
		r.offer(a, mailbox.Recipient{Detail: "Shop"})
		r.offer(b, mailbox.Recipient{Detail: "Shop"})
		status, messages, err := inbox(ctx, r.sides[b].Node, "u0")
		r.must(err)
		r.must(onB.Remove(ctx, status.Ref, []mailbox.UID{messages[0].UID}))
		r.rejoin()
		r.wantFiled(map[string]int{"Shop": 1, mailbox.Inbox: 0})
	})
}

// A folder that one side has made, deleted and made again is not the one that the other has made. The two are merged, each with its copy.
func TestBugK5ARetryFiledInTwoFoldersThatAreMergedIsThereOnce(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{"Shop", "Junk"} {
		for remaker := range 2 {
			story(t, func(r *rig) { fileInTwins(r, folder, remaker) })
		}
	}
}

func fileInTwins(r *rig, folder string, remaker int) {
	r.tweak = func(o *node.Options) {
		o.Filter = scripted(func(backend.Case) mailbox.Filing {
			return mailbox.Filing{Copies: []mailbox.Copy{{Folder: folder, Create: true}}}
		})
	}
	r.pair()
	ctx, account := r.t.Context(), r.sides[remaker].Open("u0")
	defer account.Close()
	r.part()
	if folder != "Junk" {
		r.must(account.Create(ctx, folder, ""))
	}
	r.must(account.Delete(ctx, folder))
	r.offer(a, mailbox.Recipient{})
	r.offer(b, mailbox.Recipient{})
	r.rejoin()
	r.wantFiled(map[string]int{folder: 1})
}

// A side with no script gives mail for user+Folder@ the delivery's own identity, which no filtered copy of it has.
func TestBugK5PlusMailThatOnlyOneSideFilteredIsThereOnce(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{"Junk", mailbox.Inbox} {
		for _, deleted := range []bool{false, true} {
			for filtering := range 2 {
				story(t, func(r *rig) {
					r.tweak = func(o *node.Options) {
						if int(o.Side) == filtering {
							o.Filter = scripted(func(c backend.Case) mailbox.Filing {
								return mailbox.Filing{Copies: []mailbox.Copy{{Folder: c.Detail, Flags: []string{"$Filed"}}}}
							})
						}
					}
					r.pair()
					r.part()
					to := mailbox.Recipient{Detail: strings.Replace(folder, mailbox.Inbox, "tag", 1)}
					r.offer(a, to)
					r.offer(b, to)
					ctx, plain, want := r.t.Context(), r.sides[1-filtering], 1
					if deleted {
						account := plain.Open("u0")
						defer account.Close()
						status, messages, err := readFolder(ctx, plain.Node, "u0", folder)
						r.must(err)
						r.must(account.Remove(ctx, status.Ref, []mailbox.UID{messages[0].UID}))
						want = 0
					}
					r.rejoin()
					r.offer(1-filtering, mailbox.Recipient{Alias: "sales", Detail: to.Detail})
					r.wantFiled(map[string]int{folder: want})
					if _, messages, _ := readFolder(ctx, plain.Node, "u0", folder); len(messages) == 1 && len(messages[0].Flags) != 1 {
						r.t.Errorf("the script's flag is missing from %v", messages[0].Flags)
					}
				})
			}
		}
	}
}

func TestBugK5AnAliasThatComesOnceTheScriptIsGoneDoublesNoPlusMail(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.tweak = func(o *node.Options) {
			if int(o.Side) == a {
				o.Filter = scripted(func(c backend.Case) mailbox.Filing { return mailbox.Filing{Copies: []mailbox.Copy{{Folder: c.Detail}}} })
			}
		}
		r.pair()
		r.offer(a, mailbox.Recipient{Detail: "tag"})
		r.settle()
		r.part()
		r.offer(b, mailbox.Recipient{Alias: "sales", Detail: "tag"})
		if _, messages, err := inbox(r.t.Context(), r.sides[b].Node, "u0"); err != nil || len(messages) != 1 {
			r.t.Errorf("INBOX has %d messages, want 1 (%v)", len(messages), err)
		}
	})
}

func TestBugX6ARetryToAnAliasIsKnownThoughItsFirstAttemptMetNoScript(t *testing.T) {
	t.Parallel()
	for _, aliases := range [][]string{{"sales"}, {"", "sales"}, {"sales", "old", ""}} {
		story(t, func(r *rig) {
			r.tweak = func(o *node.Options) {
				if int(o.Side) == a {
					o.Filter = scripted(func(backend.Case) mailbox.Filing { return mailbox.Filing{Copies: []mailbox.Copy{{Folder: "Junk"}}} })
				}
			}
			r.pair()
			for _, side := range []int{b, a} {
				for _, alias := range aliases {
					r.offer(side, mailbox.Recipient{Alias: alias})
				}
				r.wantFiled(map[string]int{mailbox.Inbox: 1, "Junk": 0})
			}
		})
	}
}

// An older server left no memo, and gave a script's only copy the delivery's own identity. Side b's delivery leaves just the same.
// What is left of bug X6 is a limit.
func TestARetryToAnAliasFromDiskFormat4FilesMovedMailOnceMore(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	story(t, func(r *rig) {
		r.tweak = func(o *node.Options) {
			if int(o.Side) == a {
				o.Filter = scripted(func(backend.Case) mailbox.Filing { return mailbox.Filing{Copies: []mailbox.Copy{{Folder: "Junk"}}} })
			}
		}
		r.pair()
		r.offer(b, mailbox.Recipient{Detail: "Junk"})
		ctx, onB := r.t.Context(), r.sides[b].Open("u0")
		defer onB.Close()
		status, messages, err := readFolder(ctx, r.sides[b].Node, "u0", "Junk")
		r.must(err)
		must.Get(onB.Move(ctx, status.Ref, []mailbox.UID{messages[0].UID}, "Trash"))(r.t)
		for range 2 {
			r.offer(a, mailbox.Recipient{Alias: "sales", Detail: "Junk"})
			r.wantFiled(map[string]int{"Trash": 1, "Junk": 1})
		}
	})
}
