package node_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/fairness"
	"twinbox.dev/twinbox/internal/frontend/pop3"
)

// These stories are about commands that name a message whose UID has been withdrawn or promoted.

// hiddenStory runs a script on side a, which is apart and lacks the body of message 3, whose UID is "$". "hide" has another session
// ask for that body, "rejoin" brings the link back, and "2 " is a second session. It returns the answers' statuses, once the pair has settled.
func (r *rig) hiddenStory(account, script string) string {
	r.strand(b, account, func() {})
	r.part()
	first := r.login(account)
	uid := strings.Fields(first.ask("UID SEARCH 3"))[2]
	var statuses []string
	for command := range strings.SplitSeq(strings.ReplaceAll(script, "$", uid), "; ") {
		c := first
		if rest, other := strings.CutPrefix(command, "2 "); other {
			c, command = r.login(account), rest
		}
		switch command {
		case "hide":
			r.login(account).ask("FETCH 3 BODY.PEEK[HEADER]")
		case "rejoin":
			r.rejoinAtFullSpeed()
			r.settle()
		default:
			_, last, _ := strings.Cut("\n"+c.ask(command), "\ntag ")
			statuses = append(statuses, strings.Fields(last)[0])
		}
	}
	r.rejoinAtFullSpeed()
	r.settle()
	return strings.Join(statuses, " ")
}

func hiddenStories(t *testing.T, copies int, statuses map[string]string) {
	t.Parallel()
	for script, want := range statuses {
		atEachHome(t, script, func(r *rig, account string) {
			if got := r.hiddenStory(account, script); got != want {
				r.t.Errorf("the commands got %s, want %s", got, want)
			}
			for side := range r.sides {
				if n := r.copies(side, account, mailbox.Inbox); n != copies {
					r.t.Errorf("side %d has the message %d times, want %d", side, n, copies)
				}
			}
		})
	}
}

const markIt, markAll = `UID STORE $ +FLAGS (\Deleted); `, `STORE 1:* +FLAGS (\Deleted); `

func TestBugP1AnExpungeTakesMarkedMailWhoseWithdrawalItsSessionHasHeardOf(t *testing.T) {
	skipIfRacing(t)
	hiddenStories(t, 0, map[string]string{
		markIt + "hide; NOOP; EXPUNGE":                 "OK OK OK",
		markIt + "hide; NOOP; CLOSE":                   "OK OK OK",
		markIt + "hide; NOOP; UID EXPUNGE $":           "OK OK OK",
		markIt + "hide; NOOP; rejoin; UID EXPUNGE $":   "OK OK OK",
		markIt + "hide; 2 EXPUNGE":                     "OK OK",
		markIt + "hide; NOOP; UID COPY 1 Sent; CLOSE":  "OK OK OK OK",
		markIt + "hide; COPY 3 Sent; EXPUNGE; EXPUNGE": "OK NO NO OK",
	})
}

func TestBugP1AnExpungeSparesHiddenMailThatWasNotCopiedOrWasUndeleted(t *testing.T) {
	skipIfRacing(t)
	hiddenStories(t, 1, map[string]string{
		markIt + "UID COPY $ Sent; EXPUNGE":                            "OK NO NO",
		markIt + "hide; NOOP; UID COPY $ Sent; UID EXPUNGE $":          "OK OK NO NO",
		markAll + "hide; NOOP; COPY 1:2 Sent; CLOSE":                   "OK OK NO NO",
		markAll + "hide; NOOP; UID COPY 1 Sent; CLOSE":                 "OK OK NO NO",
		markAll + "hide; 2 UID COPY 1:* Sent":                          "OK NO",
		markAll + "hide; NOOP; rejoin; UID COPY 1:* Sent; EXPUNGE":     "OK OK NO NO",
		markAll + `hide; NOOP; STORE 1:* -FLAGS (\Deleted); EXPUNGE`:   "OK OK OK OK",
		markAll + `hide; 2 UID STORE 1:* FLAGS (\Seen); UID EXPUNGE $`: "OK OK OK",
	})
}

func TestBugU4ACommandThatCannotReachHiddenMailIsRefused(t *testing.T) {
	hiddenStories(t, 1, map[string]string{
		"hide; NOOP; " + markIt + "UID EXPUNGE $":               "OK NO NO",
		"hide; 2 UID MOVE $ Trash":                              "NO",
		`hide; NOOP; UID STORE $ +FLAGS (\Flagged)`:             "OK NO",
		`hide; NOOP; UID STORE 1:* +FLAGS (\Flagged)`:           "OK OK",
		`hide; COPY 3 Sent; STORE 3 +FLAGS (\Deleted); EXPUNGE`: "NO NO OK",
	})
}

