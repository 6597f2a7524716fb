package sessions_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/fairness"
	"twinbox.dev/twinbox/internal/frontend/pop3"
	"twinbox.dev/twinbox/internal/lab/rig"
)

// These stories are about commands that name a message whose UID has been withdrawn or promoted.

// hiddenStory runs a script on side a, which is apart and lacks the body of message 3, whose UID is "$". "hide" has another session
// ask for that body, "rejoin" brings the link back, and "2 " is a second session. It returns the answers' statuses, once the pair has settled.
func hiddenStory(r *rig.Rig, account, script string) string {
	r.Strand(b, account, func() {})
	r.Part()
	first := r.Login(account)
	uid := strings.Fields(first.Ask("UID SEARCH 3"))[2]
	var statuses []string
	for command := range strings.SplitSeq(strings.ReplaceAll(script, "$", uid), "; ") {
		c := first
		if rest, other := strings.CutPrefix(command, "2 "); other {
			c, command = r.Login(account), rest
		}
		switch command {
		case "hide":
			r.Login(account).Ask("FETCH 3 BODY.PEEK[HEADER]")
		case "rejoin":
			r.RejoinAtFullSpeed()
			r.Settle()
		default:
			_, last, _ := strings.Cut("\n"+c.Ask(command), "\ntag ")
			statuses = append(statuses, strings.Fields(last)[0])
		}
	}
	r.RejoinAtFullSpeed()
	r.Settle()
	return strings.Join(statuses, " ")
}

func hiddenStories(t *testing.T, copies int, statuses map[string]string) {
	t.Parallel()
	for script, want := range statuses {
		rig.AtEachHome(t, script, func(r *rig.Rig, account string) {
			if got := hiddenStory(r, account, script); got != want {
				r.T.Errorf("the commands got %s, want %s", got, want)
			}
			for side := range r.Sides {
				if n := r.Copies(side, account, mailbox.Inbox); n != copies {
					r.T.Errorf("side %d has the message %d times, want %d", side, n, copies)
				}
			}
		})
	}
}

const markIt, markAll = `UID STORE $ +FLAGS (\Deleted); `, `STORE 1:* +FLAGS (\Deleted); `

