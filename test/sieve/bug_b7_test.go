package sieve

import (
	"strings"
	"testing"
)

func TestBugB7AFolderNameMadeFromMailStaysOutOfTheLog(t *testing.T) {
	sc := start(t, stayLinked)
	sc.install(sc.A, "main", `require ["fileinto", "variables", "mailbox"];
		if header :matches "subject" "*" { fileinto "Absent/${1}"; fileinto :create "Made/${1}"; fileinto "Plain"; }`)
	sc.deliver(sc.A, "diagnosis")
	sc.awaitLog(sc.A, `named a folder that doesn't exist.*Absent/.*Plain`)
	sc.awaitLog(sc.A, `msg=delivered .*Made/`)
	if log := sc.A.Log(); strings.Contains(log, "diagnosis") {
		t.Errorf("the subject is in the log:\n%s", log)
	}
	sc.wantMail("INBOX/diagnosis Made/diagnosis/diagnosis")
}
