package imap

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/imap/command"
	"twinbox.dev/twinbox/internal/mail/backend"
)

func (s *session) status(c command.Status) error {
	name, err := s.decodeName(c.Name)
	if err != nil {
		return err
	}
	line, err := s.statusLine(name, nil, c.Items)
	if err == nil {
		s.out.Raw(line)
	}
	return err
}

// statusLine reads the folder's status, unless it is given that.
func (s *session) statusLine(name string, status *backend.Status, items []string) (string, error) {
	if status == nil {
		read, err := s.account.Status(s.ctx, name)
		if err != nil {
			return "", err
		}
		status = &read
	}
	if slices.Contains(items, "HIGHESTMODSEQ") {
		s.enableCondStore()
	}
	pairs := make([]string, len(items))
	for i, item := range items {
		value, err := s.statusValue(name, *status, item)
		if err != nil {
			return "", err
		}
		pairs[i] = fmt.Sprint(item, " ", value)
	}
	return fmt.Sprintf("* STATUS %s (%s)\r\n", s.encodeName(name), strings.Join(pairs, " ")), nil
}

func (s *session) statusValue(name string, status backend.Status, item string) (any, error) {
	switch item {
	case "MESSAGES":
		return status.Messages, nil
	case "UIDNEXT":
		return status.Next, nil
	case "UIDVALIDITY":
		return status.Validity, nil
	case "UNSEEN":
		return status.Unseen, nil
	case "DELETED":
		return status.Deleted, nil
	case "SIZE":
		return status.Size, nil
	case "HIGHESTMODSEQ":
		return status.ModSeq, nil
	case "MAILBOXID":
		return "(" + mailboxID(status.ShownID) + ")", nil
	case "APPENDLIMIT":
		return s.srv.opts.Limits.MessageSize, nil
	case "DELETED-STORAGE":
		if status.Deleted > 0 {
			return s.deletedStorage(name)
		}
	}
	return 0, nil // RECENT too
}

// deletedStorage adds up the messages that EXPUNGE would remove (RFC 9208, section 4.1.4).
func (s *session) deletedStorage(name string) (size int64, err error) {
	status, index, err := s.account.Select(s.ctx, name)
	if err != nil {
		return 0, err
	}
	err = s.eachEntry(status.Ref, index.All, func(e mailbox.Entry) error {
		if hasFlag(e.Flags, mailbox.Deleted) {
			size += e.Size
		}
		return nil
	})
	return size, orNoFolder(err)
}

const domainRoot = "Domain quota"

// getQuota is GETQUOTA (RFC 9208). An account's own quota root has an empty name.
func (s *session) getQuota(root command.Folder) error {
	if used, limit := s.srv.opts.Sharing.Quota.Domains.Of(s.account.User()); limit > 0 && root.Name == domainRoot {
		s.out.Linef(`* QUOTA %q (STORAGE %d %d)`, domainRoot, (used+1023)/1024, limit/1024)
		return nil
	}
	if root.Name != "" {
		return no(`[NONEXISTENT] The only quota root is ""`)
	}
	var resources []string
	if user := s.account.User(); hasQuota(user) {
		used, err := s.account.Usage(s.ctx)
		if err != nil {
			return err
		}
		if user.Quota > 0 {
			resources = append(resources, fmt.Sprintf("STORAGE %d %d", (used.Bytes+1023)/1024, user.Quota/1024))
		}
		if auth.OwnLimit(user.MessageQuota) > 0 {
			resources = append(resources, fmt.Sprintf("MESSAGE %d %d", used.Messages, user.MessageQuota))
		}
	}
	s.out.Linef(`* QUOTA "" (%s)`, strings.Join(resources, " "))
	return nil
}

// hasQuota reports whether the account has a quota of its own. The server's limit on messages
// is not shown, or every client would draw a gauge that is always empty.
func hasQuota(a auth.Account) bool { return a.Quota > 0 || auth.OwnLimit(a.MessageQuota) > 0 }

func (s *session) quotaOf(a auth.Account) mailbox.Quota {
	return a.Limit(s.srv.opts.Limits.AccountMessages)
}

func (s *session) getQuotaRoot(c command.Folder) error {
	name, err := s.decodeName(c.Name)
	if err != nil {
		return err
	}
	// Another's folder counts against its owner's quota, which is not the user's to see.
	if owner, err := s.account.Owner(s.ctx, name); err != nil || owner.Key() != s.user.Key() {
		s.out.Linef("* QUOTAROOT %s", s.encodeName(name))
		return nil
	}
	if _, limit := s.srv.opts.Sharing.Quota.Domains.Of(s.account.User()); limit > 0 {
		s.out.Linef(`* QUOTAROOT %s "" %q`, s.encodeName(name), domainRoot)
		return cmp.Or(s.getQuota(command.Folder{}), s.getQuota(command.Folder{Name: domainRoot}))
	}
	s.out.Linef(`* QUOTAROOT %s ""`, s.encodeName(name))
	return s.getQuota(command.Folder{})
}

// filling returns the context for putting mail in a folder. It warns the owner, if that fills their account.
func (s *session) filling(folder string) context.Context {
	warnings := s.srv.opts.Sharing.Quota.Warnings
	if warnings == nil {
		return s.ctx
	}
	owner, _ := s.account.Owner(s.ctx, folder) // the command reports that
	return warnings.Watch(s.ctx, owner)
}

// alertIfFilling sends what a client must show its user (RFC 9051, section 7.1).
func (s *session) alertIfFilling() {
	level := s.srv.opts.Sharing.Quota.Warnings.Level(s.account.User())
	if level > 0 {
		s.out.Linef("* OK [ALERT] Your mailbox has reached %d%% of its limit. Please delete what you no longer need.", level)
	}
}
