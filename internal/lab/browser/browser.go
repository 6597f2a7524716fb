// Package browser shows a test's pages to a real Chromium.
package browser

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

const patience = time.Minute

// Page is a tab. It fails the test if a script throws, or the page breaks its security policy.
type Page struct {
	t   *testing.T
	ctx context.Context
}

// Open starts a browser that ends with the test.
func Open(t *testing.T) *Page {
	pairtest.Need(t, "chromium", "chromium")
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath("chromium"), chromedp.NoSandbox)
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stop)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	p := &Page{t, ctx}
	p.do(chromedp.EmulateViewport(1240, 800))
	return p
}

func (p *Page) do(step chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	if err := chromedp.Do(p.ctx, step); err != nil {
		p.t.Fatal(err)
	}
}

// Visit loads a page.
func (p *Page) Visit(url string) {
	p.t.Helper()
	p.do(chromedp.Navigate(url))
	p.Await(`(window.faults = [], ["error", "unhandledrejection", "securitypolicyviolation"].forEach((kind) =>
		addEventListener(kind, (e) => faults.push(kind + ": " + (e.message ?? e.reason ?? e.blockedURI)))), true)`)
}

// Click waits until an element takes clicks, and clicks it.
func (p *Page) Click(selector string) {
	p.t.Helper()
	p.Await(`$("` + selector + `").checkVisibility() && !$("` + selector + `").disabled`)
	p.Await(`($("` + selector + `").click(), true)`)
}

// Type types into an input. A carriage return is Enter.
func (p *Page) Type(selector, keys string) {
	p.t.Helper()
	p.Await(`($("` + selector + `").select(), $("` + selector + `").focus(), true)`)
	p.do(chromedp.KeyEvent(keys))
}

// Await waits until a JavaScript expression is true. It may use $(selector), text(selector) and count(selector).
func (p *Page) Await(condition string) {
	p.t.Helper()
	script := `{
		const $ = (s) => document.querySelector(s), text = (s) => $(s).innerText, count = (s) => document.querySelectorAll(s).length;
		let holds = false;
		try { holds = Boolean(` + condition + `) } catch {}
		({holds, faults: window.faults, text: document.body.innerText})
	}`
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		found, err := chromedp.Run(p.ctx, chromedp.Evaluate[struct {
			Holds  bool     `json:"holds"`
			Faults []string `json:"faults"`
			Text   string   `json:"text"`
		}](script))
		// An error may mean only that the page is giving way to another.
		if p.ctx.Err() != nil || len(found.Faults) > 0 || time.Now().After(deadline) {
			p.t.Fatalf("waiting for %s: %v %q; the page says:\n%s", condition, err, found.Faults, found.Text)
		} else if found.Holds {
			return
		}
	}
}

// Shoot saves a screenshot, if TWINBOX_SCREENSHOTS names a folder.
// That lets a person see the console, and has no gain to measure. It is off because no test reads the pictures. Set it after
// changing the page. journal/status.md has the console.
func (p *Page) Shoot(name string) {
	p.t.Helper()
	if dir := os.Getenv("TWINBOX_SCREENSHOTS"); dir != "" {
		picture, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
		if err == nil {
			err = os.WriteFile(filepath.Join(dir, name+".png"), picture, 0o644)
		}
		if err != nil {
			p.t.Fatal(err)
		}
	}
}