// Bug P1.
func TestAnExpungeTakesMarkedMailWhoseWithdrawalItsSessionHasHeardOf(t *testing.T) {
	rig.Long(t)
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

// Bug P1.
func TestAnExpungeSparesHiddenMailThatWasNotCopiedOrWasUndeleted(t *testing.T) {
	rig.Long(t)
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

// Bug U4.
func TestACommandThatCannotReachHiddenMailIsRefused(t *testing.T) {
	hiddenStories(t, 1, map[string]string{
		"hide; NOOP; " + markIt + "UID EXPUNGE $":               "OK NO NO",
		"hide; 2 UID MOVE $ Trash":                              "NO",
		`hide; NOOP; UID STORE $ +FLAGS (\Flagged)`:             "OK NO",
		`hide; NOOP; UID STORE 1:* +FLAGS (\Flagged)`:           "OK OK",
		`hide; COPY 3 Sent; STORE 3 +FLAGS (\Deleted); EXPUNGE`: "NO NO OK",
	})
}

// Bug U4.
func TestAnyOtherFlagReachesHiddenMail(t *testing.T) {
	t.Parallel()
	for _, store := range []string{"UID STORE $ +FLAGS", "STORE 3 FLAGS.SILENT"} {
		rig.AtEachHome(t, store, func(r *rig.Rig, account string) {
			if got := hiddenStory(r, account, "hide; "+store+` (\Flagged Urgent)`); got != "OK" {
				r.T.Fatalf("the STORE got %s", got)
			}
			for side := range r.Sides {
				if got := r.LoginAt(side, account).Ask("FETCH 3 FLAGS"); !strings.Contains(got, `FLAGS (Urgent \Flagged))`) {
					r.T.Errorf("side %d says %q", side, got)
				}
			}
		})
	}
}

// Bug P1.
func TestAQuitThatSparesHiddenMailSaysSo(t *testing.T) {
	t.Parallel()
	for _, read := range []string{"RETR 3", "TOP 3 99999999"} {
		rig.AtEachHome(t, read, func(r *rig.Rig, account string) {
			r.Strand(b, account, func() {})
			r.Part()
			s := pop3.NewServer(pop3.Options{Store: r.Sides[a], Auth: anyPOP3User{}, Fairness: fairness.NewPool(fairness.Limits{}), Log: slog.New(slog.DiscardHandler)})
			c := r.Connect(s.Serve, func() { s.Shutdown(context.Background()) })
			for _, line := range []string{"USER " + account, "PASS secret"} {
				fmt.Fprintf(c, "%s\r\n", line)
				r.Must(c.Await("", "+OK"))
			}
			r.Login(account).Ask("FETCH 3 BODY.PEEK[HEADER]")
			fmt.Fprintf(c, "%s\r\nDELE 3\r\nQUIT\r\n", read)
			if answers, _ := io.ReadAll(c.In); strings.Count(string(answers), "-ERR [SYS/TEMP]") != 2 {
				r.T.Errorf("the client got %q", answers)
			}
			r.RejoinAtFullSpeed()
			if r.Settle(); r.Copies(a, account, mailbox.Inbox) != 1 {
				r.T.Error("mail that nobody was sent has been deleted")
			}
		})
	}
}

// promotedStory returns a session on a that lists "mine" as message 3, and that UID. It has yet to hear that this was promoted, and of "theirs".
func promotedStory(r *rig.Rig, account string) (c *rig.Client, uid string) {
	r.Part()
	r.Must(errors.Join(r.Send(b, account, "theirs", 10), r.Read(b, account)))
	time.Sleep(time.Second)
	r.Must(r.Send(a, account, "mine", 10))
	c = rig.RunCommands(r, a, account)
	uid = strings.Fields(c.Ask("UID SEARCH 3"))[2]
	r.Rejoin()
	r.Settle()
	return c, uid
}

func wantFolder(r *rig.Rig, account, folder, want string) {
	r.T.Helper()
	_, messages, err := rig.ReadFolder(r.T.Context(), r.Sides[a].Node, account, folder)
	r.Must(err)
	var names []string
	for _, m := range messages {
		names = append(names, rig.NameOf(m.Text))
	}
	if got := strings.Join(names, ", "); got != want {
		r.T.Errorf("%s of %s has %q, want %q", folder, account, got, want)
	}
}

// Bug U1.
func TestACopyFlagAndExpungeByOneSetReachTheSameMessages(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"", "UID "} {
		rig.AtEachHome(t, prefix+"3:*", func(r *rig.Rig, account string) {
			c, uid := promotedStory(r, account)
			set := map[string]string{"": "3:*", "UID ": uid + ":*"}[prefix]
			r.Must(errors.Join(c.Do(prefix+"COPY "+set+" Trash"), c.Do(prefix+"STORE "+set+` +FLAGS (\Deleted)`), c.Do("EXPUNGE")))
			wantFolder(r, account, mailbox.Inbox, "old 0, old 1, theirs")
			wantFolder(r, account, "Trash", "mine")
		})
	}
}

// Bug U1.
func TestACopyToADropBoxLeavesTheOldUIDWorking(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "no right to read", func(r *rig.Rig, account string) {
		rig.RunCommands(r, a, "team", "SETACL INBOX "+account+" li")
		c, uid := promotedStory(r, account)
		r.Must(errors.Join(c.Do("UID COPY "+uid+" Shared/team/INBOX"), c.Do("UID STORE "+uid+` +FLAGS (\Deleted)`), c.Do("UID EXPUNGE "+uid)))
		wantFolder(r, account, mailbox.Inbox, "old 0, old 1, theirs")
		wantFolder(r, "team", mailbox.Inbox, "mine")
	})
}

