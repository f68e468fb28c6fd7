// Package upgrade holds only tests: this build opens the data of each release, and a site survives
// a rolling upgrade from the previous release to this build, and from this build to a later one.
package upgrade
