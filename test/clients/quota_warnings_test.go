package clients

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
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

// Bug G40. The delivery waits for the account's scripts, and meanwhile the rebuild brings all of its mail.
func TestARebuildWarnsNobodyAgain(t *testing.T) {
	t.Parallel()
	const config = "log_level = 'info'\nsieve = {}\nquota.default = '100KiB'\n" + stayLinked
	p := pairtest.Start(t, pair.Options{Users: 2, Config: config})
	says(t, fmt.Sprint(offer(t, p.A, user, "long ago", 85)), "250")
	awaitSafe(t, p)
	must.Succeed(t, errors.Join(p.B.Stop(), p.B.Wipe(), p.B.Configure("quota.warn = [80]\n"+config)))
	p.Wire.Cut()
	must.Succeed(t, p.B.Start())
	must.Eventually(t, func() error {
		mta, err := client.DialLMTP(p.B.LMTP, patience)
		if err == nil {
			mta.Close()
		}
		return err
	})
	time.AfterFunc(time.Second, p.Wire.Heal)
	must.Await(t, "it takes mail", func() bool { return offer(t, p.B, user, "during the rebuild", 1) == 250 })

	says(t, fmt.Sprint(offer(t, p.B, pair.User(1), "fills it", 85)), "250") // warnings go out in order
	must.Await(t, "it has warned the other", func() bool { return strings.Contains(p.B.Log(), `warning" account=`+pair.User(1)) })
	if strings.Contains(p.B.Log(), `warning" account=`+user) {
		t.Error("a user was warned whose mail had passed no level")
	}
}

func TestCopiesAndMovesWarnTheFoldersOwner(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, pair.Options{Users: 2, Config: "log_level = 'info'\nquota = {default = '100KiB', warn = [30, 50]}\n" + stayLinked})
	says(t, fmt.Sprint(offer(t, p.A, user, "to copy", 20), offer(t, p.A, pair.User(1), "their own", 15)), "250 250")
	login(t, p.A, pair.User(1)).do("SETACL INBOX %s lri", user)
	s, shared := login(t, p.A, user), "Shared/"+pair.User(1)+"/INBOX"
	s.do("SELECT INBOX")
	warns := func(command, owner string, level int) {
		s.do("%s", command)
		line := fmt.Sprintf(`warning" account=%s percent=%d`, owner, level)
		must.Await(t, command+" has warned", func() bool { return strings.Contains(p.A.Log(), line) })
	}
	warns("COPY 1 INBOX", user, 30)
	warns("COPY 1 "+shared, pair.User(1), 30)
	warns("MOVE 1 "+shared, pair.User(1), 50)
}
