package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"golang.org/x/term"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/ops/backup"
	"twinbox.dev/twinbox/internal/ops/imapimport"
	"twinbox.dev/twinbox/internal/support/amount"
)

type importCommand struct {
	IMAP importIMAPCommand `cmd:"" name:"imap" help:"Copy accounts from an IMAP server, with their UIDs. Run it again to resume, or for the changes since."`
}

type importIMAPCommand struct {
	mailFlags
	Source             *url.URL `arg:"" help:"The old server: imaps://host[:port], or imap://host[:port] for STARTTLS."`
	Logins             *os.File `arg:"" help:"A file, or - for standard input, with name:password on each line. With --master the names are enough, and a passwd-file will do."`
	Master             string   `placeholder:"NAME" and:"master" help:"A user who may log in for every account."`
	MasterPasswordFile string   `placeholder:"FILE" and:"master" help:"Holds that user's password."`
	CAFile             string   `name:"ca-file" placeholder:"FILE" help:"The authority that signed the old server's certificate."`
	// Plain reaches an old server that has no TLS. The gain was not measured. It is off because passwords and mail then cross in clear
	// text. Use it on loopback, or in a tunnel. No entry weighs this flag.
	Plain bool `help:"Use imap:// without STARTTLS."`
	// More keeps the source's UIDs for its later mail if a machine is lost between two runs; without it clients fetch that mail again. It is off
	// because the accounts are then not served in an outage. Use it for each run but the last. See journal/importing-accounts.md.
	More bool `help:"More runs will follow. Until one without this, a lost machine costs the accounts no UIDs, but they are fully served only while the sides are linked."`
	// Replace lets an import go on from a source that has gone back. The gain was not measured. It is off because the mail that it
	// deletes may be what the source has lost. Use it once you know that the source is right. See journal/bugs/L1-source-behind.md.
	Replace    bool   `help:"Follow a source that has been emptied, put back or rebuilt since the last import. That deletes the imported mail that it lacks."`
	SaveIn     string `placeholder:"DIR" help:"Where mail that the source no longer has is saved, before it is deleted here (~/twinbox-deleted, or with no home, beside the witness)."`
	UIDLFormat string `name:"pop3-uidl-format" default:"%08Xu%08Xv" placeholder:"FORMAT" help:"The old server's pop3_uidl_format, so that POP3 clients download nothing again (${default})."`
	Sieve      string `placeholder:"HOST:PORT" help:"Copy the Sieve scripts too, from the old server's ManageSieve."`
	Namespace  string `placeholder:"PREFIX" help:"Copy the public folders under this prefix, such as Public/, in place of the account's own. Name only the public account."`
	Parallel   int    `default:"8" placeholder:"N" help:"How many accounts are copied at once (${default})."`
}

func (c importIMAPCommand) Run() error {
	source, err := c.source()
	if err != nil {
		return err
	}
	logins, err := readLogins(c.Logins)
	if err != nil {
		return err
	}
	if len(logins) == 0 { // as when the program before it in a pipeline has failed
		return errors.New("the list names no account, so nothing was imported")
	}
	if c.Namespace != "" && len(logins) != 1 {
		return errors.New("with --namespace, list only the account that is to hold the public folders")
	}
	names := make([]string, len(logins))
	for i, l := range logins {
		names[i] = l.Name
	}
	keys, err := c.keysOf(names)
	if err != nil {
		return err
	}
	return c.withServers(func(ctx context.Context, find finder) error {
		var fetched, done atomic.Int64
		out, step, finish := showAccounts(len(logins), &fetched)
		var group errgroup.Group
		group.SetLimit(max(c.Parallel, 1))
		for i, l := range logins {
			if ctx.Err() != nil {
				break
			}
			group.Go(func() error {
				defer step()
				var r imapimport.Result
				servers, err := find(ctx, keys[i], "")
				if err == nil {
					r, err = source.Account(transfer.ForOwner(ctx, l.Name, keys[i]), l, keys[i], servers[0], c.saver(l.Name, keys[i], servers[0]), func(n int64) { fetched.Add(n) })
				}
				if io.WriteString(out, describeImport(l.Name, r, err)); err == nil {
					done.Add(1)
				}
				return nil
			})
		}
		group.Wait()
		finish()
		fmt.Printf("%d of %s up to date; fetched %s\n", done.Load(), amount.Count(len(logins), "account"), amount.Size(fetched.Load()))
		fmt.Println("An import carries no annotations or quotas. It carries rights, and notes quotas, only if the source shows them over IMAP.")
		if c.Sieve == "" {
			fmt.Println("It carries Sieve scripts only with --sieve.")
		}
		if int(done.Load()) < len(logins) {
			return errors.New("some accounts are incomplete; the import resumes if you run it again")
		}
		return nil
	})
}

