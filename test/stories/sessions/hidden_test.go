package sessions_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/fairness"
	"twinbox.dev/twinbox/internal/frontend/pop3"
	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug P1. A side that is apart lists a message whose body is still on its peer, or damaged. A user deletes it, and before the EXPUNGE, or POP3's QUIT,
// some client asks for its header or its bytes. That withdraws its UID, so the deletion passes it over, and is still answered OK.
// When the link is back, the deleted message is on both sides again, as new mail.

type anyPOP3User struct{ rig.Anybody }

func (anyPOP3User) TakesTokens() bool { return false }

func (anyPOP3User) LoginWithToken(context.Context, net.Addr, string, string) (auth.Grant, error) {
	return auth.Grant{}, errors.ErrUnsupported
}

// deleteInHalves has a delete the stranded message, in two halves. If peek is set, another session asks for its header between them.
func deleteInHalves(t *testing.T, name string, begin func(r *rig.Rig, account string) (finish func() (acknowledged bool))) {
	for _, peek := range []bool{false, true} {
		rig.AtEachHome(t, fmt.Sprint(name, ", a header is asked for: ", peek), func(r *rig.Rig, account string) {
			r.Strand(b, account, func() {})
			r.Part()
			finish := begin(r, account)
			if peek {
				r.Login(account).Ask("FETCH 3 BODY.PEEK[HEADER]")
			}
			acknowledged := finish()
			r.RejoinAtFullSpeed()
			r.Settle()
			for side := range r.Sides {
				if n := r.Copies(side, account, mailbox.Inbox); acknowledged && n > 0 {
					r.T.Errorf("the deletion was acknowledged, but side %d has the message again", side)
				}
			}
		})
	}
}

// Bug P1.
func TestAnExpungeThatIsAnsweredOKDeletesMailThatItsSideHides(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"UID EXPUNGE 1:*", "EXPUNGE", "CLOSE"} {
		deleteInHalves(t, command, func(r *rig.Rig, account string) func() bool {
			c := r.Login(account)
			if got := c.Ask(`STORE 3 +FLAGS (\Deleted)`); !strings.Contains(got, `FLAGS (\Deleted)`) {
				r.T.Fatalf("the STORE got %q", got)
			}
			return func() bool { return c.Do(command) == nil }
		})
	}
}

// Bug P1.
func TestAQuitThatIsAnsweredOKDeletesMailThatItsSideHides(t *testing.T) {
	t.Parallel()
	deleteInHalves(t, "POP3", func(r *rig.Rig, account string) func() bool {
		s := pop3.NewServer(pop3.Options{Store: r.Sides[a], Auth: anyPOP3User{}, Fairness: fairness.NewPool(fairness.Limits{}), Log: slog.New(slog.DiscardHandler)})
		c := r.Connect(s.Serve, func() { s.Shutdown(context.Background()) })
		say := func(line string) bool {
			fmt.Fprintf(c, "%s\r\n", line)
			return c.Await("", "+OK") == nil
		}
		if !say("USER "+account) || !say("PASS secret") || !say("DELE 3") {
			r.T.Fatal("POP3 refused a command")
		}
		return func() bool { return say("QUIT") }
	})
}

// Bug P3. A side that is apart has hidden a message, as its body had not crossed. The MTA's retry then brings the body, and gets a 250 there.
// That side can now serve the message, but goes on hiding it until the link is back, however long that takes.
func TestASideShowsMailThatItHasAcknowledgedThoughItHadHiddenIt(t *testing.T) {
	t.Parallel()
	for _, read := range []bool{false, true} {
		rig.AtEachHome(t, fmt.Sprint("a client read before the retry: ", read), func(r *rig.Rig, account string) {
			r.Strand(b, account, func() {})
			if r.Part(); read {
				r.ReadWhatIsLeft(a, account)
			}
			r.Must(r.Send(a, account, "stranded", 0))
			time.Sleep(time.Minute)
			if n := r.Copies(a, account, mailbox.Inbox); n != 1 {
				r.T.Errorf("a minute after its 250, a shows the message %d times", n)
			}
		})
	}
}

