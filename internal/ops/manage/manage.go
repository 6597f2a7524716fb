// Package manage does an operator's daily work on accounts' mail: listing, searching, moving, expunging and undeleting
// it, by command or by the clock. It uses the mail store as an IMAP client does, so the same promises hold.
package manage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/frontend/maillog"
	"twinbox.dev/twinbox/internal/frontend/namespace"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/ops/renumber"
	"twinbox.dev/twinbox/internal/replication/lodging"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/support/domain"
)

// Server is what the work needs of one side.
type Server struct {
	Node     *node.Node
	Accounts *auth.Accounts
	// Names returns those of the pair's accounts.
	Names func() []string
	// Missing returns those that have lost their lines. It is nil in a fleet.
	Missing func() []string
	// WhileEmptying runs a command that expunges with no link. It is nil in a fleet.
	WhileEmptying func(func())
	MaxMessages   int64 // in an account whose quota doesn't say
	MailLog       *maillog.Log
	Sharing       namespace.Options
	Renumberer    *renumber.Renumberer
}

// Verb is what a request asks for.
type Verb string

// The verbs.
const (
	ShowQuota   Verb = "quota"
	ListFolders Verb = "folders"
	Search      Verb = "search"
	Move        Verb = "move"
	Expunge     Verb = "expunge"
	Undelete    Verb = "undelete"
	ListRights  Verb = "acl list"
	SetRights   Verb = "acl set"
	Renumber    Verb = "renumber"
)

// Request is one command, for one account or for all of a pair's.
type Request struct {
	Verb    Verb   `json:"verb"`
	Account string `json:"account,omitempty"` // its name, or '*@' and a domain
	All     bool   `json:"all,omitempty"`
	// Among narrows All, or a domain, to these names, of which the pair need not have any.
	Among []string `json:"among,omitempty"`
	Query Query    `json:"query,omitzero"`
	Into  string   `json:"into,omitempty"` // for Move and Undelete
	// Purge has Expunge keep nothing for Undelete.
	Purge        bool      `json:"purge,omitempty"`
	DeletedSince time.Time `json:"deleted_since,omitzero"` // for Undelete
	DryRun       bool      `json:"dry_run,omitempty"`
	Who          string    `json:"who,omitempty"` // for SetRights, with SETACL's
	Rights       string    `json:"rights,omitempty"`
	// Apart allows looking at folders with no link. As for a client, that may have their new mail renumbered.
	Apart bool `json:"apart,omitempty"`
}

// Check refuses a request that is incomplete, or could easily take more than was meant.
func (r Request) Check() error {
	if _, err := domain.InPattern(r.Account); err != nil {
		return err
	}
	switch _, err := mailbox.ParseRightsChange(r.Rights); {
	case err != nil:
		return err
	case !slices.Contains([]Verb{ShowQuota, ListFolders, Search, Move, Expunge, Undelete, ListRights, SetRights, Renumber}, r.Verb):
		return fmt.Errorf("this release doesn't know %q", r.Verb)
	case r.All == (r.Account != ""):
		return errors.New("name one account, or give --all")
	case r.Verb == Move && r.Into == "":
		return errors.New("name the folder to move to with --into")
	case (r.changes() || r.Verb == SetRights) && len(r.Query.Folders) == 0:
		return errors.New("name the folders with --folder; '*' is all of them")
	case r.changes() && !r.Query.narrows():
		return errors.New("say which messages, or give --every-message")
	}
	return r.Query.check()
}

// Domain returns the one whose accounts the request is about, or "".
func (r Request) Domain() string {
	name, _ := domain.InPattern(r.Account) // Check reports that
	return name
}

// Many reports whether the request is about all accounts, or all of a domain.
func (r Request) Many() bool { return r.All || r.Domain() != "" }

// Covers returns a test of whether a request about many accounts is about one.
func (r Request) Covers() func(name string) bool {
	of := r.Domain()
	return func(name string) bool { return r.All || domain.Of(name) == of }
}

func (r Request) changes() bool { return r.Verb == Move || r.Verb == Expunge }

// Line is one result. Just one of its fields is set.
type Line struct {
	Quota   *Quota   `json:"quota,omitempty"`
	Folder  *Folder  `json:"folder,omitempty"`
	Message *Message `json:"message,omitempty"`
	Access  *Access  `json:"access,omitempty"`
	Gap     *Gap     `json:"gap,omitempty"`
	Skipped int      `json:"skipped,omitempty"` // so many deleted messages are still in the account
	Problem string   `json:"problem,omitempty"` // the work goes on with the next message, folder or account
	End     bool     `json:"end,omitempty"`
	// Accounts comes with End, and names those that the request was about.
	Accounts []string `json:"accounts,omitempty"`
}

