package dashboard

import (
	"crypto/sha256"
	_ "embed" // For the page's files.
	"encoding/base64"
	"fmt"
	"html/template"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

var (
	//go:embed page.html
	pageSource string
	//go:embed page.css
	styleSource string
	//go:embed refresh.js
	scriptSource string

	pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{
		"formatDuration": FormatDuration, "formatCount": formatCount, "formatBytes": core.FormatBytes,
		"getWritingSide": getWritingSide, "getLatestStep": getLatestStep, "getStepClass": getStepClass,
		"getHealthClass": getHealthClass, "summarizeHealth": summarizeHealth, "summarizeSteps": summarizeSteps,
		"markLowerBound": core.MarkLowerBound,
	}).Parse(pageSource))

	// securityPolicy lets the page use its own style and script, fetch itself, and do nothing else.
	securityPolicy = fmt.Sprintf(
		"default-src 'none'; style-src '%s'; script-src '%s'; connect-src 'self'; img-src data:; base-uri 'none'; "+
			"form-action 'none'",
		hashSource(styleSource), hashSource(scriptSource))
)

func hashSource(source string) string {
	hash := sha256.Sum256([]byte(source))
	return "sha256-" + base64.StdEncoding.EncodeToString(hash[:])
}

// Page is everything that one page shows. All of its strings are rendered as text.
type Page struct {
	Title, Subtitle string
	// Alert, if set, is shown above everything else.
	Alert string
	// ExpiringCertificates are shown like Alert.
	ExpiringCertificates []string
	// Start and End bound the timelines.
	Start, End time.Time
	Sites      []Site
	// SelectedSite, if the request names one, is the only one of Sites.
	SelectedSite string
	// MayLackSites is true if the replica cannot tell that Sites is complete.
	MayLackSites bool
	// Figures precede the sites, and Tables follow them.
	Figures []Figure
	Tables  []Table
}

// Site is one site of a Page.
type Site struct {
	Name string
	// Status is nil in a report.
	Status   *core.SiteStatus
	Timeline Timeline
}

// Figure is one headline result of a report.
type Figure struct {
	Label, Value, Note string
	// Class is "good", "bad" or empty.
	Class string
}

// Table is a table of a report.
type Table struct {
	Title   string
	Columns []string
	Rows    [][]string
}

// window is a period that the live page can show.
type window struct {
	Name     string
	duration time.Duration
}

// windows begins with the default.
var windows = []window{{"5m", 5 * time.Minute}, {"30m", 30 * time.Minute}, {"6h", Retention}}

// minLiveSpan is the shortest time axis of the live page.
const minLiveSpan = 30 * time.Second

// pageView is the data of page.html.
type pageView struct {
	Page
	// Window is empty in a report.
	Window         string
	Windows        []window
	Style          template.CSS
	Script         template.JS
	SecurityPolicy string
}

// LayOut is called by page.html.
func (v pageView) LayOut(timeline Timeline) any {
	return layOutChart(timeline, timeAxis{start: v.Start, end: v.End, isRelative: v.Window == ""})
}

// HasDetails is called by page.html.
func (v pageView) HasDetails() bool { return v.Window == "" || len(v.Sites) <= maxDetailedSiteCount }

func renderPage(writer io.Writer, page Page, windowName string) error {
	return pageTemplate.Execute(writer, pageView{
		Page: page, Window: windowName, Windows: windows,
		Style: template.CSS(styleSource), Script: template.JS(scriptSource), SecurityPolicy: securityPolicy,
	})
}

// WriteReport writes page as a file without scripts, whose time axis counts from page.Start.
func WriteReport(writer io.Writer, page Page) error { return renderPage(writer, page, "") }

// NewHandler serves a page that refreshes itself every second.
// getPage returns the current page, with timelines that reach back to start at most.
func NewHandler(getPage func(start time.Time) Page) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		name := request.URL.Query().Get("window")
		index := slices.IndexFunc(windows, func(w window) bool { return w.Name == name || name == "" })
		if index < 0 {
			http.Error(writer, fmt.Sprintf("window is %q; expected 5m, 30m or 6h", name), http.StatusBadRequest)
			return
		}
		page := getPage(time.Now().Add(-windows[index].duration))
		page.SelectedSite = request.URL.Query().Get("site")
		if page.SelectedSite != "" {
			page.Sites = slices.DeleteFunc(page.Sites, func(site Site) bool { return site.Name != page.SelectedSite })
		}
		sortFleet(page.Sites)
		page.End = time.Now()
		page.Start = page.End.Add(-minLiveSpan)
		for _, site := range page.Sites {
			if samples := site.Timeline.Samples; len(samples) > 0 && samples[0].Time.Before(page.Start) {
				page.Start = samples[0].Time
			}
		}
		writer.Header().Set("Content-Type", "text/html; charset=utf-8")
		writer.Header().Set("Cache-Control", "no-store")
		if err := renderPage(writer, page, windows[index].Name); err != nil {
			panic(http.ErrAbortHandler) // The browser must not take a partial page for a whole one.
		}
	}
}

// formatCount returns count, which is not negative, with thousands separators.
func formatCount(count int64) string {
	if count < 1000 {
		return strconv.FormatInt(count, 10)
	}
	return fmt.Sprintf("%s,%03d", formatCount(count/1000), count%1000)
}