// Bug P6. After a partition, while an account's backlog is still crossing, a side shows its own view and holds back the peer's changes that have come.
// DELETE goes by those changes all the same. So a user who finds a folder empty and deletes it destroys, on both sides, mail that the peer has
// acknowledged and that this side has never shown there, or is still showing in INBOX. With the link down, that mail is kept.
func TestDeletingAFolderSparesThePeersMailThatItsSideHoldsBack(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for how, command := range map[string]string{"new mail": "APPEND Work {8+}\r\nprecious", "mail from INBOX": "MOVE 1 Work"} {
		for _, linked := range []bool{false, true} {
			rig.AtEachHome(t, fmt.Sprint(how, ", the link is back: ", linked), func(r *rig.Rig, account string) {
				onA, onB := r.LoginAt(a, account), r.LoginAt(b, account)
				r.Must(onA.Do("CREATE Work"))
				r.Settle()
				r.Part()
				r.Must(errors.Join(onA.Do("NOOP"), onB.Do(command)))
				for i := range 1500 {
					r.Must(r.Send(b, account, fmt.Sprint("backlog ", i), 10))
				}
				if r.Wire.Limit(16 << 10); linked {
					r.Rejoin()
					time.Sleep(5 * time.Second)
				}
				if !strings.Contains(onA.Ask("STATUS Work (MESSAGES)"), "MESSAGES 0") {
					return // the user has been shown what is in it
				}
				r.Must(onA.Do("DELETE Work"))
				if r.Wire.Limit(0); !linked {
					r.Rejoin()
				}
				r.Settle()
				for side := range r.Sides {
					if got := r.LoginAt(side, account).Ask("STATUS Work (MESSAGES)"); !strings.Contains(got, "MESSAGES 1") {
						r.T.Errorf("a showed the folder empty before it was deleted, and side %d has lost the message: %q", side, got)
					}
				}
			})
		}
	}
}

// Bug P7. A message is moved on one side of a partition, and deleted on the other, so it is rescued as a copy. While that account's backlog is still
// crossing, the side shows the copy, as that is its own change, but holds back the peer's tombstone. So the folder has the message twice.
// Both UIDs lead to the copy, and a user who deletes either of the two has destroyed both.
func TestAMessageThatIsRescuedIsShownOnce(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, deleted := range []bool{false, true} {
		rig.AtEachHome(t, fmt.Sprint("b has deleted it: ", deleted), func(r *rig.Rig, account string) {
			onA, onB := r.LoginAt(a, account), r.LoginAt(b, account)
			r.Must(onA.Do("CREATE Work"))
			r.Settle()
			r.Part()
			if r.Must(errors.Join(onA.Do("MOVE 1 Work"), onB.Do(`STORE 1 +FLAGS (\Deleted)`))); deleted {
				r.Must(onB.Do("EXPUNGE"))
			}
			for i := range 1500 {
				r.Must(r.Send(b, account, fmt.Sprint("backlog ", i), 10))
			}
			r.Wire.Limit(16 << 10)
			r.Rejoin()
			time.Sleep(5 * time.Second)
			if got := onA.Ask("SELECT Work"); !strings.Contains(got, "* 1 EXISTS") {
				r.T.Errorf("a has one message in the folder, and shows %q", onA.Ask("FETCH 1:* (UID EMAILID)"))
				r.Must(errors.Join(onA.Do(`STORE 1 +FLAGS (\Deleted)`), onA.Do("EXPUNGE"))) // the user tidies up
			}
			r.Wire.Limit(0)
			r.Settle()
			if got := r.LoginAt(a, account).Ask("STATUS Work (MESSAGES)"); !strings.Contains(got, "MESSAGES 1") {
				r.T.Errorf("the message that the user kept is lost: %q", got)
			}
		})
	}
}

// Bug P7. For the same reason, a side goes on listing mail that its own client has expunged, if the peer had deleted that too.
func TestMailThatHasBeenExpungedIsNoLongerListed(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, deleted := range []bool{false, true} {
		rig.AtEachHome(t, fmt.Sprint("b has deleted it: ", deleted), func(r *rig.Rig, account string) {
			onA, onB := r.LoginAt(a, account), r.LoginAt(b, account)
			r.Part()
			if r.Must(errors.Join(onA.Do("NOOP"), onB.Do(`STORE 1 +FLAGS (\Deleted)`))); deleted {
				r.Must(onB.Do("EXPUNGE"))
			}
			for i := range 1500 {
				r.Must(r.Send(b, account, fmt.Sprint("backlog ", i), 10))
			}
			r.Wire.Limit(16 << 10)
			r.Rejoin()
			time.Sleep(5 * time.Second)
			r.Must(errors.Join(onA.Do(`UID STORE 1 +FLAGS (\Deleted)`), onA.Do("UID EXPUNGE 1"), onA.Do("SELECT INBOX")))
			if got := onA.Ask("UID FETCH 1 FLAGS"); strings.Contains(got, "(UID 1 ") {
				r.T.Errorf("STORE and EXPUNGE got OK, and the same server still has %q", got)
			}
		})
	}
}

