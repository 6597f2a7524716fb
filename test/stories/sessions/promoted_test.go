package sessions_test

import (
	"bufio"
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug B13. Each command is flushed by itself, so the server inflates one at a time.
func TestCompressedCommandsStillReachPromotedMail(t *testing.T) {
	t.Parallel()
	for _, first := range []string{"NOOP", "UID FETCH 1 FLAGS", "STATUS Trash (MESSAGES)"} {
		rig.AtEachHome(t, first, func(r *rig.Rig, account string) {
			r.Part()
			r.Must(r.Send(a, account, "first", 10))
			r.Must(r.Send(b, account, "other", 10))
			apart, err := r.Look(a, account)
			r.Must(err)
			r.Must(r.Read(b, account))
			c := r.LoginAt(a, account)
			r.Must(c.Do("COMPRESS DEFLATE"))
			c.In = bufio.NewReader(flate.NewReader(c.In))
			r.Rejoin()
			r.Settle()

			var sent bytes.Buffer
			w, _ := flate.NewWriter(&sent, flate.BestSpeed)
			answers := func(commands ...string) (all string) {
				sent.Reset()
				for _, command := range commands {
					fmt.Fprintf(w, "t %s\r\n", command)
					r.Must(w.Flush())
				}
				go c.Write(bytes.Clone(sent.Bytes()))
				for ended := 0; ended < len(commands); {
					line, err := c.In.ReadString('\n')
					r.Must(err)
					if all += line; strings.HasPrefix(line, "t ") {
						ended++
					}
				}
				return all
			}
			got := answers(first, fmt.Sprintf("UID FETCH %d RFC822.SIZE", apart.Listed[2].UID))
			if !strings.Contains(got, "RFC822.SIZE") {
				r.T.Errorf("the FETCH missed its message: %q", got)
			}
			if got += answers("NOOP"); !strings.Contains(got, "EXPUNGE") {
				r.T.Errorf("with nothing queued, the promotion is still not told: %q", got)
			}
		})
	}
}

// Bug B3. The answer to the search itself tells of the promotion, and so takes the message out of "$".
func TestAChangeToASavedResultReachesPromotedMailOrIsRefused(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, command := range []string{"UID MOVE $ Trash", "COPY $ Trash", `STORE $ -FLAGS (\Deleted)`, "UID EXPUNGE $"} {
		rig.Story(t, func(r *rig.Rig) {
			rig.Stock(r)
			c, _ := promotedStory(r, rig.AccountAt(b))
			if got := c.Ask(`UID SEARCH RETURN (SAVE COUNT) TEXT "mine"`); !strings.Contains(got, "COUNT 1") || !strings.Contains(got, "EXPUNGE\r\n") {
				r.T.Fatalf("the search got %q", got)
			}
			if got := c.Ask(command); !strings.Contains(got, "tag NO [EXPUNGEISSUED]") {
				r.T.Errorf("%s got %q", command, got)
			}
			r.Must(errors.Join(c.Do(`UID SEARCH RETURN (SAVE) TEXT "mine"`), c.Do(command)))
		})
	}
}

// Bug B3.
func TestASavedResultAndHiddenMail(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, c := range []struct {
		mark, command, status string
		left                  int
	}{
		{"NOOP", "UID MOVE $ Trash", "NO", 1},
		{"NOOP", `STORE $ +FLAGS (\Deleted)`, "NO", 1},
		{`STORE 3 +FLAGS (\Deleted)`, `STORE $ -FLAGS (\Deleted)`, "OK", 1},
		{`STORE 3 +FLAGS (\Deleted)`, "UID EXPUNGE $", "OK", 0},
	} {
		rig.Story(t, func(r *rig.Rig) {
			rig.Stock(r)
			account := rig.AccountAt(a)
			r.Strand(b, account, func() {})
			r.Part()
			s := r.Login(account)
			r.Must(errors.Join(s.Do(c.mark), s.Do("SEARCH RETURN (SAVE) 3")))
			r.Login(account).Ask("FETCH 3 BODY.PEEK[HEADER]")
			r.Must(s.Do("NOOP"))
			if got := s.Ask(c.command); !strings.Contains(got, "tag "+c.status) {
				r.T.Errorf("%s got %q", c.command, got)
			}
			r.Must(s.Do("EXPUNGE"))
			r.RejoinAtFullSpeed()
			if r.Settle(); r.Copies(a, account, "INBOX") != c.left {
				r.T.Errorf("after %s, INBOX doesn't have the message %d times", c.command, c.left)
			}
		})
	}
}

// Bug I5. docs/imap.md says that a session is not told of a promotion while more of its UID commands are queued. It is, by the
// answer to MOVE, EXPUNGE, APPEND or STATUS. The commands behind that one then name UIDs that the session has just dropped,
// so they change nothing and get OK: mail that the user has deleted comes back under its new UID.
func TestQueuedCommandsStillReachPromotedMail(t *testing.T) {
	t.Parallel()
	const remove = `UID STORE $ +FLAGS.SILENT (\Deleted)|UID EXPUNGE $`
	both := func(commands string) string {
		return strings.ReplaceAll(commands, "$", "%[1]d") + "|" + strings.ReplaceAll(commands, "$", "%[2]d")
	}
	atOnce := strings.ReplaceAll(remove, "$", "%[1]d,%[2]d")
	for name, commands := range map[string]string{
		"control, one deletion of both": "UID COPY %[1]d,%[2]d Trash|" + atOnce,
		"a MOVE for each":               both("UID MOVE $ Trash"),
		"a deletion for each":           both(remove),
		"an APPEND in front":            "APPEND Drafts {1+}\r\nx|" + atOnce,
	} {
		rig.AtEachHome(t, name, func(r *rig.Rig, account string) {
			r.Part()
			r.Must(r.Send(a, account, "first", 10))
			r.Must(r.Send(a, account, "second", 10))
			r.Must(r.Send(b, account, "other", 10))
			apart, err := r.Look(a, account)
			r.Must(err)
			r.Must(r.Read(b, account))
			c := r.LoginAt(a, account)
			r.Rejoin()
			r.Settle()

			var sent strings.Builder
			queued := strings.Split(fmt.Sprintf(commands, apart.Listed[2].UID, apart.Listed[3].UID), "|")
			for _, command := range queued {
				sent.WriteString("t " + command + "\r\n")
			}
			go io.WriteString(c, sent.String())
			for range queued {
				r.Must(c.Await("t ", "OK"))
			}

			r.Settle()
			now, err := r.Look(a, account)
			r.Must(err)
			var left []string
			for _, m := range now.Listed {
				left = append(left, rig.NameOf(m.Text))
			}
			if want := []string{"old 0", "old 1", "other"}; !slices.Equal(left, want) {
				r.T.Errorf("each of %q got OK, and INBOX holds %q, want %q", queued, left, want)
			}
		})
	}
}

// Bug U1. A UID COPY that used a promoted UID holds the promotion back, so that the STORE and EXPUNGE after it reach the same message.
// A COPY by sequence number doesn't: it tells of the promotion, and the folder's numbers shift. The usual script, copy(n), store(n, \Deleted)
// and expunge(), then destroys another message, which it has never copied, though no other client has touched the folder.
func TestACopyFlagAndExpungeByNumberReachTheSameMessageAfterAPromotion(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name, prefix string
		promoted     bool
	}{{"control, nothing is promoted", "", false}, {"control, by UID", "UID ", true}, {"by sequence number", "", true}} {
		rig.AtEachHome(t, c.name, func(r *rig.Rig, account string) {
			r.Part()
			r.Must(r.Send(b, account, "taken by b", 10))
			if c.promoted {
				r.Must(r.Read(b, account))
			}
			time.Sleep(time.Second)
			r.Must(r.Send(a, account, "to be filed", 10))
			script := r.Login(account)
			found := strings.Fields(script.Ask(c.prefix + `SEARCH TEXT "to be filed"`))
			if len(found) < 4 || found[3] != "tag" {
				r.T.Fatalf("the search got %q", found)
			}
			r.Rejoin()
			r.Settle()

			r.Must(errors.Join(script.Do(fmt.Sprintf("%sCOPY %s Trash", c.prefix, found[2])),
				script.Do(fmt.Sprintf(`%sSTORE %s +FLAGS (\Deleted)`, c.prefix, found[2])), script.Do("EXPUNGE")))
			var left []string
			for _, folder := range []string{mailbox.Inbox, "Trash"} {
				_, messages, err := rig.ReadFolder(r.T.Context(), r.Sides[a].Node, account, folder)
				r.Must(err)
				for _, m := range messages {
					left = append(left, folder+"/"+rig.NameOf(m.Text))
				}
			}
			if got, want := strings.Join(left, ", "), "INBOX/old 0, INBOX/old 1, INBOX/taken by b, Trash/to be filed"; got != want {
				r.T.Errorf("the account has %q, want %q", got, want)
			}
		})
	}
}

