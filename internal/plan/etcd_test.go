package plan

import (
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const etcdPlanText = `orchestrators: [10.0.0.1:7000]
sites:
  - name: main
    source:
      name: old
      version: etcd
      endpoints: [10.0.1.1:2379]
      peers: [10.0.1.1:2380]
      tls: {ca: pki/ca.crt, cert: /pki/client.crt, key: /pki/client.key}
    target: {name: new, version: etcd, endpoints: [10.0.2.1:2379], peers: [10.0.2.1:2380]}
    bridges: [{name: bridge-1}]
    gateways: [{name: gateway-1, address: 10.0.3.1:2379}]
    gateway_tls: {cert: gateway.crt, key: gateway.key}
`

func TestEtcdPlanResolvesTLSFilesAndHasNoGroups(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "plan.yaml")
	if err := os.WriteFile(path, []byte(etcdPlanText), 0o600); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	site := loaded.Sites[0]
	expected := TLSFiles{CA: filepath.Join(directory, "pki/ca.crt"), Cert: "/pki/client.crt", Key: "/pki/client.key"}
	if !site.IsEtcd() || site.Source.TLS != expected || len(site.ListGroups()) != 0 {
		t.Errorf("got %+v with groups %q, expected an etcd site with %+v and no group", site, site.ListGroups(),
			expected)
	}
}

func TestInvalidEtcdPlansAreRefused(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"etcd, endpoints: [10.0.2.1:2379], peers: [10.0.2.1:2380]", "v1, endpoints: [10.0.2.1:2379]",
			"a migration from etcd to v1 is not supported"},
		{"peers: [10.0.2.1:2380]", "peers: [10.0.2.1:2380], identity: gateway", "it applies only to the v2 target"},
		{"peers: [10.0.1.1:2380]", "peers: []", "the peer address of each of the 1 endpoints"},
		{"ca: pki/ca.crt, ", "", "source.tls: ca is required"},
		{", key: /pki/client.key", "", "cert and key must be set together"},
		{"gateway_tls: {cert: gateway.crt, key: gateway.key}", "", "would otherwise serve in plaintext"},
		{"gateways: [{name: gateway-1, address: 10.0.3.1:2379}]", "", "at least one gateway"},
		{"{name: bridge-1}", "{name: bridge-1, source_relay: 10.0.4.1:1}", "expected only a name"},
		{"bridges:", "groups: [billing]\n    bridges:", "has no groups"},
		{"      version: etcd", "      version: v1", "apply only to version etcd"},
	} {
		_, err := Parse([]byte(strings.Replace(etcdPlanText, test.old, test.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%q for %q: got %v, expected %q", test.replacement, test.old, err, test.expected)
		}
	}
}

func TestV2TargetNeedsNoIdentityButKeepsThatOfAnEarlierPlan(t *testing.T) {
	text := "certs: certs\n" + strings.Replace(etcdPlanText, "etcd, endpoints: [10.0.2.1:2379], peers: [10.0.2.1:2380]",
		"v2, endpoints: [10.0.2.1:2379]", 1)
	if _, err := Parse([]byte(text)); err != nil {
		t.Errorf("a plan without an identity gives %v", err)
	}
	directory := t.TempDir()
	path := filepath.Join(directory, "plan.yaml")
	if err := os.WriteFile(path, []byte(strings.Replace(text, "v2,", "v2, identity: gateway,", 1)), 0o600); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(path)
	if expected := filepath.Join(directory, "gateway"); err != nil || loaded.Sites[0].Target.Identity != expected {
		t.Errorf("got %+v with error %v, expected the identity %s", loaded, err, expected)
	}
}

func TestPartialAuthorityFileIsRefused(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	whole := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	files := TLSFiles{CA: filepath.Join(t.TempDir(), "ca.crt")}
	if err := os.WriteFile(files.CA, append(whole, whole[:100]...), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := files.LoadClientConfig(); err == nil || !strings.Contains(err.Error(), "only 1 are whole") {
		t.Errorf("got error %v, expected one about the second block", err)
	}
}
