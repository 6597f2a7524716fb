package standin_test

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/ops/manage"
)

// Bug OG7.
func TestACommandOnMailSaysThatItMayHaveMissedWhatLiesUnread(t *testing.T) {
	tell(t, func(s *story) {
		want := func(warns bool) {
			for _, verb := range []manage.Verb{manage.Search, manage.Expunge, manage.Undelete} {
				request := manage.Request{Verb: verb}
				request.Account, request.Query = users[0], manage.Query{Folders: []string{"*"}, NoFlags: []string{`\Flagged`}}
				answer, body := httptest.NewRecorder(), bytes.NewReader(must.Get(json.Marshal(request))(s.T))
				manage.Server{Node: s.Sides[b].Node, Accounts: auth.New(rig.Anybody{})}.ServeHTTP(answer, httptest.NewRequestWithContext(s.T.Context(), http.MethodPost, manage.Path, body))
				if strings.Contains(answer.Body.String(), "may have been missed") != warns {
					s.T.Errorf("%v says %s", verb, answer.Body)
				}
			}
		}
		s.Pair()
		s.loseUnread(func() { s.Must(s.Send(a, users[1], "phishing", 100)) })
		want(true)
		s.bringBack()
		want(false)
	}, third)
}