// Quota is what an account holds, and may hold.
type Quota struct {
	Account      string `json:"account"`
	Bytes        int64  `json:"bytes"`
	Messages     int64  `json:"messages"`
	Limit        int64  `json:"quota,omitempty"`
	MessageLimit int64  `json:"message_quota"`
	// DeletedBytes is the deleted mail that this side keeps, which doesn't count.
	DeletedBytes int64 `json:"deleted_bytes,omitempty"`
	LegalHold    bool  `json:"legal_hold,omitempty"`
	// These are for all accounts of its domain on this pair, if that has a quota.
	DomainBytes int64 `json:"domain_bytes,omitempty"`
	DomainLimit int64 `json:"domain_quota,omitempty"`
}

// Folder is a folder's summary.
type Folder struct {
	Account  string `json:"account"`
	Name     string `json:"folder"`
	Use      string `json:"special_use,omitempty"`
	Messages uint32 `json:"messages"`
	Unseen   uint32 `json:"unseen"`
	Bytes    int64  `json:"bytes"`
}

// job is a request under way.
type job struct {
	Server
	Request
	client   maillog.Client
	operator string
	emit     func(Line)
}

var errApart = errors.New("the sides are apart, and looking at a folder on both would have its new mail renumbered: wait, or give --apart")

func (j job) names() []string {
	if !j.Many() {
		return []string{j.Account}
	}
	return j.chosen(j.Names())
}

func (j job) chosen(names []string) []string {
	covers := j.Covers()
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return !covers(name) || len(j.Among) > 0 && !slices.Contains(j.Among, name)
	})
}

func (j job) run(ctx context.Context, names []string) {
	if err := j.Node.StandIn().Allows(lodging.Vouch); err != nil && !j.Apart && (j.Verb == Search || j.Verb == Undelete || j.changes()) {
		defer j.emit(Line{Problem: fmt.Sprintf("mail may have been missed, so run this again later: %v", err)})
	}
	if j.Verb == Expunge && j.Apart && j.WhileEmptying != nil {
		j.WhileEmptying(func() { j.forEach(ctx, names) })
	} else {
		j.forEach(ctx, names)
	}
}

func (j job) forEach(ctx context.Context, names []string) {
	if j.Many() && j.Missing != nil {
		for _, name := range j.chosen(j.Missing()) {
			j.emit(Line{Problem: name + ": passed over, as it is missing from the account file: see `twinbox status`"})
		}
	}
	for _, name := range names {
		err := j.forAccount(ctx, name)
		if err != nil {
			j.emit(Line{Problem: name + ": " + err.Error()})
		}
		if ctx.Err() != nil || errors.Is(err, errApart) || errors.Is(err, errPurgeApart) || errors.Is(err, errNotInStep) || errors.Is(err, renumber.ErrApart) {
			return
		}
	}
}

func (j job) forAccount(ctx context.Context, name string) error {
	owner, err := j.Accounts.Named(name)
	switch {
	case err != nil:
		return err
	case j.Verb == ShowQuota:
		return j.showQuota(owner)
	case j.Verb == Undelete:
		return j.undelete(ctx, owner)
	case j.Verb == Renumber:
		return j.renumber(ctx, owner)
	case !j.Apart && j.Verb != ListRights && j.Verb != SetRights && !j.Node.Status().Linked:
		return errApart
	}
	account := j.Node.Open(owner.Key())
	defer account.Close()
	ctx = backend.WithWatcher(ctx, j.MailLog.Acting(j.client, owner, j.operator).Did)
	tree, err := account.Tree(ctx)
	if err != nil {
		return err
	}
	if into := mailbox.FolderName(j.Into); j.Verb == Move && !slices.ContainsFunc(tree.Folders, func(f backend.Folder) bool { return f.Name == into }) {
		return fmt.Errorf("there is no folder %q to move to", into)
	}
	folders := j.foldersAmong(tree.Folders)
	if len(folders) == 0 && !j.Many() {
		return errors.New("no folder matches --folder; see `twinbox folders`")
	}
	j.reportUnmatched(owner, folders)
	fail := func(folder string, err error) {
		j.emit(Line{Problem: fmt.Sprintf("%s, folder %s: %v", owner.Name, folder, err)})
	}
	each := j.forFolder
	if j.Verb == Search || j.changes() {
		if err := j.sweep(ctx, account, owner, folders, fail); err != nil {
			return err
		}
		each = j.reportLost
	}
	for _, f := range folders {
		if err := each(ctx, account, owner, f); ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			fail(f.Name, err)
		}
	}
	return nil
}

