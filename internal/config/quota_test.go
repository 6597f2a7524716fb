package config

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

func TestBadRulesOnQuotasAreNamed(t *testing.T) {
	for line, want := range map[string]string{
		`domains = {"Example.org" = "1GiB"}`:    "lower case",
		`domains = {"*.example.org" = "1GiB"}`:  "must be a domain",
		`domains = {"example.org" = -1}`:        "negative",
		`grace = "101%"`:                        "percentage up to 100",
		`grace = "-5MiB"`:                       "percentage up to 100",
		`extra = {Trash = "ignore"}`:            "percentage up to 100",
		`warn = [0]`:                            "from 1 to 100",
		`warn_from = "a@b.test\nBcc: c@d.test"`: "must be an address",
	} {
		c, err := decode([]byte("[quota]\n" + line))
		var k checker
		k.postfix(&c)
		if got := fmt.Sprint(errors.Join(append(k.problems, err)...)); !strings.Contains(got, want) {
			t.Errorf("%s: got %s", line, got)
		}
	}
}
