// Package upgrade tests that this version reads the data directories and backups of released versions.
//
// Each archive in testdata was written by the commit that names it. testdata/generate.sh writes one.
package upgrade
