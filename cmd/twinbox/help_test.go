package main

import (
	"os/exec"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

func TestVersionAndHelp(t *testing.T) {
	t.Parallel()
	for one, other := range map[string]string{"--version": "version", "help": "--help", "help account add": "account add --help"} {
		if got, want := succeeds(t, "", strings.Fields(one)...), succeeds(t, "", strings.Fields(other)...); got != want || got == "" {
			t.Errorf("%s prints\n%s\nand %s prints\n%s", one, got, other, want)
		}
	}
	refuses(t, "nonsense", "help", "nonsense")
	if page := succeeds(t, "", "help", "--man"); !strings.Contains(page, `.SS "twinbox account add <name>"`) || strings.Contains(page, `until\-eof`) {
		t.Errorf("the man page lacks a command, or has a hidden flag:\n%s", page)
	}
}

func TestBashCompletes(t *testing.T) {
	t.Parallel()
	for typed, want := range map[string]string{
		"co":                     "console config completion",
		"account re":             "remove restore rename",
		"help account pa":        "passwd",
		"account add ann --me":   "--messages --members",
		"sessions --js":          "--json",
		"serve --u":              "",
		"serve --config ''":      "", // so that bash offers files
		"status --help --config": "--config",
	} {
		const script = `source <("$0" completion bash); eval "COMP_WORDS=(twinbox $1)"; COMP_CWORD=$((${#COMP_WORDS[@]} - 1)); _twinbox "$0"; echo "${COMPREPLY[@]}"`
		bash := exec.CommandContext(t.Context(), "bash", "-c", script, pairtest.Program(t), typed)
		bash.Env = command(t).Env
		if out, err := bash.CombinedOutput(); err != nil || strings.TrimSpace(string(out)) != want {
			t.Errorf("after %q bash offers %q (%v), want %q", typed, out, err, want)
		}
	}
}
