package main

import (
	"errors"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// strictValues has the parser check the value of every flag and argument.
func strictValues(parser *kong.Kong) error {
	return kong.Visit(parser.Model, func(node kong.Visitable, next kong.Next) error {
		if command, ok := node.(*kong.Node); ok && command.Passthrough {
			return nil
		}
		if value, ok := node.(*kong.Value); ok && !value.IsBool() {
			value.Mapper = &strictValue{Mapper: value.Mapper}
		}
		return next(nil)
	})
}

// A strictValue refuses what the parser would drop without a word. An empty value would pass for one that was left out,
// which often means "all" or "don't", and a second value would replace the first.
type strictValue struct {
	kong.Mapper
	given bool
}

// A refusedValue is well formed, so its exit code is a command's, and not the parser's.
type refusedValue string

func (r refusedValue) Error() string { return string(r) }

// parse exits if the command line won't do.
func parse(args []string) *kong.Context {
	parser := kong.Must(&commands{}, parserOptions()...)
	command, err := parser.Parse(args)
	if errors.As(err, new(refusedValue)) {
		err = errors.New(err.Error())
	}
	parser.FatalIfErrorf(err)
	return command
}

// subjects are the placeholders of the flags that say whom or what a command is about. Any other is a setting, which a later flag may override.
var subjects = []string{"NAME", "FOLDER", "KEY", "LETTERS", "ID", "IP"}

// Decode is for kong.
func (s *strictValue) Decode(ctx *kong.DecodeContext, target reflect.Value) error {
	if target == ctx.Value.Target { // a default or a variable of the environment: what was typed is decoded into a copy
		return s.Mapper.Decode(ctx, target)
	}
	isList, next := ctx.Value.IsSlice(), ctx.Scan.Peek()
	items := []string{next.String()}
	if isList && ctx.Value.Flag != nil && ctx.Value.Tag.Sep == ',' {
		items = strings.Split(next.String(), ",")
	}
	switch {
	case !next.IsEOL() && slices.Contains(items, ""):
		return refusedValue("a value is empty; is a variable not set?")
	case s.given && !isList && slices.Contains(subjects, ctx.Value.Tag.PlaceHolder):
		return refusedValue("it may be given only once")
	}
	s.given = true
	return s.Mapper.Decode(ctx, target)
}
