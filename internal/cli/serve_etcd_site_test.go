package cli

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/metrics"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/test/securitytest"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestEtcdSiteReportsAnInvalidIdentityBesideAValidOne(t *testing.T) {
	root, logger, site := t.TempDir(), slog.New(slog.DiscardHandler), plan.Site{Name: "east"}
	securitytest.Issue(t, root, "gateway/east/first")
	site.Target.Version, site.Target.Identity = codec.V2, filepath.Join(root, "gateway/east/first")
	// The identity is followed before the clusters are opened, which this site does not list.
	if connections, err := openServedEtcdSite(t.Context(), site, logger); err == nil {
		defer connections.Close()
	}
	followCredentials(t.Context(), securitytest.Issue(t, root, "gateway/east/second"), logger)
	testsupport.RequireNoError(t,
		os.WriteFile(filepath.Join(site.Target.Identity, security.CertificateFile), nil, 0o600))
	routes := http.NewServeMux()
	exporter.AddRoutes(routes)
	testsupport.WaitUntil(t, 30*time.Second, "the metrics report the invalid file", func() bool {
		response := httptest.NewRecorder()
		routes.ServeHTTP(response, httptest.NewRequest(http.MethodGet, metrics.MetricsPath, nil))
		return strings.Contains(response.Body.String(), "\ncutover_certificate_reload_failed 1")
	})
}
