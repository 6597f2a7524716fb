package imap

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/imap/command"
	"twinbox.dev/twinbox/internal/frontend/imap/wire"
	"twinbox.dev/twinbox/internal/frontend/namespace"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// decodeText returns the UTF-8 of a folder name or a pattern.
func (s *session) decodeText(text string) (_ string, ok bool) {
	if s.rev2 {
		return text, utf8.ValidString(text)
	}
	return wire.DecodeUTF7(text)
}

// decodeName returns a folder name as the backend spells it.
func (s *session) decodeName(text string) (string, error) {
	name, ok := s.decodeText(text)
	switch {
	case !ok:
		return "", no("[CANNOT] A folder name must be modified UTF-7, or UTF-8 after ENABLE IMAP4rev2")
	case strings.ContainsFunc(name, func(c rune) bool { return unicode.IsControl(c) || unicode.In(c, unicode.Zl, unicode.Zp) }):
		return "", no("[CANNOT] A folder name can't hold control characters")
	}
	return mailbox.FolderName(name), nil
}

// decodeNewName is decodeName for a name that a folder is to get.
func (s *session) decodeNewName(text string) (string, error) {
	name, err := s.decodeName(strings.TrimSuffix(text, mailbox.Separator))
	if err != nil {
		return "", err
	}
	if !mailbox.NameFits(name) { // only here, as a merge's "(conflict)" can take a name beyond that
		return "", mailbox.ErrLongName
	}
	for level := range strings.SplitSeq(name, mailbox.Separator) {
		if level == "" || level == "." || level == ".." {
			return "", no(`[CANNOT] No level of a folder name can be empty, "." or ".."`)
		}
	}
	if s.rev2 && !norm.NFC.IsNormalString(name) { // RFC 9051, section 5.1
		return "", no("[CANNOT] A folder name must be in Unicode's normal form C")
	}
	return name, nil
}

func (s *session) encodeName(name string) string {
	if !s.rev2 {
		name = wire.EncodeUTF7(name)
	}
	return wire.AString(name)
}

// The ids of RFC 8474 start with a letter, as its section 8.1 advises.
func mailboxID(id mailbox.FolderID) string { return fmt.Sprintf("F%016x", uint64(id)) }
func emailID(id mailbox.ContentID) string  { return "M" + id.String() }

// tree returns the user's folders, with those of other accounts if they are wanted.
func (s *session) tree(withOthers bool) (backend.Tree, error) {
	if !withOthers {
		return s.account.Tree(s.ctx)
	}
	l, err := s.account.List(s.ctx, s.pace)
	if l.Incomplete {
		s.out.Linef("* NO [UNAVAILABLE] Some shared folders can't be listed now")
	}
	return l.Tree, err
}

// treeFor returns a tree that lacks a name only if there is no such folder.
func (s *session) treeFor(name string) (backend.Tree, error) {
	if !namespace.InNamespace(name) {
		return s.account.Tree(s.ctx)
	}
	l, err := s.account.List(s.ctx, s.pace)
	if _, listed := findFolder(l.Tree, name); err == nil && l.GaveUp && !listed && !hasChildren(l.Tree, name) {
		err = namespace.ErrAway
	}
	return l.Tree, err
}

func findFolder(tree backend.Tree, name string) (backend.Folder, bool) {
	i := slices.IndexFunc(tree.Folders, func(f backend.Folder) bool { return f.Name == name })
	if i < 0 {
		return backend.Folder{}, false
	}
	return tree.Folders[i], true
}

func hasChildren(tree backend.Tree, name string) bool {
	prefix := name + mailbox.Separator
	return slices.ContainsFunc(tree.Folders, func(f backend.Folder) bool { return strings.HasPrefix(f.Name, prefix) })
}

func (s *session) create(c command.Create) (code string, err error) {
	name, err := s.decodeNewName(c.Name)
	if err != nil {
		return "", err
	}
	var use string
	if len(c.Uses) > 0 {
		uses := mailbox.SpecialUses[:]
		i := slices.IndexFunc(uses, func(u string) bool { return strings.EqualFold(u, c.Uses[0]) })
		if i < 0 || len(c.Uses) > 1 {
			return "", no("[USEATTR] A folder can have one of these uses: " + strings.Join(uses, " "))
		}
		use = uses[i]
	}
	if err := s.account.Create(s.ctx, name, use); err != nil {
		s.copyLacksRoom.note(err) // a COPY behind it finds no folder
		return "", err
	}
	if id, _, err := s.account.MyRights(s.ctx, name); err == nil { // the folder was created, even if its id can't be had now
		code = "MAILBOXID (" + mailboxID(id) + ")"
	}
	return code, nil
}

func (s *session) delete(c command.Folder) error {
	if s.copyLacksRoom.up {
		return errBehindCopy
	}
	name, err := s.decodeName(c.Name)
	if err != nil {
		return err
	}
	tree, err := s.treeFor(name)
	if err != nil {
		return err
	}
	f, exists := findFolder(tree, name)
	if !exists && hasChildren(tree, name) {
		// A guest needs no right to list a folder to delete it (RFC 4314, section 4).
		if _, rights, err := s.account.MyRights(s.ctx, name); err != nil || !rights.Has(mailbox.MayDelete) {
			return no("[HASCHILDREN] That name is only the parent of other folders")
		}
	}
	if err := s.deleteFolder(name); err != nil {
		return err
	}
	if s.view != nil && s.view.ref.Folder == f.ID {
		s.leaveFolder()
	}
	return nil
}

func (s *session) rename(c command.Rename) error {
	from, err := s.decodeName(c.From)
	if err != nil {
		return err
	}
	to, err := s.decodeNewName(c.To)
	if err != nil {
		return err
	}
	if err := s.renameFolder(from, to); err != nil {
		return err
	}
	// A new name can bring a new UIDVALIDITY. The client did that itself, so it needs no BYE.
	if s.view != nil && errors.Is(s.follow(unlessQueued), mailbox.ErrGone) {
		s.leaveFolder()
	}
	return nil
}

func (s *session) subscribe(c command.Folder, on bool) error {
	name, err := s.decodeName(strings.TrimSuffix(c.Name, mailbox.Separator))
	if err != nil {
		return err
	}
	if on {
		err = s.checkListed(name)
	}
	if err != nil {
		return err
	}
	return s.account.Subscribe(s.ctx, name, on)
}

// checkListed refuses a name that is neither a folder's nor a parent's. A client may ask that of each of thousands, so the user's own need no tree.
func (s *session) checkListed(name string) error {
	if !namespace.InNamespace(name) {
		_, _, err := s.account.MyRights(s.ctx, name)
		if !errors.Is(err, mailbox.ErrNoFolder) {
			return err
		}
	}
	tree, err := s.treeFor(name)
	if err != nil {
		return err
	}
	_, exists := findFolder(tree, name)
	if !exists && !hasChildren(tree, name) {
		return mailbox.ErrNoFolder
	}
	return nil
}