func (c importIMAPCommand) saver(name, key string, home transfer.Client) imapimport.Saver {
	return func(ctx context.Context, folder string, uids []mailbox.UID) (string, error) {
		dir, err := c.saveDir(name)
		if err != nil {
			return "", err
		}
		return backup.SaveFolder(ctx, home, key, folder, uids, dir)
	}
}

func (c importIMAPCommand) saveScripts(name string, texts map[string]string) (string, error) {
	dir, err := c.saveDir(name)
	if err != nil {
		return "", err
	}
	return backup.SaveScripts(texts, dir)
}

// saveDir keeps all of an account's under its name, so that it is easy to erase with it.
func (c importIMAPCommand) saveDir(name string) (string, error) {
	root, err := c.saveRoot()
	if err != nil {
		return "", err
	}
	return filepath.Abs(filepath.Join(root, fileName(auth.Canonical(name))))
}

// saveRoot returns where mail is saved. The server's own user has no home, and a container's
// is its root folder, which doesn't outlast it. Both can write beside the witness, which does.
func (c importIMAPCommand) saveRoot() (string, error) {
	if c.SaveIn != "" {
		return c.SaveIn, nil
	}
	if home, _ := os.UserHomeDir(); home != "/" && unix.Access(home, unix.W_OK) == nil {
		return filepath.Join(home, "twinbox-deleted"), nil
	}
	server, err := config.Load(c.Config)
	if err != nil {
		return "", fmt.Errorf("there is no home to write in, and no server's folder: %w", err)
	}
	return server.DeletedDir(), nil
}

func describeImport(name string, r imapimport.Result, err error) string {
	text := fmt.Sprintf("%s: %s, %s, %s", name, amount.Count(r.Messages, "new message"), amount.Size(r.Bytes), amount.Count(r.Changes, "change"))
	if r.Deleted > 0 {
		text += fmt.Sprintf(", %s deleted", amount.Count(r.Deleted, "folder"))
	}
	text += "\n"
	for _, warning := range r.Warnings {
		text += fmt.Sprintf("%s: note: %s\n", name, warning)
	}
	if err != nil {
		text += fmt.Sprintf("%s: FAILED: %v\n", name, err)
	}
	return text
}

func (c importIMAPCommand) source() (imapimport.Source, error) {
	s := imapimport.Source{URL: c.Source, TLS: &tls.Config{}, Plain: c.Plain, Replace: c.Replace, More: c.More, Sieve: c.Sieve, Namespace: c.Namespace, UIDLs: imapimport.UIDLFormat(c.UIDLFormat)}
	s.SaveScripts = c.saveScripts
	if err := s.UIDLs.Check(); err != nil {
		return s, err
	}
	if c.CAFile != "" {
		s.TLS.RootCAs = x509.NewCertPool()
		if text, err := os.ReadFile(c.CAFile); err != nil {
			return s, err
		} else if !s.TLS.RootCAs.AppendCertsFromPEM(text) {
			return s, fmt.Errorf("%s holds no PEM certificate", c.CAFile)
		}
	}
	if c.Master == "" {
		return s, nil
	}
	text, err := cleanText(os.ReadFile(c.MasterPasswordFile))
	s.Master = &imapimport.Master{Login: imapimport.Login{Name: c.Master, Password: strings.TrimRight(text, "\r\n")}}
	return s, err
}

// cleanText is auth.CleanText for the result of a read.
func cleanText(text []byte, err error) (string, error) {
	if err != nil {
		return "", err
	}
	return auth.CleanText(string(text))
}

func readLogins(file *os.File) (logins []imapimport.Login, err error) {
	defer file.Close()
	text, err := cleanText(io.ReadAll(file))
	for line := range strings.Lines(text) {
		if auth.IsAccountLine(line) {
			name, password, _ := strings.Cut(strings.TrimRight(line, "\r\n"), ":")
			logins = append(logins, imapimport.Login{Name: name, Password: password})
		}
	}
	return logins, err
}

// showAccounts draws a bar that step advances, if somebody is watching. Text for out goes above it.
func showAccounts(total int, fetched *atomic.Int64) (out io.Writer, step, finish func()) {
	if !term.IsTerminal(int(os.Stdout.Fd())) {
		return os.Stdout, func() {}, func() {}
	}
	screen := mpb.New()
	bar := screen.AddBar(0, mpb.PrependDecorators(decor.CountersNoUnit("%d of %d accounts")), mpb.AppendDecorators(
		decor.Any(func(decor.Statistics) string { return amount.Size(fetched.Load()) + " " }), decor.AverageETA(decor.ET_STYLE_GO)))
	bar.SetTotal(int64(total), false)
	return screen, bar.Increment, func() {
		bar.Abort(true)
		screen.Wait()
	}
}
