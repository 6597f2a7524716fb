package merge

import "twinbox.dev/twinbox/internal/core/mailbox"

// Watch runs a delivery or a client's command, and returns what it has done.
func (a *Account) Watch(command func()) (deeds []mailbox.Deed) {
	a.deeds = &deeds
	defer func() { a.deeds = nil }()
	seq := a.Ledger.Seq
	if command(); a.Ledger.Own > seq {
		a.noteUsed()
	}
	return deeds
}

// unwatched runs a part of a command that is none of the mail log's business.
func (a *Account) unwatched(part func()) {
	deeds := a.deeds
	a.deeds = nil
	part()
	a.deeds = deeds
}

// did notes what was done to a message, if somebody is watching. A folder that is 0 is none.
func (a *Account) did(verb mailbox.Verb, m *mailbox.Message, from, to mailbox.FolderID) {
	if a.deeds != nil {
		*a.deeds = append(*a.deeds, mailbox.Deed{Verb: verb, From: a.place(from), To: a.place(to), Content: m.Content, Size: m.Size})
	}
}

// didCopy says that the message which was added last is a copy from a folder.
func (a *Account) didCopy(from mailbox.FolderID) {
	if a.deeds != nil {
		last := &(*a.deeds)[len(*a.deeds)-1]
		last.Verb, last.From = mailbox.Copied, a.place(from)
	}
}

func (a *Account) didToFolder(verb mailbox.Verb, from, to string) {
	if a.deeds != nil {
		*a.deeds = append(*a.deeds, mailbox.Deed{Verb: verb, From: mailbox.Place{Name: from}, To: mailbox.Place{Name: to}})
	}
}

func (a *Account) place(id mailbox.FolderID) mailbox.Place {
	if id == 0 {
		return mailbox.Place{}
	}
	f := a.Ledger.Folder(id).Fact
	return mailbox.Place{Name: f.Name, Use: f.Use}
}
