package node_test

import (
	"errors"
	"strings"
	"testing"
)

// The answer to the search itself tells of the promotion, and so takes the message out of "$".
func TestBugB3AChangeToASavedResultReachesPromotedMailOrIsRefused(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for _, command := range []string{"UID MOVE $ Trash", "COPY $ Trash", `STORE $ -FLAGS (\Deleted)`, "UID EXPUNGE $"} {
		story(t, func(r *rig) {
			stock(r)
			c, _ := r.promotedStory(accountAt(b))
			if got := c.ask(`UID SEARCH RETURN (SAVE COUNT) TEXT "mine"`); !strings.Contains(got, "COUNT 1") || !strings.Contains(got, "EXPUNGE\r\n") {
				r.t.Fatalf("the search got %q", got)
			}
			if got := c.ask(command); !strings.Contains(got, "tag NO [EXPUNGEISSUED]") {
				r.t.Errorf("%s got %q", command, got)
			}
			r.must(errors.Join(c.do(`UID SEARCH RETURN (SAVE) TEXT "mine"`), c.do(command)))
		})
	}
}

func TestBugB3ASavedResultAndHiddenMail(t *testing.T) {
	skipIfRacing(t)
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
		story(t, func(r *rig) {
			stock(r)
			account := accountAt(a)
			r.strand(b, account, func() {})
			r.part()
			s := r.login(account)
			r.must(errors.Join(s.do(c.mark), s.do("SEARCH RETURN (SAVE) 3")))
			r.login(account).ask("FETCH 3 BODY.PEEK[HEADER]")
			r.must(s.do("NOOP"))
			if got := s.ask(c.command); !strings.Contains(got, "tag "+c.status) {
				r.t.Errorf("%s got %q", c.command, got)
			}
			r.must(s.do("EXPUNGE"))
			r.rejoinAtFullSpeed()
			if r.settle(); r.copies(a, account, "INBOX") != c.left {
				r.t.Errorf("after %s, INBOX doesn't have the message %d times", c.command, c.left)
			}
		})
	}
}
