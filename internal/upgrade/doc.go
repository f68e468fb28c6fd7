// Package upgrade holds only tests: this build opens the data of release v0.1.0,
// and a site survives a rolling upgrade from this build to a later one.
package upgrade