// Bug U4. A side that is apart withdraws the UID of a message whose body it lacks, as soon as any client asks for it. A session that still lists
// that UID then flags it \Deleted and expunges it, or moves it to the Trash. Each command gets OK and does nothing, and the session
// is told that the message has gone. When the link is back, it is in INBOX again on both sides, as new mail with no flag.
func TestADeletionByAUIDThatHasJustBeenWithdrawnCountsOrIsRefused(t *testing.T) {
	t.Parallel()
	for _, commands := range [][]string{{`UID STORE %s +FLAGS.SILENT (\Deleted)`, "UID EXPUNGE %s"}, {"UID MOVE %s Trash"}} {
		for _, asked := range []bool{false, true} { // the first is the control
			rig.AtEachHome(t, fmt.Sprint(commands[0], ", another session has asked for it: ", asked), func(r *rig.Rig, account string) {
				r.Strand(b, account, func() {})
				r.Part()
				c := r.Login(account)
				uid := strings.Fields(c.Ask("UID SEARCH 3"))[2]
				if asked {
					r.Login(account).Ask("FETCH 3 BODY.PEEK[HEADER]")
				}
				for _, command := range commands {
					if c.Do(fmt.Sprintf(command, uid)) != nil {
						return // the user has been told
					}
				}
				r.RejoinAtFullSpeed()
				r.Settle()
				for side := range r.Sides {
					if r.Copies(side, account, mailbox.Inbox) > 0 {
						r.T.Errorf("every command got OK, and side %d has the message in INBOX again", side)
					}
				}
			})
		}
	}
}

// Bug Y1. A guard for the fix of P1: it passes on 101206c and on a right fix. An EXPUNGE that takes hidden mail with \Deleted
// must not take a message whose mark a client has just cleared. A STORE passes a withdrawn UID over and says OK,
// so with that fix alone the undeletion is dropped, and the next EXPUNGE destroys the message on both sides.
func TestAnExpungeSparesHiddenMailThatAClientHasUndeleted(t *testing.T) {
	t.Parallel()
	for _, undelete := range []string{`-FLAGS.SILENT (\Deleted)`, `FLAGS.SILENT (\Seen)`} {
		for _, asked := range []bool{false, true} { // the first is the control
			rig.AtEachHome(t, fmt.Sprint(undelete, ", another session has asked for it: ", asked), func(r *rig.Rig, account string) {
				r.Strand(b, account, func() {})
				r.Part()
				c := r.Login(account)
				uid := strings.Fields(c.Ask("UID SEARCH 3"))[2]
				r.Must(c.Do("UID STORE " + uid + ` +FLAGS (\Deleted)`))
				if asked {
					r.Login(account).Ask("FETCH 3 BODY.PEEK[HEADER]")
				}
				if c.Do("UID STORE "+uid+" "+undelete) != nil {
					return // the user has been told
				}
				r.Must(c.Do("EXPUNGE"))
				r.RejoinAtFullSpeed()
				r.Settle()
				for side := range r.Sides {
					if n := r.Copies(side, account, mailbox.Inbox); n != 1 {
						r.T.Errorf("the undeletion got OK before the EXPUNGE, and side %d has the message %d times", side, n)
					}
				}
			})
		}
	}
}

