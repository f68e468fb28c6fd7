package security

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"slices"
	"strings"
)

const (
	spiffeScheme = "spiffe"
	// domainSetting names a further SPIFFE trust domain in a file of authorities.
	domainSetting = "spiffe-domain"
)

// cutSPIFFEIdentity returns the IDENTITY of a URI spiffe://DOMAIN/cutover/IDENTITY.
func cutSPIFFEIdentity(uri *url.URL) (text string, isFound bool) {
	text, isFound = strings.CutPrefix(uri.EscapedPath(), "/"+uriScheme+"/")
	return text, isFound && uri.Scheme == spiffeScheme
}

// listDomains returns the SPIFFE trust domains of a process: those of its own certificate, and those that the file of
// its authorities names.
func listDomains(own *x509.Certificate, authorityContents []byte) []string {
	domains := listSettings(authorityContents, domainSetting)
	for _, uri := range own.URIs {
		if uri.Scheme == spiffeScheme {
			domains = append(domains, uri.Host)
		}
	}
	return domains
}

// checkDomain refuses an identity of another trust domain, which may share the authority.
func checkDomain(certificate *x509.Certificate, domains []string) error {
	for _, uri := range certificate.URIs {
		if _, isFound := cutSPIFFEIdentity(uri); isFound &&
			!slices.ContainsFunc(domains, func(domain string) bool { return strings.EqualFold(domain, uri.Host) }) {
			return fmt.Errorf("the certificate is of the SPIFFE domain %.200q, expected one of %q; to trust it, add "+
				"the line \"# %s: DOMAIN\" to the file of authorities", uri.Host, domains, domainSetting)
		}
	}
	return nil
}
