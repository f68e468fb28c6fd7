// Package discovery tests that running applications and gateways follow migrations that began after them.
package discovery
