// Package formats_test opens data folders, and copies of them, that earlier releases have written. They are kept in
// testdata, so this needs neither those releases nor their source. record_test.go makes them.
package formats_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/storage/migrate"
	"twinbox.dev/twinbox/internal/support/client"
)

const (
	// firstWithDeletedMail is the first format that keeps it.
	firstWithDeletedMail = 6
	patience             = time.Minute
	sieve                = "[sieve]\n"
)

// users have their homes on both sides.
var users = []string{pair.User(0), pair.User(1), pair.User(2), pair.User(3)}

// account is what its clients see.
type account struct {
	Folders    map[string]folder
	Subscribed []string
	Scripts    map[string]string
	Active     string
}

type folder struct {
	UIDValidity uint32
	Mail        []client.Message
}

func eachFormat(t *testing.T, test func(t *testing.T, format int)) {
	t.Parallel()
	for format := migrate.Oldest; format < migrate.Format; format++ {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			t.Parallel()
			test(t, format)
		})
	}
}

// No peer can make up for anything here.
func TestAStoredFolderOpensWholeByItself(t *testing.T) {
	eachFormat(t, func(t *testing.T, format int) {
		p, want := unpackPair(t, format, "")
		must.Succeed(t, p.A.Start())
		must.Succeed(t, p.A.WaitReady(t.Context()))
		expect(t, p.A, want)
	})
}

func TestAStoredPairSendsItsBacklogAndKeepsItsUIDs(t *testing.T) {
	eachFormat(t, func(t *testing.T, format int) {
		p, want := unpackPair(t, format, "peer.lease = '1m'\n") // so that a starved machine is not taken for a partition
		pairtest.Link(t, p)
		for _, s := range p.Servers() {
			expect(t, s, want)
		}
		command(t, p.B, "verify")
		if format < firstWithDeletedMail {
			return
		}
		command(t, p.B, "undelete", users[0], "--subject", "deleted")
		wasDeleted := func(m client.Message) bool { return strings.HasSuffix(string(m.Body), message(users[0], "deleted")) }
		if !slices.ContainsFunc(look(t, p.A, users[0]).Folders["INBOX"].Mail, wasDeleted) {
			t.Error("the deleted mail has not come back")
		}
	})
}

func fixture(kind string, format int) string {
	return filepath.Join("testdata", fmt.Sprintf("%s%d.tar.gz", kind, format))
}

// seenFile, in a fixture, is what the release that wrote it showed last.
const seenFile = "seen.json"

func unpackPair(t *testing.T, format int, config string) (p *pair.Pair, seen map[string]account) {
	p, seen = unpackInPair(t, fixture("format", format), config)
	if labelled := formatOf(t, p.A); labelled != format {
		t.Fatalf("the fixture has format %d", labelled)
	}
	return p, seen
}

func unpackInPair(t *testing.T, archive, config string) (p *pair.Pair, seen map[string]account) {
	// However old the fixtures become, and however full this machine's disk is, their deleted mail is kept.
	p = pairtest.New(t, pair.Options{Config: config + "keep_deleted = '36500d'\ndisk_budget = '1GiB'\n" + sieve})
	root := filepath.Dir(p.A.Dir)
	unpack(t, archive, root)
	must.Succeed(t, json.Unmarshal(must.Get(os.ReadFile(filepath.Join(root, seenFile)))(t), &seen))
	return p, seen
}

func expect(t *testing.T, s *pair.Server, want map[string]account) {
	t.Helper()
	for _, user := range users {
		if got := look(t, s, user); !reflect.DeepEqual(got, want[user]) {
			t.Errorf("side %s shows %s as\n%+v, and it was\n%+v", s.Side, user, got, want[user])
		}
	}
	for _, alarm := range []string{"damaged", "rebuilding=true"} {
		if strings.Contains(s.Log(), alarm) {
			t.Errorf("the log of side %s has %q", s.Side, alarm)
		}
	}
}

func look(t *testing.T, s *pair.Server, user string) account {
	t.Helper()
	c := login(t, s, user)
	a := account{Folders: map[string]folder{}, Subscribed: names(t, c, "LSUB")}
	for _, name := range names(t, c, "LIST") {
		selected := must.Get(c.Do("EXAMINE %s", client.Quote(name)))(t).Folder()
		mail := must.Get(c.Do("UID FETCH 1:* (FLAGS INTERNALDATE BODY.PEEK[])"))(t).Messages()
		a.Folders[name] = folder{selected.UIDValidity, mail}
	}
	var err error
	a.Scripts, a.Active, err = loginToSieve(t, s, user).Scripts()
	must.Succeed(t, err)
	return a
}

func names(t *testing.T, c *client.IMAP, verb string) (all []string) {
	for _, line := range must.Get(c.Do(`%s "" *`, verb))(t).Untagged {
		if line.Kind == verb {
			all = append(all, line.Fields.At(2).String())
		}
	}
	slices.Sort(all)
	return all
}

func login(t *testing.T, s *pair.Server, user string) *client.IMAP {
	c := must.Get(client.DialIMAP(s.IMAP, patience))(t)
	t.Cleanup(func() { c.Close() })
	must.Succeed(t, c.Login(user, pair.Password))
	return c
}

func loginToSieve(t *testing.T, s *pair.Server, user string) *client.Sieve {
	c := must.Get(client.DialSieve(s.Sieve, patience, nil))(t)
	t.Cleanup(func() { c.Close() })
	must.Succeed(t, c.Login("", user, pair.Password))
	return c
}

func message(user, subject string) string {
	return fmt.Sprintf("Message-ID: <%s.%s>\r\nSubject: %s\r\n\r\n%s", subject, user, subject, strings.Repeat("A line of "+subject+" mail.\r\n", 20))
}

func deliver(t *testing.T, s *pair.Server, user string, subjects ...string) {
	t.Helper()
	c := must.Get(client.DialLMTP(s.LMTP, patience))(t)
	defer c.Close()
	for _, subject := range subjects {
		must.Succeed(t, c.Deliver("sender@example.org", user, []byte(message(user, subject))))
	}
}

func command(t *testing.T, s *pair.Server, args ...string) {
	t.Helper()
	if out, err := s.Command(t.Context(), args...); err != nil {
		t.Errorf("twinbox %s: %v: %s", args[0], err, out)
	}
}
