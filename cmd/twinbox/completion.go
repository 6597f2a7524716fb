package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

type completionCommand struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"bash, zsh or fish. To try it: source <(twinbox completion bash)"`
}

// Each script asks `twinbox complete`, and offers files if that offers nothing.
var completionScripts = map[string]string{
	"bash": `_twinbox() { mapfile -t COMPREPLY < <("$1" complete "${COMP_WORDS[@]:1:COMP_CWORD}" 2>/dev/null); }
complete -o default -F _twinbox twinbox`,
	"zsh": `#compdef twinbox
_twinbox() { compadd -- ${(f)"$($words[1] complete "${(@)words[2,CURRENT]}" 2>/dev/null)"} || _files }
if [[ $funcstack[1] == _twinbox ]]; then _twinbox; else compdef _twinbox twinbox; fi`,
	"fish": `function __twinbox
    set -l current (commandline -ct)
    twinbox complete (commandline -opc)[2..] "$current" 2>/dev/null | string match -r '.+'; or __fish_complete_path "$current"
end
complete -c twinbox -f -a '(__twinbox)'`,
}

func (c completionCommand) Run() error {
	fmt.Println(completionScripts[c.Shell])
	return nil
}

// completeCommand prints the commands or flags that begin with the last of its words.
type completeCommand struct {
	Words []string `arg:""`
}

func (c completeCommand) Run(parser *kong.Context) error {
	typed, begun := c.Words[:len(c.Words)-1], c.Words[len(c.Words)-1]
	command := parser.Model.Node
	for _, word := range typed {
		if i := slices.IndexFunc(command.Children, func(n *kong.Node) bool { return n.Name == word }); i >= 0 && word != "help" {
			command = command.Children[i]
		}
	}
	offer := func(word string, hidden bool) {
		if !hidden && strings.HasPrefix(word, begun) {
			fmt.Println(word)
		}
	}
	for _, child := range command.Children {
		offer(child.Name, child.Hidden)
	}
	if command.DefaultCmd != nil {
		command = command.DefaultCmd
	}
	if strings.HasPrefix(begun, "-") {
		for _, flag := range slices.Concat(command.AllFlags(true)...) {
			offer("--"+flag.Name, false)
		}
	}
	return nil
}
