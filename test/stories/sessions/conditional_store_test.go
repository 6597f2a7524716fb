package sessions_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug P2. A follower sends a conditional STORE to the leader, which carries it out. If the link ends before the result has crossed, the follower
// tries again on the next link, and now the STORE fails on its own change. So the client is told MODIFIED, which says that somebody
// else has won and nothing was stored, though its flag is set on both sides and nobody else has touched the message.
func TestAConditionalStoreThatReportsModifiedHasChangedNothing(t *testing.T) {
	t.Parallel()
	for _, reset := range []bool{false, true} {
		rig.AtEachHome(t, fmt.Sprint("the link is reset: ", reset), func(r *rig.Rig, account string) {
			r.Wire.SetRoundTrip(40 * time.Millisecond)
			c := r.Login(account)
			modSeq := regexp.MustCompile(`MODSEQ \((\d+)\)`).FindStringSubmatch(c.Ask("FETCH 1 (MODSEQ)"))[1]
			answer := make(chan string)
			go func() { answer <- c.Ask("STORE 1 (UNCHANGEDSINCE " + modSeq + ") +FLAGS (Mine)") }()
			if time.Sleep(30 * time.Millisecond); reset { // the request has arrived, and the result has not
				r.Wire.Repair()
			}
			got := <-answer
			r.Settle()
			failed := strings.Contains(got, "MODIFIED") || strings.Contains(got, "tag NO")
			if flags := r.LoginAt(b, account).Ask("FETCH 1 FLAGS"); failed && strings.Contains(flags, "Mine") {
				r.T.Errorf("the only client was told %q, and yet the message has %q", got, flags)
			}
		})
	}
}

// Bug R5. A follower has the leader decide a conditional STORE. If the link is reset between the decision and its result, the follower
// asks again on the next link. The first try has raised the modseq, so the only client that wanted the message is told
// [MODIFIED], which means that nothing was stored (RFC 7162, section 3.1.3), though its flag is set. Nobody has won the claim.
func TestAConditionalStoreThatWasCarriedOutIsNotReportedAsFailed(t *testing.T) {
	for _, reset := range []bool{false, true} { // the first is the control
		t.Run(fmt.Sprint("the link is reset: ", reset), func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				account := rig.AccountAt(b) // so a follows
				c := r.Login(account)
				v, err := r.List(a, account)
				r.Must(err)
				r.Wire.SetRoundTrip(rig.FarAway)
				if reset {
					time.AfterFunc(rig.FarAway*3/4, r.Wire.Repair) // the request has arrived, and its result has not
				}
				got := c.Ask(fmt.Sprintf("UID STORE 1 (UNCHANGEDSINCE %d) +FLAGS.SILENT ($Claimed)", v.ModSeq))
				r.Settle()
				v, err = r.List(b, account)
				r.Must(err)
				if flags := v.Listed[0].Flags; strings.Contains(got, "[MODIFIED") && len(flags) > 0 {
					t.Errorf("the only client was told %q, but the flags are %v", got, flags)
				}
			})
		})
	}
}
