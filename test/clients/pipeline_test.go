package clients

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

// pipeliner appends and flags mail in a folder of its own, without waiting between commands, until its server goes.
type pipeliner struct {
	folder            string
	appended, flagged []string // as it has been told
}

func (p *pipeliner) run(ctx context.Context, c *client.IMAP) {
	const atOnce = 20
	for ctx.Err() == nil {
		var subjects []string
		for i := range atOnce {
			subjects = append(subjects, fmt.Sprint("number-", len(p.appended)+i))
			c.Send("APPEND %s {%d+}\r\n%s", p.folder, len(letter(subjects[i])), letter(subjects[i]))
		}
		var uids []uint64
		for _, subject := range subjects {
			answer, err := c.Wait()
			if err != nil {
				return
			}
			code, _ := answer.Code("APPENDUID")
			p.appended, uids = append(p.appended, subject), append(uids, code.At(1).Uint())
		}
		for _, uid := range uids {
			c.Send(`UID STORE %d +FLAGS.SILENT (\Flagged)`, uid)
		}
		for _, subject := range subjects {
			if _, err := c.Wait(); err != nil {
				return
			}
			p.flagged = append(p.flagged, subject)
		}
	}
}

func TestLargeAndPipelinedChangesHoldThroughCrashes(t *testing.T) {
	t.Parallel()
	const doublings, originals = 11, 1 << 11
	p := pairtest.Start(t, pair.Options{})
	deliver(t, p.A, "original")
	filler := login(t, p.A, user)
	filler.do("SELECT INBOX")
	for range doublings {
		filler.do("COPY 1:* INBOX")
	}

	pipeliners := make([]pipeliner, *batchFaults)
	for fault := range pipeliners {
		used, victim := p.Servers()[fault%2], p.Servers()[(fault+fault/2)%2]
		copier, appender, watcher := login(t, used, user), login(t, used, user), login(t, used, user)
		pipeliners[fault].folder = fmt.Sprint("Pipelined", fault)
		appender.do("CREATE Pipelined%d", fault)
		appender.do("SELECT Pipelined%d", fault)
		copier.do("CREATE Copies%d", fault)
		copier.do("SELECT INBOX")
		ctx, stop := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		clients.Go(func() { pipeliners[fault].run(ctx, appender.IMAP) })
		clients.Go(func() { _, _ = copier.Do("COPY 1:* Copies%d", fault) }) // once it has begun, it must end whatever it is told
		for watcher.do("STATUS Copies%d (MESSAGES)", fault).Folder().Messages == 0 {
		}
		victim.Kill()
		stop()
		must.Succeed(t, victim.Start())
		must.Succeed(t, victim.WaitReady(t.Context()))
		clients.Wait()
	}

	awaitSafe(t, p)
	folders := converged(t, p, user)
	for fault, told := range pipeliners {
		if n := len(folders[fmt.Sprint("Copies", fault)].Mail); n != originals {
			t.Errorf("fault %d left %d copies of %d", fault, n, originals)
		}
		left := folders[told.folder].contents()
		for _, subject := range told.appended {
			flagged, plain := slices.Contains(left, subject+` \Flagged`), slices.Contains(left, subject)
			if flagged == plain || plain && slices.Contains(told.flagged, subject) {
				t.Errorf("after fault %d, %s is there with its flag: %v; without: %v", fault, subject, flagged, plain)
			}
		}
		if len(slices.Compact(slices.Clone(left))) < len(left) {
			t.Errorf("fault %d doubled a message: %v", fault, left)
		}
	}
}