func TestBugU4AnyOtherFlagReachesHiddenMail(t *testing.T) {
	t.Parallel()
	for _, store := range []string{"UID STORE $ +FLAGS", "STORE 3 FLAGS.SILENT"} {
		atEachHome(t, store, func(r *rig, account string) {
			if got := r.hiddenStory(account, "hide; "+store+` (\Flagged Urgent)`); got != "OK" {
				r.t.Fatalf("the STORE got %s", got)
			}
			for side := range r.sides {
				if got := r.loginAt(side, account).ask("FETCH 3 FLAGS"); !strings.Contains(got, `FLAGS (Urgent \Flagged))`) {
					r.t.Errorf("side %d says %q", side, got)
				}
			}
		})
	}
}

func TestBugP1AQuitThatSparesHiddenMailSaysSo(t *testing.T) {
	t.Parallel()
	for _, read := range []string{"RETR 3", "TOP 3 99999999"} {
		atEachHome(t, read, func(r *rig, account string) {
			r.strand(b, account, func() {})
			r.part()
			s := pop3.NewServer(pop3.Options{Store: r.sides[a], Auth: anyPOP3User{}, Fairness: fairness.NewPool(fairness.Limits{}), Log: slog.New(slog.DiscardHandler)})
			c := r.connect(s.Serve, func() { s.Shutdown(context.Background()) })
			for _, line := range []string{"USER " + account, "PASS secret"} {
				fmt.Fprintf(c, "%s\r\n", line)
				r.must(c.await("", "+OK"))
			}
			r.login(account).ask("FETCH 3 BODY.PEEK[HEADER]")
			fmt.Fprintf(c, "%s\r\nDELE 3\r\nQUIT\r\n", read)
			if answers, _ := io.ReadAll(c.in); strings.Count(string(answers), "-ERR [SYS/TEMP]") != 2 {
				r.t.Errorf("the client got %q", answers)
			}
			r.rejoinAtFullSpeed()
			if r.settle(); r.copies(a, account, mailbox.Inbox) != 1 {
				r.t.Error("mail that nobody was sent has been deleted")
			}
		})
	}
}

// promotedStory returns a session on a that lists "mine" as message 3, and that UID. It has yet to hear that this was promoted, and of "theirs".
func (r *rig) promotedStory(account string) (c *client, uid string) {
	r.part()
	r.must(errors.Join(r.send(b, account, "theirs", 10), r.read(b, account)))
	time.Sleep(time.Second)
	r.must(r.send(a, account, "mine", 10))
	c = runCommands(r, a, account)
	uid = strings.Fields(c.ask("UID SEARCH 3"))[2]
	r.rejoin()
	r.settle()
	return c, uid
}

func (r *rig) wantFolder(account, folder, want string) {
	r.t.Helper()
	_, messages, err := readFolder(r.t.Context(), r.sides[a].Node, account, folder)
	r.must(err)
	var names []string
	for _, m := range messages {
		names = append(names, nameOf(m.text))
	}
	if got := strings.Join(names, ", "); got != want {
		r.t.Errorf("%s of %s has %q, want %q", folder, account, got, want)
	}
}

func TestBugU1ACopyFlagAndExpungeByOneSetReachTheSameMessages(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"", "UID "} {
		atEachHome(t, prefix+"3:*", func(r *rig, account string) {
			c, uid := r.promotedStory(account)
			set := map[string]string{"": "3:*", "UID ": uid + ":*"}[prefix]
			r.must(errors.Join(c.do(prefix+"COPY "+set+" Trash"), c.do(prefix+"STORE "+set+` +FLAGS (\Deleted)`), c.do("EXPUNGE")))
			r.wantFolder(account, mailbox.Inbox, "old 0, old 1, theirs")
			r.wantFolder(account, "Trash", "mine")
		})
	}
}

func TestBugU1ACopyToADropBoxLeavesTheOldUIDWorking(t *testing.T) {
	t.Parallel()
	atEachHome(t, "no right to read", func(r *rig, account string) {
		runCommands(r, a, "team", "SETACL INBOX "+account+" li")
		c, uid := r.promotedStory(account)
		r.must(errors.Join(c.do("UID COPY "+uid+" Shared/team/INBOX"), c.do("UID STORE "+uid+` +FLAGS (\Deleted)`), c.do("UID EXPUNGE "+uid)))
		r.wantFolder(account, mailbox.Inbox, "old 0, old 1, theirs")
		r.wantFolder("team", mailbox.Inbox, "mine")
	})
}

func TestBugI5ACommandThatCrossesTheNewsOfAPromotionIsRefused(t *testing.T) {
	t.Parallel()
	atEachHome(t, "told", func(r *rig, account string) {
		c, uid := r.promotedStory(account)
		r.must(c.do("NOOP"))
		if got := c.ask("UID MOVE " + uid + " Trash"); !strings.Contains(got, "tag NO [EXPUNGEISSUED]") {
			r.t.Errorf("the MOVE got %q", got)
		}
	})
	atEachHome(t, "queued behind a NOOP", func(r *rig, account string) {
		c, uid := r.promotedStory(account)
		go io.WriteString(c, "t NOOP\r\nt uid move "+uid+" Trash\r\n")
		r.must(errors.Join(c.await("t ", "OK"), c.await("t ", "OK")))
		r.wantFolder(account, "Trash", "mine")
	})
}

