// Package security authenticates connections with mutual TLS 1.3. Each certificate
// holds an Identity, and each listener and dialer lists the identities that it accepts.
package security

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// Role is the kind of process or person that a certificate belongs to.
type Role string

// The roles. docs/security.md lists what each may do.
const (
	RoleClient       Role = "client"
	RoleNode         Role = "node"
	RoleBridge       Role = "bridge"
	RoleGateway      Role = "gateway"
	RoleOrchestrator Role = "orchestrator"
	RoleOperator     Role = "operator"
	RoleMonitor      Role = "monitor"
)

// uriScheme marks the URI among a certificate's alternative names that holds its Identity.
const uriScheme = "cutover"

// Identity is the owner of a certificate. As a pattern, an empty Site or Name matches any.
type Identity struct {
	Role Role
	// Site is set for clients, nodes, bridges and gateways.
	Site string
	// Name is the cluster's name for a node, and empty for the orchestrator.
	Name string
}

// listFields returns the fields that identities of the role have, and false for an unknown role.
func (i *Identity) listFields() ([]*string, bool) {
	switch i.Role {
	case RoleClient, RoleNode, RoleBridge, RoleGateway:
		return []*string{&i.Site, &i.Name}, true
	case RoleOperator, RoleMonitor:
		return []*string{&i.Name}, true
	}
	return nil, i.Role == RoleOrchestrator
}

// String returns a form such as node/site-1/source, which is also a safe relative path.
func (i Identity) String() string {
	fields, _ := i.listFields()
	text := string(i.Role)
	for _, field := range fields {
		switch segment := url.PathEscape(*field); segment {
		case "":
			text += "/*"
		case ".", "..":
			text += "/" + strings.Repeat("%2E", len(segment))
		default:
			text += "/" + segment
		}
	}
	return text
}

// ParseIdentity is the inverse of Identity.String. It refuses a pattern.
func ParseIdentity(text string) (Identity, error) {
	segments := strings.Split(text, "/")
	identity := Identity{Role: Role(segments[0])}
	fields, isValid := identity.listFields()
	isValid = isValid && len(fields) == len(segments)-1
	for index := 0; isValid && index < len(fields); index++ {
		// An invalid escape gives an empty field.
		*fields[index], _ = url.PathUnescape(segments[index+1])
		isValid = *fields[index] != ""
	}
	if !isValid || identity.String() != text {
		return Identity{}, fmt.Errorf("%.200q is not an identity such as client/SITE/NAME or operator/NAME", text)
	}
	return identity, nil
}

// GetURI returns the alternative name that puts i in a certificate.
func (i Identity) GetURI() *url.URL { return &url.URL{Scheme: uriScheme, Opaque: i.String()} }

// ReadIdentity returns the identity in certificate, which it does not verify.
func ReadIdentity(certificate *x509.Certificate) (Identity, error) {
	for _, uri := range certificate.URIs {
		if uri.Scheme == uriScheme {
			return ParseIdentity(uri.Opaque)
		}
		if path, found := strings.CutPrefix(uri.EscapedPath(), "/"+uriScheme+"/"); found && uri.Scheme == "spiffe" {
			return ParseIdentity(path)
		}
	}
	return Identity{}, errors.New("the certificate has no role; expected a URI such as cutover:client/SITE/NAME or spiffe://DOMAIN/cutover/client/SITE/NAME")
}

// Check returns an error unless i matches one of patterns.
func (i Identity) Check(patterns ...Identity) error {
	if slices.ContainsFunc(patterns, func(pattern Identity) bool {
		return i.Role == pattern.Role && (pattern.Site == "" || i.Site == pattern.Site) && (pattern.Name == "" || i.Name == pattern.Name)
	}) {
		return nil
	}
	return fmt.Errorf("the certificate is for %s; expected one of %v", i, patterns)
}
