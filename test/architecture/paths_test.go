package architecture

import (
	"go/ast"
	"path"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// listFunctions returns the functions and methods of the product, as "package.name".
func listFunctions(t *testing.T) map[string]bool {
	names := map[string]bool{}
	for _, file := range listProductFiles(t) {
		for _, declaration := range parseFile(t, file).Decls {
			if function, isFunction := declaration.(*ast.FuncDecl); isFunction {
				names[path.Base(path.Dir(file))+"."+function.Name.Name] = true
			}
		}
	}
	return names
}

func TestCodePathsNameExistingFunctions(t *testing.T) {
	functions, listed := listFunctions(t), quotedName.FindAllStringSubmatch(readSection(t, "Code paths"), -1)
	require.NotEmpty(t, listed)
	for _, name := range listed {
		assert.True(t, functions[name[1]], "docs/internals/architecture.md lists %s, which does not exist", name[0])
	}
}
