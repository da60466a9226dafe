package main

import (
	"os"
	"os/exec"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

const modulePrefix = "github.com/feeddb/feeddb/"

// layerTable maps each package in the table of docs/internals/architecture.md to its row. Lower layers have higher rows.
type layerTable map[string]int

func readLayerTable(t *testing.T) layerTable {
	document, err := os.ReadFile("../../docs/internals/architecture.md")
	assertion.RequireNoError(t, err)
	_, table, _ := strings.Cut(string(document), "| Layer | Packages |")
	table, _, _ = strings.Cut(table, "\n\n")
	layers, namePattern := layerTable{}, regexp.MustCompile("`(.+?)`")
	for rowIndex, row := range strings.Split(table, "\n") {
		for _, match := range namePattern.FindAllStringSubmatch(row, -1) {
			layers[match[1]] = rowIndex
		}
	}
	return layers
}

// findRow returns the row of a package, or else that of its nearest listed parent.
func (l layerTable) findRow(importPath string) (rowIndex int, found bool) {
	name := strings.TrimPrefix(strings.TrimPrefix(importPath, modulePrefix), "internal/")
	for ; name != "." && !found; name = path.Dir(name) {
		rowIndex, found = l[name]
	}
	return rowIndex, found
}

// isUnder reports whether importPath is the package internal/name or one of its subpackages.
func isUnder(importPath, name string) bool {
	return strings.HasPrefix(importPath+"/", modulePrefix+"internal/"+name+"/")
}

func TestImportsFollowDocumentedLayers(t *testing.T) {
	layers := readLayerTable(t)
	listing, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`,
		".", "../../api", "../../client", "../../internal/...").Output()
	assertion.RequireNoError(t, err)
	for line := range strings.Lines(string(listing)) {
		importer, imports, _ := strings.Cut(line, " ")
		importerRow, found := layers.findRow(importer)
		if !found {
			t.Errorf("package %s is absent from the table in docs/internals/architecture.md", importer)
		}
		for imported := range strings.FieldsSeq(imports) {
			if isUnder(imported, "lab") && !isUnder(importer, "lab") && !isUnder(importer, "cli") {
				t.Errorf("package %s imports %s, but only cli and lab may import lab", importer, imported)
			}
			if row, found := layers.findRow(imported); strings.HasPrefix(imported, modulePrefix) && found && row < importerRow {
				t.Errorf("package %s imports %s, which docs/internals/architecture.md puts in a higher layer", importer, imported)
			}
		}
	}
}
