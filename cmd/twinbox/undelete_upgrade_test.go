package main

import (
	"fmt"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

func TestDeletedMailCrossesBothWaysHalfWayThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	p := pairtest.New(t, pair.Options{Users: 2, Config: roomy})
	p.A.Program = pairtest.LastRelease(t)
	pairtest.Link(t, p)
	awaitInStep(t, p)
	expect(t, p.A, "account set "+pair.User(1)+" --legal-hold", 0)
	pairtest.Part(t, p)
	for user := range 2 {
		for _, s := range p.Servers() {
			must.Succeed(t, deliver(s.LMTP, pair.User(user), fmt.Sprint("on ", s.Side)))
			emptyFolder(t, s, pair.User(user), "INBOX")
		}
	}
	bothHaveAll := func() {
		awaitInStep(t, p)
		pairtest.Part(t, p)
		for _, s := range p.Servers() {
			expect(t, s, "undelete --all --alone --dry-run", 0, "Would bring back 4 messages")
		}
	}
	p.Wire.Heal()
	bothHaveAll()
	must.Succeed(t, p.B.Stop())
	must.Succeed(t, p.B.Wipe())
	p.Wire.Heal()
	start(t, p.B)
	bothHaveAll()
}