// Bug Y5. A guard for the fix of P1: it passes on 101206c and on a right fix. A client marks mail \Deleted first, then copies it, and then
// expunges. A session that has been told that a withdrawn UID has gone passes it over in its COPY, with OK. If its EXPUNGE then
// takes all that the folder hides, the message is destroyed though it was never copied.
func TestAnExpungeSparesHiddenMailThatItsSessionsCopyHasPassedOver(t *testing.T) {
	t.Parallel()
	for _, last := range []string{"EXPUNGE", "CLOSE", "UID EXPUNGE 1:*"} {
		rig.AtEachHome(t, fmt.Sprint("STORE, COPY and ", last), func(r *rig.Rig, account string) {
			r.Strand(b, account, func() {})
			r.Part()
			c := r.Login(account)
			r.Must(c.Do(`UID STORE 1:* +FLAGS.SILENT (\Deleted)`))
			r.Login(account).Ask("FETCH 3 BODY.PEEK[HEADER]")
			for _, command := range []string{"NOOP", "UID COPY 1:* Sent", last} {
				if c.Do(command) != nil {
					return // the user has been told
				}
			}
			r.RejoinAtFullSpeed()
			r.Settle()
			for side := range r.Sides {
				if r.Copies(side, account, mailbox.Inbox)+r.Copies(side, account, "Sent") == 0 {
					r.T.Errorf("every command got OK, and side %d has the message in neither folder", side)
				}
			}
		})
	}
}

// Bug B8. A folder that the peer has yet to hear of gets a new UIDVALIDITY with its new name. Its mail is still there.
func TestCloseSaysNoOKWhileItsMarkedMailLivesOn(t *testing.T) {
	t.Parallel()
	const mark = `STORE 1 +FLAGS (\Deleted)`
	for name, c := range map[string]struct{ before, after, want string }{
		"marked by the session": {"NOOP", mark, "* BYE"},
		"marked before":         {mark, "SELECT Work", "* BYE"},
		"nothing is marked":     {"NOOP", "NOOP", "tag OK"},
	} {
		rig.Story(t, func(r *rig.Rig) {
			rig.Stock(r)
			account := rig.AccountAt(a)
			r.Part()
			s := rig.RunCommands(r, a, account, "CREATE Work", "MOVE 1 Work", "SELECT Work")
			r.Must(errors.Join(s.Do(c.before), s.Do(c.after)))
			rig.RunCommands(r, a, account, "RENAME Work Old")
			if got := s.Ask("CLOSE"); !strings.HasPrefix(got, c.want) {
				r.T.Errorf("%s: CLOSE got %q", name, got)
			}
		})
	}
}

// Bug I2. FETCH BODY[] and RFC822 store \Seen, for up to 64 messages, before they open any of the bodies. If a body then can't
// be had, the client gets nothing, and the message returns under a new UID with \Seen set, though nobody has ever been sent it.
// A program that polls with SEARCH UNSEEN never fetches it, and a person sees no unread mail.

// wholeReply returns all that a command gets, up to its tagged response or the end of the connection.
func wholeReply(c *rig.Client, command string) string {
	fmt.Fprintf(c, "t %s\r\n", command)
	var all strings.Builder
	for {
		line, err := c.In.ReadString('\n')
		if all.WriteString(line); err != nil || strings.HasPrefix(line, "t ") {
			return all.String()
		}
	}
}

// Bug I2.
func TestMailThatCouldNotBeSentStaysUnseen(t *testing.T) {
	t.Parallel()
	for name, item := range map[string]string{"control, BODY.PEEK[]": "BODY.PEEK[]", "RFC822": "RFC822"} {
		rig.AtEachHome(t, name, func(r *rig.Rig, account string) {
			// Side a lists a third message, and loses the link before its body has crossed.
			r.Strand(b, account, func() {})
			r.Must(r.LoginAt(a, account).Do(`STORE 1:2 +FLAGS (\Seen)`))
			r.Part()

			poller := r.LoginAt(a, account)
			if got := wholeReply(poller, "SEARCH UNSEEN"); !strings.Contains(got, "* SEARCH 3\r\n") {
				r.T.Fatalf("the first poll got %q", got)
			}
			if got := wholeReply(poller, "FETCH 3 "+item); strings.Contains(got, "stranded") {
				r.T.Fatal("side a had the body after all")
			}

			r.RejoinAtFullSpeed()
			r.Settle()
			for side := range r.Sides {
				c := r.LoginAt(side, account)
				if got := wholeReply(c, "SEARCH UNSEEN"); !strings.Contains(got, "* SEARCH 3\r\n") {
					r.T.Errorf("nobody has been sent message 3, but on side %d the next poll gets %q, and FETCH %q", side, got, wholeReply(c, "FETCH 3 (UID FLAGS)"))
				}
			}
		})
	}
}
