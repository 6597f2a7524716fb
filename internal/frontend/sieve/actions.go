package sieve

import (
	"fmt"
	"net/mail"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// accept notes an action that can't go with a rejection (RFC 5429, section 2.4).
func (r *run) accept() {
	if r.accepted = true; r.out.Rejected {
		r.fail("a message that is rejected can't also be kept, forwarded or answered")
	}
}

// keep follows RFC 5228, section 4.3. Of the actions for one folder, the last gives the flags (RFC 5232, section 3).
func (a *arguments) keep() command {
	takeFlags, flags := a.flagsTag()
	a.tags(takeFlags)
	return func(r *run) {
		r.accept()
		r.out.Keep, r.out.Flags = true, flags(r)
		i := slices.IndexFunc(r.out.Copies, isInInbox)
		if i >= 0 {
			r.out.Copies = slices.Clone(r.out.Copies) // as in fileInto
			r.out.Copies[i].Flags = r.out.Flags
		}
	}
}

func isInInbox(c mailbox.Copy) bool { return c.Folder == mailbox.Inbox && c.Use == "" }

// fileInto follows RFC 5228, section 4.1; RFC 3894; RFC 5490, section 3.2; and RFC 8579, section 4.
func (a *arguments) fileInto() command {
	var copies, create bool
	use := func(*run) string { return "" }
	takeFlags, flags := a.flagsTag()
	a.tags(takeFlags, a.option("copy", "copy", func() { copies = true }), a.option("create", "mailbox", func() { create = true }),
		a.option("specialuse", "special-use", func() { use = checked(a, a.text(), specialUse) }))
	name := a.text()
	folder := checkedInRun(a, name, FolderName) // as in Pigeonhole, so that one such rule spoils no other
	if name.pieces != nil {
		folder = func(r *run) string {
			made, _ := FolderName(name.in(r)) // a sender may have spoilt it, and must not void the script
			return made
		}
	}
	return func(r *run) {
		r.accept()
		r.implicitKeep = r.implicitKeep && copies
		c := mailbox.Copy{Folder: folder(r), Use: use(r), Create: create, Flags: flags(r)}
		if name.pieces != nil {
			c.Template = name.source
		}
		if !slices.Contains(mailbox.SpecialUses[:], c.Use) {
			c.Use = "" // no folder has it, or may be given it
		}
		switch {
		case c.Folder == "" && c.Use == "" && slices.ContainsFunc(r.out.Copies, isInInbox):
			return
		case c.Folder == "": // INBOX stands in, without the flags that were meant for another folder
			c.Folder, c.Flags = mailbox.Inbox, nil
		case r.out.Keep && isInInbox(c):
			r.out.Flags = c.Flags
		}
		i := slices.IndexFunc(r.out.Copies, func(other mailbox.Copy) bool { return other.Folder == c.Folder && other.Use == c.Use })
		switch {
		case i >= 0:
			r.out.Copies = slices.Clone(r.out.Copies) // an earlier script's outcome must outlast a failure of this one
			c.Create = c.Create || r.out.Copies[i].Create
			r.out.Copies[i] = c
		case len(r.out.Copies) == maxCopies:
			r.fail("fileinto: more than %d folders for one message", maxCopies)
		default:
			r.out.Copies = append(r.out.Copies, c)
		}
	}
}

// FolderName refuses what IMAP's CREATE would.
func FolderName(s string) (string, error) {
	unfit := func(level string) bool { return level == "" || level == "." || level == ".." }
	if !mailbox.NameFits(s) || strings.ContainsFunc(s, isControl) || slices.ContainsFunc(strings.Split(s, mailbox.Separator), unfit) {
		return "", fmt.Errorf("%.64q can't be a folder's name", s)
	}
	return mailbox.FolderName(s), nil
}

func (a *arguments) redirect() command {
	var copies bool
	if a.tags(a.option("copy", "copy", func() { copies = true })); !a.site.Relay || a.site.MaxRedirects == 0 {
		a.fail("this server does not forward mail")
	}
	target := checked(a, a.text(), parseAddress)
	return func(r *run) {
		r.accept()
		r.implicitKeep = r.implicitKeep && copies
		address := target(r)
		switch {
		case address == nil:
			r.unsent = r.unsent || !copies
		case slices.ContainsFunc(r.out.Redirects, func(p mailbox.Post) bool { return strings.EqualFold(p.To, address.Address) }):
		case r.withholds(address.Address):
			r.unsent = true // no failure, or later scripts would not run
		case len(r.out.Redirects) >= r.MaxRedirects:
			r.fail("redirect: more than %d addresses for one message", r.MaxRedirects)
		default:
			fields := forwardedBy + ": " + r.Owner + crlf + sealedBy + ": " + r.seal() + crlf
			r.out.Redirects = append(r.out.Redirects, mailbox.Post{From: r.From, To: address.Address, Text: fields, Forwards: true})
			r.noteRedirect(address.Address)
		}
	}
}

// withholds reports whether a redirect must be left out, and notes why.
func (r *run) withholds(to string) bool {
	switch {
	case !r.inOperatorsScript() && r.forwardsAreStopped():
		r.out.Withheld = "the account is locked"
	case r.cameBack():
		r.out.Withheld = "its header says that it was redirected from here before"
	case !r.inOperatorsScript() && r.wentBefore(to): // the operator's must neither be passed by a second copy, nor drop it
		r.out.Withheld = "it came by another forward too, and was redirected then"
	default:
		return false
	}
	return true
}

func (r *run) forwardsAreStopped() bool {
	stopped, err := r.Account.ForwardsAreStopped()
	r.check(err)
	return stopped
}

// parseAddress follows RFC 5228, section 2.4.2.3.
func parseAddress(s string) (*mail.Address, error) {
	const longest = 512
	if len(s) <= longest && !strings.ContainsFunc(s, isControl) {
		if address, err := mail.ParseAddress(s); err == nil {
			return address, nil
		}
	}
	return nil, fmt.Errorf("%.64q is not a mail address", s)
}

// reject is ereject too: both refuse the message in LMTP (RFC 5429, sections 2.1 and 2.2).
func (a *arguments) reject() command {
	reason := a.text()
	return func(r *run) {
		if r.out.Rejected {
			r.fail("a message can be rejected only once")
		}
		if r.out.Rejected = true; r.accepted {
			r.accept()
		}
		r.implicitKeep, r.out.Reason = false, reason.in(r)
	}
}
