// Package expression compiles the arithmetic expression of a rerank, and evaluates it over columns of float64.
//
// The library expr only parses. Its virtual machine is not used: a Program has no loop, call or allocation, so its time
// is proportional to its length, and a construct that this package does not translate cannot run.
package expression

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/expr-lang/expr/ast"
	"github.com/expr-lang/expr/conf"
	"github.com/expr-lang/expr/file"
	"github.com/expr-lang/expr/parser"
	"github.com/expr-lang/expr/parser/lexer"

	"github.com/feeddb/feeddb/api"
)

// ErrTooComplex means that an expression exceeds api.MaxExpressionNodes or api.MaxExpressionDepth.
var ErrTooComplex = errors.New("the expression is too complex")

// Variable is a name that a Program reads. The caller decides what it means.
type Variable struct {
	Name    string
	IsField bool // It is written as field("name").
}

// Program is a compiled expression. It is immutable.
type Program struct {
	Variables []Variable // Distinct.
	UsesTime  bool       // The expression calls age_seconds.

	source       string
	instructions []instruction // In postfix order.
	stackSize    int
}

var (
	binaryOperations = map[string]operation{
		"+": operationAdd, "-": operationSubtract, "*": operationMultiply, "/": operationDivide, "**": operationPower,
		"<": operationLess, "<=": operationLessOrEqual, ">": operationGreater, ">=": operationGreaterOrEqual,
		"==": operationEqual, "!=": operationNotEqual, "&&": operationAnd, "||": operationOr,
	}
	unaryFunctions = map[string]operation{
		"log2": operationLog2, "exp": operationExp, "sqrt": operationSqrt, "abs": operationAbs, "age_seconds": operationAge,
	}
	variadicFunctions = map[string]operation{"min": operationMin, "max": operationMax}
	punctuation       = []string{"!", "?", ":", ",", "(", ")"}
)

// programCache is a direct-mapped cache. An application has few expressions, and parsing one costs as much as evaluating it.
var programCache [256]atomic.Pointer[Program]

// Compile returns the program of source, which has at most api.MaxExpressionBytes. It is safe for concurrent use.
func Compile(source []byte) (*Program, error) {
	entry := &programCache[xxhash.Sum64(source)%uint64(len(programCache))]
	if cached := entry.Load(); cached != nil && cached.source == string(source) {
		return cached, nil
	}
	c := compiler{Program: &Program{source: string(source)}, characters: []rune(string(source))}
	if err := c.compileSource(); err != nil {
		return nil, err
	}
	entry.Store(c.Program)
	return c.Program, nil
}

type compiler struct {
	*Program
	characters []rune // Of source. The library's locations index them.
	height     int    // Of the stack after the instructions so far.
	nodeCount  int
}

func (c *compiler) compileSource() error {
	if strings.TrimSpace(c.source) == "" {
		return errors.New("the expression is empty")
	}
	checked, err := c.checkTokens()
	if err != nil {
		return describeSyntaxError(err)
	}
	tree, err := parser.ParseWithConfig(checked, &conf.Config{})
	if err != nil {
		return describeSyntaxError(err)
	}
	return c.compileNode(tree.Node, 1)
}

// describeSyntaxError replaces the library's message of several lines.
func describeSyntaxError(err error) error {
	if located, isLocated := errors.AsType[*file.Error](err); isLocated {
		return newErrorAt(located.From, "%s", located.Message)
	}
	return err
}

func newErrorAt(offset int, format string, arguments ...any) error {
	return fmt.Errorf("at character %d: %s", offset+1, fmt.Sprintf(format, arguments...))
}

// checkTokens refuses the syntax that the tree does not show, such as comments, and returns the text to parse.
// The library reads !a * b as !(a * b). That text has "+" for each "!", which binds as "!" does in C, Go and JavaScript.
func (c *compiler) checkTokens() (string, error) {
	tokens, err := lexer.Lex(file.NewSource(c.source))
	if err != nil {
		return "", err
	}
	checked, end := slices.Clone(c.characters), 0
	for _, token := range tokens {
		if token.Kind == lexer.EOF {
			token.From, token.To = len(checked), len(checked)
		}
		if offset := slices.Index(c.characters[end:token.From], '/'); offset >= 0 {
			return "", newErrorAt(end+offset, `"//" and "/*" are not supported`)
		}
		if !isSupportedToken(token) {
			return "", newErrorAt(token.From, "%.40q is not supported; the operators are + - * / ** < <= > >= == != && || ! and ? :", string(c.characters[token.From:token.To]))
		}
		if token.Is(lexer.Operator, "!") {
			checked[token.From] = '+'
		}
		end = token.To
	}
	return string(checked), nil
}

