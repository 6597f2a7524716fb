package directory_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/fleet/directory/directorytest"
	"twinbox.dev/twinbox/internal/lab/must"
)

// annsTokens is a provider whose tokens are their ages.
type annsTokens struct{}

func (annsTokens) Owner(_ context.Context, token string) (string, time.Time, error) {
	age, err := time.ParseDuration(token)
	return "ann", time.Now().Add(-age), err
}

func replaceAnn(t *testing.T, d *directorytest.Directory) {
	add(t, d, "ann", "q")
	must.Succeed(t, d.Remove(t.Context(), "ann"))
	add(t, d, "ann", "q")
}

func opensOnlyByANewToken(t *testing.T, f *follower, name string) {
	t.Helper()
	f.awaitAnswer(t, name, nil)
	accounts := auth.New(f.Portion)
	accounts.SetTokens(annsTokens{})
	must.Get(accounts.LoginWithToken(t.Context(), nil, name, "0s"))(t)
	if _, err := accounts.LoginWithToken(t.Context(), nil, name, "1h"); !errors.Is(err, auth.ErrDenied) {
		t.Errorf("the last owner's token gets %v", err)
	}
}

// Bug CN8. This pair has only its own portion, as after a start with the directory away.
func TestAnEarlierOwnersTokenOpensNoSharedMailboxOnAnotherPair(t *testing.T) {
	d := start(t)
	replaceAnn(t, d)
	must.Get(d.Add(t.Context(), auth.Record{Account: auth.Account{Name: "team"}, Members: []string{"ann"}}, "p"))(t)
	lists(t, d, "ann", "taken over")
	opensOnlyByANewToken(t, follow(t, d, ""), "team")
}