// foldersAmong returns those that the request is about.
func (j job) foldersAmong(all []backend.Folder) []backend.Folder {
	return slices.DeleteFunc(all, func(f backend.Folder) bool {
		return !j.Query.takesFolder(f.Name, f.Use) || f.Name == mailbox.FolderName(j.Into)
	})
}

func (j job) showQuota(owner auth.Account) error {
	var has merge.Overview
	used, err := j.Node.Usage(owner.Key())
	if err == nil {
		err = j.Node.Consult(owner.Key(), func(a replica.Reader) { has = a.Overview() })
	}
	domainBytes, domainLimit := j.Sharing.Quota.Domains.Of(owner)
	if limit := owner.Limit(j.MaxMessages); err == nil {
		j.emit(Line{Quota: &Quota{owner.Name, used.Bytes, used.Messages, limit.Bytes, limit.Messages, has.Bin.Bytes, has.Held, domainBytes, domainLimit}})
	}
	return err
}

func (j job) forFolder(ctx context.Context, account backend.Account, of auth.Account, f backend.Folder) error {
	if j.Verb != ListFolders {
		return j.rights(ctx, account, of, f.Name)
	}
	status, err := account.Status(ctx, f.Name)
	if err == nil {
		j.emit(Line{Folder: &Folder{of.Name, f.Name, f.Use, status.Messages, status.Unseen, status.Size}})
	}
	return err
}

// sweep lists, moves or expunges the messages that meet the conditions.
func (j job) sweep(ctx context.Context, account backend.Account, of auth.Account, folders []backend.Folder, fail func(folder string, _ error)) error {
	matcher, s := j.Query.matcher(), sweep{account: account}
	for _, term := range matcher.terms {
		s.inquiries = append(s.inquiries, backend.Inquiry{Term: term, Turn: backend.Unpaced, Passing: j.Many()})
	}
	listed := map[mailbox.ID]bool{}
	s.visit = func(folder string, ref backend.Ref, entries []mailbox.Entry) (bool, error) {
		var found []*Message
		var matching []mailbox.Entry
		for _, e := range entries {
			if m, err := matcher.match(ctx, account, e); err != nil {
				j.emit(Line{Problem: fmt.Sprintf("%s, folder %s, UID %d: %v", of.Name, folder, e.UID, err)})
			} else if m != nil && !listed[e.Message] {
				m.Account, m.Folder = of.Name, folder
				found, matching = append(found, m), append(matching, e)
			}
		}
		if j.changes() && !j.DryRun && len(found) > 0 {
			return true, j.foretold(ctx, account, of, ref, matching, func() error { return j.change(ctx, of, ref, matching, found) })
		}
		for i, m := range found {
			listed[matching[i].Message] = true
			j.emit(Line{Message: m})
		}
		return false, nil
	}
	return s.run(ctx, folders, func() ([]backend.Folder, error) {
		tree, err := account.Tree(ctx)
		return j.foldersAmong(tree.Folders), err
	}, fail)
}

// reportLost names the hidden messages that may meet the conditions. They come back if a copy turns up.
func (j job) reportLost(_ context.Context, _ backend.Account, of auth.Account, f backend.Folder) error {
	lost, err := j.Node.LostIn(of.Key(), f.Name)
	for _, e := range lost {
		if j.Query.takesEntry(e) {
			j.emit(Line{Problem: fmt.Sprintf("%s, folder %s: message %s is hidden, as it can't be read, and was left alone; see `twinbox loss`",
				of.Name, f.Name, e.Content.Name())})
		}
	}
	return err
}

// foretold makes a change, once the Junk hook has noted any move.
func (j job) foretold(ctx context.Context, account backend.Account, of auth.Account, ref backend.Ref, entries []mailbox.Entry, change func() error) error {
	if j.Verb != Move {
		return change()
	}
	uids := make([]mailbox.UID, len(entries))
	for i, e := range entries {
		uids[i] = e.UID
	}
	to := backend.Destination{Account: account, Name: mailbox.FolderName(j.Into)}
	return namespace.Foretold(namespace.WithIntend(ctx, j.MailLog.Intend()), namespace.Transfer{From: account, Folder: ref, To: to, Owner: of}, uids, change)
}
