//go:build external

package dashboard_test

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/orchestrator/dashboard"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestRefreshKeepsTheScrollPositionsAndTheFocus(t *testing.T) {
	var alertCount atomic.Int64
	server := httptest.NewServer(dashboard.NewHandler(func(time.Time) dashboard.Page {
		count := int(alertCount.Load())
		site := dashboard.Site{Name: siteName, Status: &core.SiteStatus{
			Name: strings.Repeat("wide", 30), WritesBlocked: strings.Repeat("a long reason ", 100),
			Orchestration: &core.Orchestration{}, Alerts: make([]core.Alert, count),
		}}
		return dashboard.Page{
			Subtitle: fmt.Sprint(count, " alerts"), Alert: strings.Repeat(keyName, count),
			Sites: []dashboard.Site{site, site},
		}
	}))
	defer server.Close()
	b := startBrowser(t)
	testsupport.RequireNoError(t, chromedp.Do(b.ctx, chromedp.EmulateViewport(390, 800)))
	b.openPage(server.URL)
	b.requireTrue(`document.querySelector("td a").focus(), document.querySelector("section").scrollLeft = 40,
		document.querySelector(".writes p").scrollTop = 30, true`)
	for _, count := range []int64{2, 0} {
		alertCount.Store(count)
		b.waitForText("header", fmt.Sprint(count, " alerts"))
		b.requireTrue(fmt.Sprintf(`document.querySelectorAll("#site-0 .notice").length === %d &&
			document.querySelectorAll(".alert").length === %d`, count, min(count, 1)))
		b.requireTrue(`document.querySelector("section").scrollLeft === 40`)
		b.requireTrue(`document.querySelector(".writes p").scrollTop === 30`)
		b.requireTrue(`document.activeElement === document.querySelector("td a")`)
	}
}
