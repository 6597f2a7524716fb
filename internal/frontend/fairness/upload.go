package fairness

import (
	"context"
	"io"
	"time"

	"golang.org/x/time/rate"

	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	// An upload has buffers as large as itself, up to a point. That bounds how many may be under way.
	uploadBuffers = 128 << 10
	largeUploads  = 128

	// Deleted mail stays on disk until it is collected. So an account may fill its quota
	// twice at full speed, and then once in refill, though never more slowly than leastRate.
	refill    = 10 * time.Second
	leastRate = 2 << 20

	// scriptBurst is all of an account's scripts, twice.
	scriptBurst = 8 << 20
)

// UploadClaim returns an empty claim, and how much of it the account must hold from when it begins to send a message until that is filed.
// If it has a quota, room is what is left of that, and it has no more than that on its way.
func (a *Account) UploadClaim(size, room int64) (c Claim, needed int64) {
	all := a.pool.limits.Upload
	part := max(float64(size)/float64(max(1, min(room, all))), float64(min(size, uploadBuffers))/uploadBuffers/largeUploads)
	return Claim{of: a.uploads, most: all}, int64(min(part, 1) * float64(all))
}

// AwaitScript delays an account that stores scripts without pause. They are metadata, which all accounts' changes queue behind.
func (t *Turn) AwaitScript(ctx context.Context, size int) error {
	t.Rest()
	return t.account.scriptRate.WaitN(ctx, min(size, scriptBurst))
}

// Upload slows a message down to the account's rate. The turn rests meanwhile, and at the end, when the disk is waited for.
func (t *Turn) Upload(ctx context.Context, message io.Reader, quota int64) io.Reader {
	limits, limiter := t.account.pool.limits, t.account.uploadRate
	perSecond, burst := limits.UploadRate, limits.Upload
	if quota > 0 {
		perSecond, burst = min(perSecond, max(leastRate, quota/int64(refill.Seconds()))), min(burst, 2*max(leastRate, min(quota, burst)))
	}
	if limiter.Burst() != int(burst) || limiter.Limit() != rate.Limit(perSecond) {
		limiter.SetLimit(rate.Limit(perSecond))
		limiter.SetBurst(int(burst))
	}
	return upload{ctx, t, message}
}

type upload struct {
	ctx     context.Context
	turn    *Turn
	message io.Reader
}

func (u upload) Read(p []byte) (int, error) {
	n, err := u.message.Read(p)
	if err != nil {
		u.turn.Rest()
		return n, err
	}
	limiter := u.turn.account.uploadRate
	if wait := limiter.ReserveN(time.Now(), min(n, limiter.Burst())).Delay(); wait > 0 && wait != rate.InfDuration {
		u.turn.Rest()
		sleep.For(u.ctx, wait)
	}
	return n, u.turn.Work(u.ctx)
}
