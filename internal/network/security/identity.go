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

	"github.com/zorvanne/cutover/internal/network/access"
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
	// Limits is empty except for a limited client. A pattern ignores it.
	Limits access.Limits
}

// OmitLimits returns the part of i that names its owner.
func (i Identity) OmitLimits() Identity {
	i.Limits = ""
	return i
}

// IsSupervisor reports whether the role of i directs or observes sites, and so may not read or write clients' keys.
func (i Identity) IsSupervisor() bool {
	return i.Role == RoleOrchestrator || i.Role == RoleOperator || i.Role == RoleMonitor
}

// NewPolicy returns the policy that enforces i.Limits, or nil if i may use every key.
func (i Identity) NewPolicy() *access.Policy {
	switch {
	case i.IsSupervisor():
		return access.NewEmptyPolicy(i.String())
	case i.Limits == "":
		return nil
	}
	return access.NewPolicy(i.OmitLimits().String(), i.Limits)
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
// Limits follow as further segments, so v0.2.0, which would not enforce them, refuses the identity.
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
	if i.Limits != "" {
		text += "/" + string(i.Limits)
	}
	return text
}

// ParseIdentity is the inverse of Identity.String. It refuses a pattern.
func ParseIdentity(text string) (Identity, error) {
	segments := strings.Split(text, "/")
	identity := Identity{Role: Role(segments[0])}
	fields, isValid := identity.listFields()
	if count := len(fields) + 1; identity.Role == RoleClient && len(segments) > count {
		segments, identity.Limits = segments[:count], access.Limits(strings.Join(segments[count:], "/"))
		if _, err := identity.Limits.Decode(); err != nil {
			return Identity{}, fmt.Errorf("identity %.200q: %w", text, err)
		}
	}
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

var errNoIdentity = errors.New(
	"the certificate has no role; expected a URI such as cutover:client/SITE/NAME or " +
		"spiffe://DOMAIN/cutover/client/SITE/NAME")

// ReadIdentity returns the identity in certificate, which it does not verify.
// It refuses what might be meant as a limit and is none: a query, a fragment or a second identity.
func ReadIdentity(certificate *x509.Certificate) (Identity, error) {
	var texts []string
	for _, uri := range certificate.URIs {
		text, isFound := cutSPIFFEIdentity(uri)
		if uri.Scheme == uriScheme {
			text = uri.Opaque
		} else if !isFound {
			continue
		}
		if uri.RawQuery != "" || uri.Fragment != "" {
			return Identity{}, fmt.Errorf("the certificate's URI %.200q has a query or a fragment", uri)
		}
		texts = append(texts, text)
	}
	switch texts = slices.Compact(texts); len(texts) {
	case 0:
		return Identity{}, errNoIdentity
	case 1:
		return ParseIdentity(texts[0])
	}
	return Identity{}, fmt.Errorf("the certificate has the identities %.200q; expected one", texts)
}

// Check returns an error unless i matches one of patterns.
func (i Identity) Check(patterns ...Identity) error {
	if slices.ContainsFunc(patterns, func(pattern Identity) bool {
		return i.Role == pattern.Role && (pattern.Site == "" || i.Site == pattern.Site) &&
			(pattern.Name == "" || i.Name == pattern.Name)
	}) {
		return nil
	}
	return fmt.Errorf("the certificate is for %s; expected one of %v", i, patterns)
}
