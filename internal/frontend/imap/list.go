package imap

import (
	"errors"
	"maps"
	"regexp"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/imap/command"
	"twinbox.dev/twinbox/internal/frontend/imap/wire"
	"twinbox.dev/twinbox/internal/frontend/namespace"
	"twinbox.dev/twinbox/internal/mail/backend"
)

const (
	maxPatternSize = 8 << 10 // of all the patterns of one LIST
	statusesAtOnce = 128     // in one step, which holds up the account
)

// listed is what LIST knows of a name: a folder, a subscription, or a parent of either.
type listed struct {
	use                string
	exists, subscribed bool
	selected           bool // it meets the selection options
	unreadable         bool // it may be listed, but has no STATUS
	hasChildren        bool
	hasSelected        bool // some name below it is selected

	status *backend.Status // if it has been read ahead
}

// list is LIST (RFC 9051, section 6.3.9) and LSUB.
func (s *session) list(c command.List, lsub bool) error {
	if !lsub && !c.Extended && c.Patterns[0] == "" {
		s.out.Linef(`* LIST (\Noselect) %s ""`, wire.Quote(mailbox.Separator))
		return nil
	}
	tree, err := hold(s, func() (backend.Tree, error) { return s.tree(reachesOthers(c)) },
		func(tree backend.Tree) int64 { return listMemory(tree, c) })
	if err != nil {
		return err
	}
	matches, err := s.compilePatterns(c)
	if err != nil {
		return err
	}
	c.OnlySubscribed = c.OnlySubscribed || lsub
	names, err := s.listNames(tree, c)
	if err != nil {
		return err
	}
	// A parent that is not selected is shown only in place of a child that the patterns
	// can't reach (RFC 3501, section 6.3.9; RFC 5258, section 3.5).
	standsIn, wantsParents := map[string]bool{}, c.Recursive || lsub && strings.HasSuffix(c.Patterns[0], "%")
	for name, n := range names {
		if wantsParents && n.selected && !matches(name) {
			eachParent(name, func(parent string) { standsIn[parent] = true })
		}
		if err := s.pace(); err != nil {
			return err
		}
	}
	sorted := slices.Sorted(maps.Keys(names))
	for i, name := range sorted {
		if err := s.pace(); err != nil {
			return err
		}
		if c.Status != nil && i%statusesAtOnce == 0 {
			if err := s.readStatuses(sorted[i:min(i+statusesAtOnce, len(sorted))], names, matches); err != nil {
				return err
			}
		}
		switch n := names[name]; {
		case !matches(name):
		case lsub && n.selected:
			s.out.Linef("* LSUB (%s) %s %s", n.use, wire.Quote(mailbox.Separator), s.encodeName(name))
		case lsub && standsIn[name]:
			s.out.Linef(`* LSUB (\Noselect) %s %s`, wire.Quote(mailbox.Separator), s.encodeName(name))
		case n.selected || standsIn[name]:
			if err := s.listName(name, n, c); err != nil {
				return err
			}
		}
	}
	return nil
}

// readStatuses shows those of the next folders that will be listed. A side that is alone syncs after each call that is the first to show one.
func (s *session) readStatuses(next []string, names map[string]*listed, matches func(string) bool) error {
	var wanted []string
	for _, name := range next {
		if n := names[name]; n.exists && n.selected && matches(name) {
			wanted = append(wanted, name)
		}
		if err := s.pace(); err != nil {
			return err
		}
	}
	statuses, err := s.account.Statuses(s.ctx, wanted)
	for name, status := range statuses {
		names[name].status = &status
	}
	return err
}

// reachesOthers reports whether a LIST may ask about the folders of other accounts.
func reachesOthers(c command.List) bool {
	return slices.ContainsFunc(c.Patterns, func(pattern string) bool {
		start := c.Reference + pattern
		if wildcard := strings.IndexAny(start, "*%"); wildcard >= 0 {
			start = start[:wildcard]
		}
		return namespace.InNamespace(start) || strings.HasPrefix(namespace.Shared, start) || strings.HasPrefix(namespace.Public, start)
	})
}

func eachParent(name string, visit func(string)) {
	for i := range len(name) {
		if name[i] == mailbox.Separator[0] {
			visit(name[:i])
		}
	}
}

