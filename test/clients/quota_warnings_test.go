package clients

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

func TestGraceAndRoomInTrashAreAsInDovecot(t *testing.T) {
	t.Parallel()
	const leeway = "\nquota.grace = '10%'\nquota.extra = {Trash = '50KiB'}\n" + stayLinked
	for name, start := range map[string]func(*testing.T) *pair.Server{
		"Dovecot": func(t *testing.T) *pair.Server {
			return dovecot(t, "mail_plugins = quota\nquota_full_tempfail = yes\nplugin {\nquota_vsizes = yes\nquota = count:User quota\n"+
				"quota_rule = *:storage=100\nquota_rule2 = Trash:storage=+50\n}\n")
		},
		"an account's quota": func(t *testing.T) *pair.Server { return operated(t, "quota.default = '100KiB'"+leeway).A },
		"a domain's": func(t *testing.T) *pair.Server {
			return operated(t, "quota.domains.'*' = '100KiB'"+leeway).A
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := start(t)
			c := login(t, s, user)
			if name == "a domain's" {
				must.Eventually(t, func() error {
					_, err := c.Do(`GETQUOTA "Domain quota"`)
					return err
				})
			}
			var codes []int
			for _, kib := range []int{40, 50, 25, 15, 1} {
				codes = append(codes, offer(t, s, user, "sized", kib))
			}
			says(t, fmt.Sprint(codes), "[250 250 452 250 452]")
			_, _ = c.Do("CREATE Trash") // unless it is there
			c.do("SELECT INBOX")
			for _, command := range []string{"COPY 1 INBOX", "COPY 2 Trash"} {
				_, err := c.Do("%s", command)
				says(t, fmt.Sprint(err), "OVERQUOTA")
			}
			c.do("COPY 3 Trash")
			must.Get(c.Append("Trash", "", sized("fits", 25)))(t)
			c.do(`STORE 1:2 +FLAGS (\Deleted)`)
			c.do("EXPUNGE")
			_, err := c.Append("INBOX", "", sized("within the grace", 50))
			says(t, fmt.Sprint(err), "OVERQUOTA")
		})
	}
}

func TestAUserIsWarnedOnceThoughBothSidesSeeTheAccountFill(t *testing.T) {
	t.Parallel()
	const config = "log_level = 'info'\nquota = {default = '100KiB', warn = [95, 50, 80], warn_from = 'Help <help@example.test>'}"
	p, began := pairtest.Start(t, pair.Options{Config: config}), time.Now().UTC()
	alerts := func(s session) int {
		return strings.Count(fmt.Sprint(s.do("EXAMINE INBOX").Untagged), "[ALERT] Your mailbox")
	}
	fill := func(s *pair.Server, kib, warnings int) {
		t.Helper()
		says(t, fmt.Sprint(offer(t, s, user, fmt.Sprint("on ", s.Side), kib)), "250")
		must.Await(t, "it has warned", func() bool { return strings.Count(s.Log(), "delivered a quota warning") == warnings })
	}
	fill(p.A, 45, 0)
	converged(t, p, user)
	if alerts(login(t, p.B, user)) > 0 {
		t.Error("there is an alert below the lowest level")
	}
	pairtest.Part(t, p)
	fill(p.A, 10, 1)
	fill(p.B, 10, 1)
	p.Wire.Heal()
	converged(t, p, user)
	fill(p.A, 5, 1)
	must.Get(login(t, p.B, user).Append("Sent", "", sized("past two levels", 27)))(t)
	must.Await(t, "it has warned", func() bool { return strings.Contains(p.B.Log(), "percent=95") })
	converged(t, p, user)

	for _, side := range p.Servers() {
		s := login(t, side, user)
		if first, second := alerts(s), alerts(s); first != 1 || second != 0 {
			t.Errorf("a session got %d alerts, and then %d", first, second)
		}
		var got []int
		for _, level := range []int{50, 80, 95} {
			got = append(got, len(s.do(`SEARCH FROM help@example.test SUBJECT "is %d%% full"`, level).Untagged[0].Fields))
		}
		if fmt.Sprint(got) != "[1 0 1]" && time.Now().UTC().Day() == began.Day() {
			t.Errorf("side %v has %v warnings for the three levels", side.Side, got)
		}
	}
}
