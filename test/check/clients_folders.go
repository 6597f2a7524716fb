package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Gardener is an account's only client that changes the folders below treeRoot. It lists them before each change.
type Gardener struct {
	user
	made int
}

func (g *Gardener) survey(s *Session) *Event {
	e := Event{Op: "tree", Account: g.account, Side: s.side, Start: g.now(), Outcome: done, Tree: map[string][]string{}}
	list := s.do(`LIST "" %s*`, treeRoot)
	subscribed := s.do(`LIST (SUBSCRIBED) "" %s*`, treeRoot)
	if !list.ok() || !subscribed.ok() {
		return nil
	}
	e.Subscribed = names(subscribed, true)
	for _, name := range names(list, false) {
		look := s.look(name, true)
		if look == nil {
			return nil
		}
		e.Tree[name] = []string{}
		for _, m := range look.Mail {
			e.Tree[name] = append(e.Tree[name], m.Token)
		}
	}
	if s.folder != "" && !s.do("UNSELECT").ok() {
		return nil
	}
	s.folder, e.End = "", g.now()
	g.add(e)
	return &e
}

// newName is mostly one that has never been used, and else one of a few, so that the sides choose the same.
func (g *Gardener) newName(existing []string) string {
	if g.made++; g.chance(35) {
		return treeRoot + pick(g.Rand, []string{"x", "y", "x/y"})
	}
	if len(existing) > 0 && g.chance(40) {
		if parent := pick(g.Rand, existing); strings.Count(parent, "/") < 3 {
			return fmt.Sprintf("%s/n%d", parent, g.made)
		}
	}
	return fmt.Sprintf("%sn%d", treeRoot, g.made)
}

func (g *Gardener) step() {
	s := g.session(40)
	tree := g.survey(s)
	if tree == nil {
		return
	}
	existing := slices.Sorted(maps.Keys(tree.Tree))
	change := func(op, folder, to string, on bool, r *Reply) {
		e := s.event(op, r, nil)
		e.Folder, e.To, e.On, e.Known, e.Validity = folder, to, on, tree.Start, 0
		g.add(e)
	}
	if len(existing) < 2 || len(existing) < 7 && g.chance(18) {
		name := g.newName(existing)
		change("create", name, "", false, s.do("CREATE %q", name))
		return
	}
	switch folder, n := pick(g.Rand, existing), g.IntN(100); {
	case n < 2*len(existing) || len(tree.Tree[folder]) > 8:
		change("delete", folder, "", false, s.do("DELETE %q", folder))
	case n < 40:
		to := g.newName(existing)
		change("rename", folder, to, false, s.do("RENAME %q %q", folder, to))
	case n < 47 || n < 55 && len(tree.Subscribed) == 0:
		change("subscribe", folder, "", true, s.do("SUBSCRIBE %q", folder))
	case n < 58 && len(tree.Subscribed) > 0:
		folder = pick(g.Rand, tree.Subscribed)
		change("subscribe", folder, "", false, s.do("UNSUBSCRIBE %q", folder))
	case n < 85:
		s.appendNew(g.Rand, folder, 1)
	default:
		to := pick(g.Rand, existing)
		if look := s.look(folder, true); look != nil && len(look.Mail) > 0 && to != folder {
			s.transfer("move", []Mail{pick(g.Rand, look.Mail)}, to)
		}
		if s.folder != "" {
			s.do("UNSELECT")
		}
		s.folder = ""
	}
}
