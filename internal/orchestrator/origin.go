package orchestrator

import (
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// clientHeader marks a request of Client. The Fetch standard forbids a web page to set a header whose name begins with
// "Sec-".
const clientHeader = "Sec-Cutover-Client"

// refuseForeignPages keeps a web page from using the operator's browser, with its network position and its
// certificate. A page of another origin is known by its headers. A page whose own DNS name was pointed
// at this replica counts as the same origin, and is known by that name in Host.
func (s *server) refuseForeignPages(handler http.Handler) http.Handler {
	protection := http.NewCrossOriginProtection()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := protection.Check(request); err != nil {
			writeError(writer, http.StatusForbidden, "%v", err)
			return
		}
		if host := (&url.URL{Host: request.Host}).Hostname(); request.Header.Get(clientHeader) == "" &&
			!s.isOwnHost(host) {
			writeError(writer, http.StatusForbidden,
				"Host %q is not a name of replica %s; use its IP address, or start it with --host NAME", host,
				s.config.Name)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

func (s *server) isOwnHost(host string) bool {
	if _, err := netip.ParseAddr(host); err == nil || s.config.Credentials.HasHost(host) {
		return true
	}
	isHost := func(name string) bool {
		return strings.EqualFold(strings.TrimSuffix(name, "."), strings.TrimSuffix(host, "."))
	}
	return isHost("localhost") || slices.ContainsFunc(s.config.HostNames, isHost)
}
