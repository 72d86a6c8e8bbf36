// Command constants counts the tuning constants of each package below a directory.
//
// A named constant counts if its value has a duration or a number other than 0 and 1. One of a block that uses iota,
// or with a type of the product's own, is an enumeration and does not count. An inline number counts once in each
// declaration that uses it, unless it is 0, 1 or 2. Tests and generated files are skipped.
package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

type counts struct{ named, inline int }

// listTerms returns the distinct numbers, and the distinct identifiers, below node.
func listTerms(node ast.Node) (numbers, identifiers map[string]bool) {
	numbers, identifiers = map[string]bool{}, map[string]bool{}
	for child := range ast.Preorder(node) {
		switch child := child.(type) {
		case *ast.BasicLit:
			if child.Kind == token.INT || child.Kind == token.FLOAT {
				numbers[child.Value] = true
			}
		case *ast.Ident:
			identifiers[child.Name] = true
		}
	}
	delete(numbers, "0")
	delete(numbers, "1")
	return numbers, identifiers
}

func hasOwnType(spec *ast.ValueSpec) bool {
	if spec.Type == nil {
		return false
	}
	name := types.ExprString(spec.Type)
	return name != "time.Duration" && types.Universe.Lookup(name) == nil
}

func countNamedConstants(block *ast.GenDecl) (count int) {
	if _, identifiers := listTerms(block); identifiers["iota"] {
		return 0
	}
	for _, spec := range block.Specs {
		valueSpec := spec.(*ast.ValueSpec)
		for _, value := range valueSpec.Values {
			numbers, identifiers := listTerms(value)
			if (len(numbers) > 0 || identifiers["time"]) && !hasOwnType(valueSpec) {
				count++
			}
		}
	}
	return count
}

// addDeclaration counts a declaration, and removes its constants.
func (c *counts) addDeclaration(declaration ast.Decl) {
	for node := range ast.Preorder(declaration) {
		if block, isBlock := node.(*ast.GenDecl); isBlock && block.Tok == token.CONST {
			c.named += countNamedConstants(block)
			block.Specs = nil
		}
	}
	numbers, _ := listTerms(declaration)
	delete(numbers, "2")
	c.inline += len(numbers)
}

func countPackages(root string) (map[string]counts, error) {
	byPackage := map[string]counts{}
	err := fs.WalkDir(os.DirFS(root), ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(root, path), nil, parser.ParseComments)
		if err != nil || ast.IsGenerated(file) {
			return err
		}
		sum := byPackage[filepath.Dir(path)]
		for _, declaration := range file.Decls {
			sum.addDeclaration(declaration)
		}
		byPackage[filepath.Dir(path)] = sum
		return nil
	})
	return byPackage, err
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: constants DIRECTORY")
	}
	byPackage, err := countPackages(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("package\tnamed\tinline")
	for _, name := range slices.Sorted(maps.Keys(byPackage)) {
		fmt.Printf("%s\t%d\t%d\n", name, byPackage[name].named, byPackage[name].inline)
	}
}
