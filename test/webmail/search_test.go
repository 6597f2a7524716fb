package webmail

import (
	"encoding/base64"
	"fmt"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/client"
)

func TestRoundcubeSearchesWholeMessagesThroughTheIndex(t *testing.T) {
	sc := start(t)
	deliver := func(subject, text string) {
		c := must.Get(client.DialLMTP(sc.B.LMTP, patience))(t)
		defer c.Close()
		must.Succeed(t, c.Deliver("al@example.org", user, fmt.Appendf(nil, "Subject: %s\r\nMIME-Version: 1.0\r\n"+
			"Content-Type: text/plain; charset=utf-8\r\nContent-Transfer-Encoding: base64\r\n\r\n%s\r\n", subject, base64.StdEncoding.EncodeToString([]byte(text)))))
	}
	ruledOut := func() int { return must.Get(watch.MetricsOf(t.Context(), sc.A.Admin))(t).RuledOut }
	search := func(text string, want ...string) {
		t.Helper()
		sc.Await(fmt.Sprintf(`!rcmail.busy && ($("#mailsearchform").value = %q, rcmail.command("search"), true)`, text))
		sc.wantList(want...)
	}
	deliver("Cake", "Bring den Käsekuchen mit.")
	deliver("Trip", "明日は東京駅で会いましょう。")
	deliver("Book", "Библиотека закрыта.")
	sc.logIn(user)
	sc.wantList("Book", "Trip", "Cake")
	sc.Click(".searchbar a.options")
	sc.Await(`($("input[name='s_mods[]'][value=text]").click(), true)`) // "Entire message"
	search("bring", "Cake")
	sc.wantAsked("TEXT bring")
	must.Succeed(t, watch.AwaitIndexed(t.Context(), sc.A.Admin))

	deliver("More cake", "Noch ein KÄSEKUCHEN?")
	for _, query := range [][]string{{"東京", "Trip"}, {"äsekuch", "More cake", "Cake"}, {"ЛИОТЕК", "Book"}, {"trip", "Trip"}} {
		before := ruledOut()
		search(query[0], query[1:]...)
		if n := ruledOut() - before; n < 2 {
			t.Errorf("for %s the index ruled out %d messages", query[0], n)
		}
	}
}