// Bug I5.
func TestACommandThatCrossesTheNewsOfAPromotionIsRefused(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "told", func(r *rig.Rig, account string) {
		c, uid := promotedStory(r, account)
		r.Must(c.Do("NOOP"))
		if got := c.Ask("UID MOVE " + uid + " Trash"); !strings.Contains(got, "tag NO [EXPUNGEISSUED]") {
			r.T.Errorf("the MOVE got %q", got)
		}
	})
	rig.AtEachHome(t, "queued behind a NOOP", func(r *rig.Rig, account string) {
		c, uid := promotedStory(r, account)
		go io.WriteString(c, "t NOOP\r\nt uid move "+uid+" Trash\r\n")
		r.Must(errors.Join(c.Await("t ", "OK"), c.Await("t ", "OK")))
		wantFolder(r, account, "Trash", "mine")
	})
}

// Bug I4.
func TestANewUIDWorksWhileAPromotionWaitsToBeTold(t *testing.T) {
	t.Parallel()
	for command, want := range map[string]string{
		"UID FETCH %s BODY.PEEK[]":       "theirs",
		`UID STORE %s +FLAGS (\Flagged)`: `FLAGS (\Flagged)`,
		"UID COPY %s:* Trash":            "COPYUID",
	} {
		rig.AtEachHome(t, command, func(r *rig.Rig, account string) {
			c, _ := promotedStory(r, account)
			uid := strings.Fields(r.Login(account).Ask(`UID SEARCH TEXT "theirs"`))[2]
			if got := c.Ask(fmt.Sprintf(command, uid)); !strings.Contains(got, want) {
				r.T.Errorf("the client got %q", got)
			}
		})
	}
}

// Bug I2. The body opens, and its damage shows only in reading.
func TestDamagedMailStaysUnseen(t *testing.T) {
	t.Parallel()
	for _, size := range []int{100 << 10, 4 << 20} { // the second ends the session in mid-response
		rig.AtEachHome(t, fmt.Sprint(size, " bytes"), func(r *rig.Rig, account string) {
			r.Must(errors.Join(r.Send(a, account, "unlucky", size), r.Send(a, account, "after it", 100)))
			r.Settle()
			c := r.Login(account)
			r.DamageBody(a, account, "unlucky")
			r.Part()
			got := c.Ask("FETCH 3:4 BODY[]")
			time.Sleep(time.Second)
			r.Rejoin()
			r.Settle()
			for _, name := range []string{"unlucky", "after it"} {
				sent := strings.Contains(got, r.Fates[rig.Subject{Account: account, Name: name}].Text)
				if unseen := r.LoginAt(b, account).Ask(`SEARCH RETURN (COUNT) UNSEEN TEXT "` + name + `"`); strings.Contains(unseen, "COUNT 1") == sent {
					r.T.Errorf("%q was sent: %v, and a search for it among the unseen gets %q", name, sent, unseen)
				}
			}
		})
	}
}

// Bug I2. A server that has died takes nothing back, so no flag may be stored before its message has been sent.
func TestMailThatACrashKeptFromBeingSentStaysUnseen(t *testing.T) {
	t.Parallel()
	for _, first := range []string{"NOOP", "ENABLE CONDSTORE"} {
		rig.AtEachHome(t, first, func(r *rig.Rig, account string) {
			r.Must(errors.Join(r.Send(a, account, "large", 4<<20), r.Send(a, account, "after it", 100)))
			r.Settle()
			c := r.Login(account)
			r.Must(errors.Join(c.Do("UNSELECT"), c.Do(first), c.Do("SELECT INBOX")))
			fmt.Fprint(c, "tag FETCH 3:4 BODY[]\r\n") // and reads nothing
			time.Sleep(time.Second)
			r.Restart(a, r.Image(a, 0))
			r.Settle()
			if got := r.LoginAt(b, account).Ask("FETCH 3:4 FLAGS"); strings.Contains(got, `\Seen`) {
				r.T.Errorf("nobody has been sent the messages, and they have %q", got)
			}
		})
	}
}