func TestBugI4ANewUIDWorksWhileAPromotionWaitsToBeTold(t *testing.T) {
	t.Parallel()
	for command, want := range map[string]string{
		"UID FETCH %s BODY.PEEK[]":       "theirs",
		`UID STORE %s +FLAGS (\Flagged)`: `FLAGS (\Flagged)`,
		"UID COPY %s:* Trash":            "COPYUID",
	} {
		atEachHome(t, command, func(r *rig, account string) {
			c, _ := r.promotedStory(account)
			uid := strings.Fields(r.login(account).ask(`UID SEARCH TEXT "theirs"`))[2]
			if got := c.ask(fmt.Sprintf(command, uid)); !strings.Contains(got, want) {
				r.t.Errorf("the client got %q", got)
			}
		})
	}
}

// The body opens, and its damage shows only in reading.
func TestBugI2DamagedMailStaysUnseen(t *testing.T) {
	t.Parallel()
	for _, size := range []int{100 << 10, 4 << 20} { // the second ends the session in mid-response
		atEachHome(t, fmt.Sprint(size, " bytes"), func(r *rig, account string) {
			r.must(errors.Join(r.send(a, account, "unlucky", size), r.send(a, account, "after it", 100)))
			r.settle()
			c := r.login(account)
			r.damageBody(a, account, "unlucky")
			r.part()
			got := c.ask("FETCH 3:4 BODY[]")
			time.Sleep(time.Second)
			r.rejoin()
			r.settle()
			for _, name := range []string{"unlucky", "after it"} {
				sent := strings.Contains(got, r.fates[subject{account, name}].text)
				if unseen := r.loginAt(b, account).ask(`SEARCH RETURN (COUNT) UNSEEN TEXT "` + name + `"`); strings.Contains(unseen, "COUNT 1") == sent {
					r.t.Errorf("%q was sent: %v, and a search for it among the unseen gets %q", name, sent, unseen)
				}
			}
		})
	}
}

// A server that has died takes nothing back, so no flag may be stored before its message has been sent.
func TestBugI2MailThatACrashKeptFromBeingSentStaysUnseen(t *testing.T) {
	t.Parallel()
	for _, first := range []string{"NOOP", "ENABLE CONDSTORE"} {
		atEachHome(t, first, func(r *rig, account string) {
			r.must(errors.Join(r.send(a, account, "large", 4<<20), r.send(a, account, "after it", 100)))
			r.settle()
			c := r.login(account)
			r.must(errors.Join(c.do("UNSELECT"), c.do(first), c.do("SELECT INBOX")))
			fmt.Fprint(c, "tag FETCH 3:4 BODY[]\r\n") // and reads nothing
			time.Sleep(time.Second)
			r.restart(a, r.image(a, 0))
			r.settle()
			if got := r.loginAt(b, account).ask("FETCH 3:4 FLAGS"); strings.Contains(got, `\Seen`) {
				r.t.Errorf("nobody has been sent the messages, and they have %q", got)
			}
		})
	}
}

// A FETCH that fails has no flag to take back, and so takes nobody else's.
func TestBugI2AFetchThatIsCutOffUndoesNoOtherClientsStore(t *testing.T) {
	t.Parallel()
	atEachHome(t, "cut off", func(r *rig, account string) {
		r.must(r.send(a, account, "large", 4<<20))
		r.settle()
		c := r.login(account)
		fmt.Fprint(c, "tag FETCH 3 BODY[]\r\n")
		time.Sleep(time.Second)
		r.must(r.loginAt(b, account).do(`STORE 3 +FLAGS (\Seen)`))
		c.Close()
		time.Sleep(time.Second)
		if got := r.loginAt(b, account).ask("FETCH 3 FLAGS"); !strings.Contains(got, `\Seen`) {
			r.t.Errorf("the STORE got its OK, and the message has %q", got)
		}
	})
}

// A client writes the UIDs that it has cached as a range. One that asks for all since its last visit may begin at a gap.
func TestBugU4ARangeThatBeginsAtAnOldUIDReachesItsMessageOrIsRefused(t *testing.T) {
	t.Parallel()
	atEachHome(t, "hidden", func(r *rig, account string) {
		r.strand(b, account, func() {})
		r.part()
		r.must(r.send(a, account, "the next", 10))
		uids := strings.Fields(r.login(account).ask("UID SEARCH 3:4"))[2:4]
		r.login(account).ask("FETCH 3 BODY.PEEK[HEADER]")
		if got := r.login(account).ask("UID MOVE " + uids[0] + ":" + uids[1] + " Trash"); !strings.Contains(got, "tag NO [EXPUNGEISSUED]") {
			r.t.Errorf("the MOVE got %q", got)
		}
	})
	atEachHome(t, "promoted, and in the range under its new UID", func(r *rig, account string) {
		_, uid := r.promotedStory(account)
		c := r.login(account)
		r.must(c.do("UID MOVE " + uid + ":" + strings.Fields(c.ask("UID SEARCH *"))[2] + " Trash"))
		r.wantFolder(account, mailbox.Inbox, "old 0, old 1")
	})
}
