package replication

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

// listFieldWriters returns, for each type that owns its fields, the other types whose methods may assign them.
func listFieldWriters() map[string][]string {
	writers := map[string][]string{
		"clusterTime": nil, "promise": nil, "replicaSet": nil, "sessionSet": nil, "writeQueue": nil, "logExtent": nil,
		"pipeline": {"pipelineSet"}, "earlyProgress": {"earlyApplier"}, "replicaProof": {"prover"}, "linkProof": {"prover"}, "replicaDeparture": {"departures"},
	}
	for _, part := range listParts() {
		writers[part.Name()] = nil
	}
	writers["nodeState"] = []string{"Machine"}
	return writers
}

func listParts() (parts []reflect.Type) {
	for index := range reflect.TypeFor[Machine]().NumField() {
		parts = append(parts, reflect.TypeFor[Machine]().Field(index).Type)
	}
	return parts
}

func TestPartsCallOnlyEarlierParts(t *testing.T) {
	parts := listParts()
	for partIndex, part := range parts {
		for index := range part.NumField() {
			if field := part.Field(index).Type; field.Kind() == reflect.Pointer && slices.Contains(parts[partIndex:], field.Elem()) {
				t.Errorf("%s refers to %s, expected only the parts that precede it in Machine", part.Name(), field.Elem().Name())
			}
		}
	}
}

func TestPartsOwnTheirFields(t *testing.T) {
	positions, files, uses, scope := checkPackageTypes(t)
	writers, owners := listFieldWriters(), map[types.Object]string{}
	for name := range writers {
		for field := range scope.Lookup(name).Type().Underlying().(*types.Struct).Fields() {
			owners[field] = name
		}
	}
	checkedCount := 0
	for _, file := range files {
		for _, declaration := range file.Decls {
			method, isFunction := declaration.(*ast.FuncDecl)
			if !isFunction || method.Recv == nil {
				continue
			}
			receiver := strings.TrimPrefix(types.ExprString(method.Recv.List[0].Type), "*")
			for _, field := range listAssignedFields(method) {
				if owner := owners[uses[field]]; owner != "" {
					checkedCount++
					if receiver != owner && !slices.Contains(writers[owner], receiver) {
						t.Errorf("%v: a method of %s assigns %s.%s", positions.Position(field.Pos()), receiver, owner, field.Name)
					}
				}
			}
		}
	}
	if checkedCount == 0 {
		t.Error("no assignment was checked")
	}
}

// checkPackageTypes resolves the names of this package. It loads no import, and so ignores type errors.
func checkPackageTypes(t *testing.T) (*token.FileSet, []*ast.File, map[*ast.Ident]types.Object, *types.Scope) {
	paths, err := filepath.Glob("*.go")
	assertion.RequireNoError(t, err)
	var files []*ast.File
	positions := token.NewFileSet()
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		file, err := parser.ParseFile(positions, path, nil, 0)
		assertion.RequireNoError(t, err)
		files = append(files, file)
	}
	config, info := types.Config{Error: func(error) {}}, types.Info{Uses: map[*ast.Ident]types.Object{}}
	checked, _ := config.Check("replication", positions, files, &info)
	return positions, files, info.Uses, checked.Scope()
}

func listAssignedFields(method *ast.FuncDecl) (fields []*ast.Ident) {
	for node := range ast.Preorder(method) {
		var targets []ast.Expr
		switch statement := node.(type) {
		case *ast.AssignStmt:
			targets = statement.Lhs
		case *ast.IncDecStmt:
			targets = []ast.Expr{statement.X}
		}
		for _, target := range targets {
			if selector, isField := target.(*ast.SelectorExpr); isField {
				fields = append(fields, selector.Sel)
			}
		}
	}
	return fields
}
