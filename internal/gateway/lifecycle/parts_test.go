package lifecycle

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// sharedFiles declare the types whose fields every part may use.
var sharedFiles = []string{"environment.go", "request.go", "shard.go"}

// packageSource is the type-checked product code of the package, without its imports.
type packageSource struct {
	fileSet *token.FileSet
	files   []*ast.File
	info    types.Info
	scope   *types.Scope
}

func loadPackageSource(t *testing.T) *packageSource {
	source := &packageSource{fileSet: token.NewFileSet(), info: types.Info{Uses: map[*ast.Ident]types.Object{}}}
	paths, err := filepath.Glob("*.go")
	require.NoError(t, err)
	for _, path := range paths {
		if !strings.HasSuffix(path, "_test.go") {
			file, err := parser.ParseFile(source.fileSet, path, nil, 0)
			require.NoError(t, err)
			source.files = append(source.files, file)
		}
	}
	config := types.Config{Error: func(error) {}} // Each import fails.
	checked, _ := config.Check("lifecycle", source.fileSet, source.files, &source.info)
	source.scope = checked.Scope()
	return source
}

func (s *packageSource) getFileName(position token.Pos) string {
	return s.fileSet.File(position).Name()
}

// getPart returns the first word of the name of the file at position.
func (s *packageSource) getPart(position token.Pos) string {
	part, _, _ := strings.Cut(strings.TrimSuffix(s.getFileName(position), ".go"), "_")
	return part
}

// isAccessible reports whether the code at position may use an unexported field: its own part's, a shared one, or one
// that holds a part's state.
func (s *packageSource) isAccessible(field *types.Var, position token.Pos) bool {
	if slices.Contains(sharedFiles, s.getFileName(field.Pos())) || s.getPart(field.Pos()) == s.getPart(position) {
		return true
	}
	named, isNamed := field.Type().(*types.Named)
	if !isNamed || named.Obj().Pkg() == nil {
		return false
	}
	return s.getPart(named.Obj().Pos()) == s.getPart(position)
}

func TestPartsKeepTheirFieldsPrivate(t *testing.T) {
	source, useCount := loadPackageSource(t), 0
	for identifier, object := range source.info.Uses {
		if field, isVariable := object.(*types.Var); isVariable && field.IsField() && !field.Exported() {
			useCount++
			if !source.isAccessible(field, identifier.Pos()) {
				t.Errorf("%v: field %s belongs to %s", source.fileSet.Position(identifier.Pos()), field.Name(),
					source.getFileName(field.Pos()))
			}
		}
	}
	require.Greater(t, useCount, 1000, "the type checker must resolve the fields")
}

func TestOnlyItsPartAssignsToDelivery(t *testing.T) {
	source := loadPackageSource(t)
	fields := slices.Collect(source.scope.Lookup("Delivery").Type().Underlying().(*types.Struct).Fields())
	assignmentCount := 0
	for _, file := range source.files {
		for node := range ast.Preorder(file) {
			assignment, isAssignment := node.(*ast.AssignStmt)
			for index := 0; isAssignment && index < len(assignment.Lhs); index++ {
				if selector, isSelector := assignment.Lhs[index].(*ast.SelectorExpr); isSelector {
					if field, _ := source.info.Uses[selector.Sel].(*types.Var); slices.Contains(fields, field) {
						assignmentCount++
						require.Equal(t, "delivery", source.getPart(selector.Pos()), source.fileSet.Position(selector.Pos()))
					}
				}
			}
		}
	}
	require.NotZero(t, assignmentCount)
}