func isSupportedToken(token lexer.Token) bool {
	switch token.Kind {
	case lexer.Identifier, lexer.String, lexer.EOF:
		return true
	case lexer.Number:
		return !strings.ContainsAny(token.Value, "_xXoObB")
	case lexer.Operator, lexer.Bracket:
		_, isBinary := binaryOperations[token.Value]
		return isBinary || slices.Contains(punctuation, token.Value)
	default:
		return false
	}
}

func (c *compiler) emit(emitted instruction) {
	c.instructions = append(c.instructions, emitted)
	c.height += 1 - emitted.operation.countOperands()
	c.stackSize = max(c.stackSize, c.height)
}

func (c *compiler) emitVariable(variable Variable) {
	if !slices.Contains(c.Variables, variable) {
		c.Variables = append(c.Variables, variable)
	}
	c.emit(instruction{operation: operationVariable, variable: slices.Index(c.Variables, variable)})
}

func (c *compiler) compileOperation(compiled operation, depth int, operands ...ast.Node) error {
	for _, operand := range operands {
		if err := c.compileNode(operand, depth+1); err != nil {
			return err
		}
	}
	c.emit(instruction{operation: compiled})
	return nil
}

func (c *compiler) compileNode(node ast.Node, depth int) error {
	c.nodeCount++
	switch {
	case c.nodeCount > api.MaxExpressionNodes:
		return fmt.Errorf("%w: it has over %d operators and operands", ErrTooComplex, api.MaxExpressionNodes)
	case depth > api.MaxExpressionDepth:
		return fmt.Errorf("%w: its operators are nested over %d deep", ErrTooComplex, api.MaxExpressionDepth)
	}
	switch node := node.(type) {
	case *ast.IntegerNode:
		c.emit(instruction{operation: operationConstant, constant: float64(node.Value)})
	case *ast.FloatNode:
		c.emit(instruction{operation: operationConstant, constant: node.Value})
	case *ast.BoolNode:
		c.emit(instruction{operation: operationConstant, constant: toNumber(node.Value)})
	case *ast.IdentifierNode:
		c.emitVariable(Variable{Name: node.Value})
	case *ast.UnaryNode:
		return c.compileUnary(node, depth)
	case *ast.BinaryNode:
		return c.compileOperation(binaryOperations[node.Operator], depth, node.Left, node.Right)
	case *ast.ConditionalNode:
		if node.Exp1 == node.Cond {
			return errors.New(`"?:" is not supported; write condition ? a : b`)
		}
		return c.compileOperation(operationSelect, depth, node.Cond, node.Exp1, node.Exp2)
	case *ast.BuiltinNode:
		return c.compileCall(node, node.Name, node.Arguments, depth)
	case *ast.CallNode:
		return c.compileCall(node, node.Callee.String(), node.Arguments, depth)
	default:
		return newErrorAt(node.Location().From, "%.40s is not a number", node)
	}
	return nil
}

func (c *compiler) compileUnary(node *ast.UnaryNode, depth int) error {
	switch c.characters[node.Location().From] {
	case '!':
		return c.compileOperation(operationNot, depth, node.Node)
	case '-':
		return c.compileOperation(operationNegate, depth, node.Node)
	default:
		return c.compileNode(node.Node, depth+1)
	}
}

func (c *compiler) compileCall(call ast.Node, name string, arguments []ast.Node, depth int) error {
	offset := call.Location().From
	if unary, isUnary := unaryFunctions[name]; isUnary {
		if len(arguments) != 1 {
			return newErrorAt(offset, "%s takes 1 argument, not %d", name, len(arguments))
		}
		c.UsesTime = c.UsesTime || unary == operationAge
		return c.compileOperation(unary, depth, arguments[0])
	}
	if variadic, isVariadic := variadicFunctions[name]; isVariadic {
		if len(arguments) < 2 {
			return newErrorAt(offset, "%s takes at least 2 arguments, not %d", name, len(arguments))
		}
		err := c.compileNode(arguments[0], depth+1)
		for index := 1; index < len(arguments) && err == nil; index++ {
			err = c.compileOperation(variadic, depth, arguments[index])
		}
		return err
	}
	if name != "field" {
		return newErrorAt(offset, "the function %.40q is unknown; expected log2, exp, sqrt, abs, min, max, age_seconds or field", name)
	}
	if len(arguments) == 1 {
		if literal, isString := arguments[0].(*ast.StringNode); isString {
			c.emitVariable(Variable{Name: literal.Value, IsField: true})
			return nil
		}
	}
	return newErrorAt(offset, `field takes one name in quotes, as in field("watch-time")`)
}