// listMemory is about the most that a LIST takes. Each level of a name may be a name of its own.
func listMemory(tree backend.Tree, c command.List) (n int64) {
	const perName, perPatternByte = 250, 500
	for _, f := range tree.Folders {
		n += perName * int64(1+strings.Count(f.Name, mailbox.Separator))
	}
	for _, name := range tree.Subscribed {
		n += perName * int64(1+strings.Count(name, mailbox.Separator))
	}
	for _, pattern := range c.Patterns {
		n += perPatternByte * int64(min(len(c.Reference)+len(pattern), maxPatternSize))
	}
	return n
}

func (s *session) listNames(tree backend.Tree, c command.List) (map[string]*listed, error) {
	names := map[string]*listed{}
	get := func(name string) *listed {
		if names[name] == nil {
			names[name] = &listed{}
		}
		return names[name]
	}
	for _, f := range tree.Folders {
		n := get(f.Name)
		n.exists, n.use = true, f.Use
		eachParent(f.Name, func(parent string) { get(parent).hasChildren = true })
		if err := s.pace(); err != nil {
			return nil, err
		}
	}
	for _, name := range tree.Subscribed {
		get(name).subscribed = true
	}
	for name, n := range maps.Clone(names) {
		n.selected = n.exists || n.hasChildren
		if c.OnlySubscribed {
			n.selected = n.subscribed
		}
		if n.selected = n.selected && (!c.OnlySpecial || n.use != ""); n.selected {
			eachParent(name, func(parent string) { get(parent).hasSelected = true })
		}
		if err := s.pace(); err != nil {
			return nil, err
		}
	}
	return names, nil
}

func (s *session) listName(name string, n *listed, c command.List) error {
	var status string
	if n.exists && n.selected && c.Status != nil {
		var err error
		if status, err = s.statusLine(name, n.status, c.Status); errors.Is(err, mailbox.ErrNoFolder) {
			n.exists = false // it was deleted just now (RFC 5819, section 2)
		} else if errors.Is(err, mailbox.ErrNoRight) {
			n.unreadable = true
		} else if err != nil {
			return err
		}
	}
	n.status = nil // listMemory doesn't count it
	s.out.Printf("* LIST (%s) %s %s", n.attributes(c), wire.Quote(mailbox.Separator), s.encodeName(name))
	if c.Recursive && n.hasSelected {
		var options []string
		if c.OnlySubscribed {
			options = append(options, `"SUBSCRIBED"`)
		}
		if c.OnlySpecial {
			options = append(options, `"SPECIAL-USE"`)
		}
		s.out.Printf(` ("CHILDINFO" (%s))`, strings.Join(options, " "))
	}
	s.out.Raw("\r\n" + status)
	return nil
}

func (n *listed) attributes(c command.List) string {
	var list []string
	add := func(holds bool, attribute string) {
		if holds {
			list = append(list, attribute)
		}
	}
	children := c.ShowChildren || !c.Extended
	add(c.ShowSubscribed && n.subscribed, `\Subscribed`)
	add(!n.exists && c.Extended, `\NonExistent`)
	add(!n.exists && !c.Extended || n.unreadable, `\Noselect`)
	add(n.hasChildren && (children || !n.exists), `\HasChildren`)
	add(!n.hasChildren && children, `\HasNoChildren`)
	add(n.use != "", n.use)
	return strings.Join(list, " ")
}

// compilePatterns returns a test for the names that a LIST asks about. It takes time
// in proportion to the name, however many wildcards there are.
func (s *session) compilePatterns(c command.List) (func(name string) bool, error) {
	wildcards := strings.NewReplacer(`\*`, `.*`, `%`, `[^`+mailbox.Separator+`]*`)
	var plain, inbox []string
	size := 0
	for _, text := range c.Patterns {
		if size += len(c.Reference) + len(text); size > maxPatternSize {
			return nil, no("[LIMIT] The patterns are too long")
		}
		pattern, ok := s.decodeText(c.Reference + text)
		if !ok || text == "" {
			continue
		}
		top, _, _ := strings.Cut(pattern, mailbox.Separator)
		plain = append(plain, wildcards.Replace(regexp.QuoteMeta(pattern)))
		inbox = append(inbox, wildcards.Replace(regexp.QuoteMeta(strings.ToUpper(top)+pattern[len(top):])))
	}
	anyName, err := regexp.Compile(`^(?:` + strings.Join(plain, "|") + `)$`)
	if err != nil {
		return nil, err
	}
	inInbox, err := regexp.Compile(`^(?:` + strings.Join(inbox, "|") + `)$`)
	return func(name string) bool {
		top, _, _ := strings.Cut(name, mailbox.Separator)
		return anyName.MatchString(name) || top == mailbox.Inbox && inInbox.MatchString(name)
	}, err
}