// Bug I2. A FETCH that fails has no flag to take back, and so takes nobody else's.
func TestAFetchThatIsCutOffUndoesNoOtherClientsStore(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "cut off", func(r *rig.Rig, account string) {
		r.Must(r.Send(a, account, "large", 4<<20))
		r.Settle()
		c := r.Login(account)
		fmt.Fprint(c, "tag FETCH 3 BODY[]\r\n")
		time.Sleep(time.Second)
		r.Must(r.LoginAt(b, account).Do(`STORE 3 +FLAGS (\Seen)`))
		c.Close()
		time.Sleep(time.Second)
		if got := r.LoginAt(b, account).Ask("FETCH 3 FLAGS"); !strings.Contains(got, `\Seen`) {
			r.T.Errorf("the STORE got its OK, and the message has %q", got)
		}
	})
}

// Bug U4. A client writes the UIDs that it has cached as a range. One that asks for all since its last visit may begin at a gap.
func TestARangeThatBeginsAtAnOldUIDReachesItsMessageOrIsRefused(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "hidden", func(r *rig.Rig, account string) {
		r.Strand(b, account, func() {})
		r.Part()
		r.Must(r.Send(a, account, "the next", 10))
		uids := strings.Fields(r.Login(account).Ask("UID SEARCH 3:4"))[2:4]
		r.Login(account).Ask("FETCH 3 BODY.PEEK[HEADER]")
		if got := r.Login(account).Ask("UID MOVE " + uids[0] + ":" + uids[1] + " Trash"); !strings.Contains(got, "tag NO [EXPUNGEISSUED]") {
			r.T.Errorf("the MOVE got %q", got)
		}
	})
	rig.AtEachHome(t, "promoted, and in the range under its new UID", func(r *rig.Rig, account string) {
		_, uid := promotedStory(r, account)
		c := r.Login(account)
		r.Must(c.Do("UID MOVE " + uid + ":" + strings.Fields(c.Ask("UID SEARCH *"))[2] + " Trash"))
		wantFolder(r, account, mailbox.Inbox, "old 0, old 1")
	})
}

// A session sends nothing while its message is rescued, and then hidden and brought back several times.
func TestAChangeByAUIDFromLongAgoIsMadeOrRefused(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for turns := range 5 {
		for _, command := range []string{"UID EXPUNGE %s", "EXPUNGE", `UID STORE %s -FLAGS (\Deleted)`, "UID MOVE %s Junk"} {
			rig.AtEachHome(t, fmt.Sprint(turns, " ", command), func(r *rig.Rig, account string) {
				r.Must(r.Send(a, account, "mine", 1000))
				rig.RunCommands(r, a, account, "MOVE 3 Trash")
				r.Settle()
				r.Part()
				rig.RunCommands(r, b, account, "SELECT Trash", `STORE 1 +FLAGS (\Deleted)`, "EXPUNGE")
				s := rig.RunCommands(r, a, account, "SELECT Trash", "MOVE 1 INBOX", "SELECT INBOX")
				uid := strings.Fields(s.Ask("UID SEARCH 3"))[2]
				r.Must(s.Do(`STORE 3 +FLAGS (\Deleted)`))
				r.Rejoin()
				r.Settle()
				for turn := range turns {
					if turn%2 == 0 {
						r.Part()
						r.DamageBody(a, account, "mine")
						r.Login(account).Ask("FETCH 3 BODY.PEEK[]")
					} else {
						r.Rejoin()
						r.Settle()
					}
					if listed := r.Login(account).Ask("SEARCH ALL"); strings.Contains(listed, " 3") == (turn%2 == 0) {
						r.T.Fatalf("after turn %d, INBOX has %q", turn, listed)
					}
				}
				answer := s.Ask(strings.Replace(command, "%s", uid, 1))
				r.Rejoin()
				r.Settle()
				_, shown, err := rig.Inbox(r.T.Context(), r.Sides[a].Node, account)
				_, moved, junkErr := rig.ReadFolder(r.T.Context(), r.Sides[a].Node, account, "Junk")
				r.Must(errors.Join(err, junkErr))
				untouched := len(shown) == 3 && slices.Contains(shown[2].Flags, mailbox.Deleted)
				if untouched == strings.Contains(answer, "tag OK") || len(moved) > 3-len(shown) || strings.Contains(command, "MOVE") && len(moved)+len(shown) != 3 {
					r.T.Errorf("after %q, INBOX has %d messages, and Junk has %d", answer, len(shown), len(moved))
				}
			})
		}
	}
}
