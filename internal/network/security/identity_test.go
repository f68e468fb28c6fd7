package security_test

import (
	"crypto/x509"
	"net/url"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestLimitsAreReadOrTheCertificateIsRefused(t *testing.T) {
	for uris, expected := range map[string]string{
		"cutover:client/east/app":                                    "no limits",
		"cutover:client/east/app/write=%2Fa%2F/read-all":             `read all, write "/a/"`,
		"spiffe://example.org/cutover/client/east/app/read=%2fa%2f":  `read "/a/"`,
		"cutover:client/east/app/":                                   "is no limit",
		"cutover:client/east/app/write=/a/":                          "is no limit",
		"cutover:client/east/app/deny=a":                             "is no limit",
		"cutover:client/east/app?read=a":                             "has a query",
		"cutover:client/east/app/read=a#b":                           "has a query or a fragment",
		"cutover:client/east/app cutover:client/east/app/read=a":     "expected one",
		"cutover:gateway/east/gateway-1/read=a":                      "is not an identity",
		"https://example.org/other cutover:client/east/app/read-all": "read all",
	} {
		var certificate x509.Certificate
		for text := range strings.FieldsSeq(uris) {
			uri, err := url.Parse(text)
			testsupport.RequireNoError(t, err)
			certificate.URIs = append(certificate.URIs, uri)
		}
		identity, err := security.ReadIdentity(&certificate)
		actual := identity.Limits.String()
		if err != nil {
			actual = err.Error()
		}
		if !strings.Contains(actual, expected) {
			t.Errorf("%s gives %q; expected %q", uris, actual, expected)
		}
	}
}
