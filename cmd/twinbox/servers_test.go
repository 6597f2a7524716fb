package main

import (
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// Bugs OP10 and OP11. The admin ports still reach each other, and one of the sides is not the account's home.
func TestWhileTheSidesAreApartACommandActsWhereItIsRun(t *testing.T) {
	t.Parallel()
	p, ann := pairtest.New(t, pair.Options{Config: roomy}), pair.User(0)
	must.Succeed(t, p.A.Configure(roomy+"admin.peer = '"+p.B.Admin+"'"))
	must.Succeed(t, p.B.Configure(roomy+"admin.peer = '"+p.A.Admin+"'"))
	pairtest.Link(t, p)
	must.Succeed(t, deliver(p.A.LMTP, ann, "on both sides"))
	pairtest.Part(t, p)
	for _, side := range p.Servers() {
		must.Await(t, "it is alone", func() bool { return readyz(side) == "ready, alone" })
		expect(t, side, "mail expunge "+ann+" --apart --folder * --every-message", 0, "Expunged 1 message")
	}
	for _, side := range p.Servers() {
		expect(t, side, "undelete "+ann+" --alone", 0, "Brought back 1 message")
	}

	must.Succeed(t, p.B.Stop()) // bug MR5
	expect(t, p.B, "acl remove "+ann+" --folder INBOX --user "+pair.User(1), 0, "Only side a has this change")
}