// Bug P1. The message is promoted, and its new UID is then withdrawn. The session has heard of neither, and still names it by the first.
func TestMailThatWasPromotedAndThenHiddenIsReachedOrTheCommandRefused(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, c := range []struct{ before, command, status, flags string }{
		{`+FLAGS (\Deleted)`, "UID EXPUNGE $", "OK", "gone"},
		{`+FLAGS (\Deleted)`, `UID STORE $ -FLAGS (\Deleted)`, "OK", "[]"},
		{`FLAGS ()`, `UID STORE $ +FLAGS (\Flagged)`, "OK", `[\Flagged]`},
		{`FLAGS ()`, `UID STORE $ +FLAGS (\Deleted)`, "NO", "[]"},
		{`FLAGS ()`, "UID MOVE $ Trash", "NO", "[]"},
	} {
		rig.AtEachHome(t, c.command, func(r *rig.Rig, account string) {
			r.Part()
			r.Must(r.Send(b, account, "theirs", 10))
			r.Must(r.Read(b, account))
			r.Must(r.Send(a, account, "mine", 100<<10))
			s := rig.RunCommands(r, a, account, "STORE 3 "+c.before)
			uid := strings.Fields(s.Ask("UID SEARCH 3"))[2]
			r.Rejoin()
			r.Settle()
			r.Part()
			r.DamageBody(a, account, "mine")
			r.ReadWhatIsLeft(a, account)
			if got := s.Ask(strings.Replace(c.command, "$", uid, 1)); !strings.Contains(got, "tag "+c.status) {
				r.T.Errorf("the command got %q", got)
			}
			r.Rejoin()
			r.Settle()
			_, messages, err := rig.ReadFolder(r.T.Context(), r.Sides[b].Node, account, mailbox.Inbox)
			r.Must(err)
			flags := "gone"
			for _, m := range messages {
				if rig.NameOf(m.Text) == "mine" {
					flags = fmt.Sprint(m.Flags)
				}
			}
			if flags != c.flags {
				r.T.Errorf("the message is %s, want %s", flags, c.flags)
			}
		})
	}
}
