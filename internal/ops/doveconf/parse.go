// Package doveconf turns what Dovecot 2.3's `doveconf -n` prints into a configuration, and accounts for every setting in it.
package doveconf

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
)

// section is the whole file, or a block such as `service imap-login { ... }`.
type section struct {
	kind, name string
	settings   []*setting
	sections   []*section
}

type setting struct {
	key, value string
	taken      bool // it has gone into the configuration, or into something to do by hand
}

const hidden = "# hidden, use -P to show it"

func parse(text string) (*section, error) {
	open, number := []*section{{}}, 0
	for line := range strings.Lines(text) {
		number++
		line, in := strings.TrimSpace(line), open[len(open)-1]
		key, value, isSetting := strings.Cut(line, " =")
		header, isHeader := strings.CutSuffix(line, " {")
		switch {
		case number == 1 && strings.HasPrefix(line, "# 2.4"):
			return nil, errors.New("this is from Dovecot 2.4, whose settings have other names; only 2.3 and earlier are read")
		case line == "", line[0] == '#':
		case isSetting:
			in.settings = append(in.settings, &setting{key: key, value: strings.Trim(value, ` "`)})
		case isHeader:
			kind, name, _ := strings.Cut(header, " ")
			inner := &section{kind: kind, name: strings.Trim(name, `"`)}
			in.sections, open = append(in.sections, inner), append(open, inner)
		case line == "}" && len(open) > 1:
			open = open[:len(open)-1]
		default:
			return nil, fmt.Errorf("line %d is not as `doveconf -n` prints it", number)
		}
	}
	if root := open[0]; len(open) == 1 && len(root.settings)+len(root.sections) > 0 {
		return root, nil
	}
	return nil, errors.New("this is not the whole of what `doveconf -n` prints")
}

// take returns a setting's value, or "".
func (s *section) take(key string) string {
	for _, set := range s.settings {
		if set.key == key {
			set.taken = true
			return set.value
		}
	}
	return ""
}

// peek is take for a setting that may have no counterpart.
func (s *section) peek(key string) string {
	if i := slices.IndexFunc(s.settings, func(set *setting) bool { return set.key == key }); i >= 0 {
		return s.settings[i].value
	}
	return ""
}

func (s *section) all(kind string) []*section {
	return slices.DeleteFunc(slices.Clone(s.sections), func(inner *section) bool { return inner.kind != kind })
}

// one returns an empty section if there is none.
func (s *section) one(kind, name string) *section {
	for _, inner := range s.all(kind) {
		if inner.name == name {
			return inner
		}
	}
	return &section{kind: kind, name: name}
}

// varies reports whether a block for one protocol or address, such as `protocol lmtp { ... }`, has a setting whose key begins so.
func (s *section) varies(prefix string) (found bool) {
	for _, block := range s.sections {
		if slices.Contains([]string{"protocol", "local", "local_name", "remote"}, block.kind) {
			found = found || block.mentions(prefix)
		} else if block.kind == "userdb" || block.kind == "passdb" {
			found = found || block.givesField(prefix)
		}
	}
	return found
}

// givesField reports whether a database overrides such a setting for its users.
func (s *section) givesField(prefix string) bool {
	fields := strings.Fields(s.peek("default_fields") + " " + s.peek("override_fields") + " " + s.peek("args"))
	return slices.ContainsFunc(fields, func(field string) bool {
		key, _, hasValue := strings.Cut(field, "=")
		return hasValue && strings.HasPrefix(path.Base(strings.TrimPrefix(key, "userdb_")), prefix)
	})
}

func (s *section) mentions(prefix string) bool {
	return slices.ContainsFunc(s.settings, func(set *setting) bool { return strings.HasPrefix(set.key, prefix) }) ||
		slices.ContainsFunc(s.sections, func(inner *section) bool { return inner.mentions(prefix) })
}

// left visits the settings that were not taken, each with the headers of its sections.
func (s *section) left(headers []string, visit func(headers []string, set *setting)) {
	for _, set := range s.settings {
		if !set.taken {
			visit(headers, set)
		}
	}
	for _, inner := range s.sections {
		inner.left(append(slices.Clip(headers), strings.TrimSpace(inner.kind+" "+inner.name)), visit)
	}
}

// words splits a list, which Dovecot writes with commas or spaces.
func words(list string) []string { return strings.Fields(strings.ReplaceAll(list, ",", " ")) }
