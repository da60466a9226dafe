// Package expression compiles the arithmetic expression of a rerank, and evaluates it over columns of float64.
//
// A library only parses. A Program has no loop, call or allocation, so its time is proportional to its length,
// and a construct that this package does not translate cannot run.
package expression

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/tdewolff/parse/v2/js"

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
	orderOperators    = []js.TokenType{js.LtToken, js.LtEqToken, js.GtToken, js.GtEqToken}
)

// programCache is a direct-mapped cache. An application has few expressions, and parsing one costs as much as evaluating it.
var programCache [256]atomic.Pointer[Program]

// Compile returns the program of source, which has at most api.MaxExpressionBytes. It is safe for concurrent use.
func Compile(source []byte) (*Program, error) {
	entry := &programCache[xxhash.Sum64(source)%uint64(len(programCache))]
	if cached := entry.Load(); cached != nil && cached.source == string(source) {
		return cached, nil
	}
	c := compiler{Program: &Program{source: string(source)}}
	if err := c.compileSource(); err != nil {
		return nil, err
	}
	entry.Store(c.Program)
	return c.Program, nil
}

type compiler struct {
	*Program
	tokens    []token
	height    int // Of the stack after the instructions so far.
	nodeCount int
}

func (c *compiler) compileSource() (err error) {
	if c.tokens, err = readTokens(c.source); err != nil {
		return err
	}
	root, err := parseTokens(c.tokens)
	if err != nil {
		return err
	}
	return c.compileNode(root, 1)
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

func (c *compiler) compileOperation(compiled operation, depth int, operands ...js.IExpr) error {
	for _, operand := range operands {
		if err := c.compileNode(operand, depth+1); err != nil {
			return err
		}
	}
	c.emit(instruction{operation: compiled})
	return nil
}

func (c *compiler) compileNode(node js.IExpr, depth int) error {
	if group, isGroup := node.(*js.GroupExpr); isGroup {
		return c.compileNode(group.X, depth)
	}
	c.nodeCount++
	switch {
	case c.nodeCount > api.MaxExpressionNodes:
		return fmt.Errorf("%w: it has over %d operators and operands", ErrTooComplex, api.MaxExpressionNodes)
	case depth > api.MaxExpressionDepth:
		return fmt.Errorf("%w: its operators are nested over %d deep", ErrTooComplex, api.MaxExpressionDepth)
	}
	switch node := node.(type) {
	case *js.Var:
		return c.compileOperand(findToken(c.tokens, node))
	case *js.BinaryExpr:
		return c.compileBinary(node, depth)
	case *js.CondExpr:
		return c.compileOperation(operationSelect, depth, node.Cond, node.X, node.Y)
	case *js.CallExpr:
		return c.compileCall(node, depth)
	case *js.CommaExpr:
		return errors.New(`"," only separates the arguments of a function; write a fraction as 1.5`)
	default:
		return errors.New("an operator lacks an operand")
	}
}

func (c *compiler) compileOperand(operand token) error {
	switch {
	case operand.kind == tokenNumber:
		number, err := strconv.ParseFloat(operand.text, 64)
		if err != nil {
			return newErrorAt(operand.offset, "%.40s is not a number in the range of a float64", operand.text)
		}
		c.emit(instruction{operation: operationConstant, constant: number})
	case operand.kind != tokenName:
		return newErrorAt(operand.offset, "%.40s is not a number", operand.text)
	case operand.text == "true" || operand.text == "false":
		c.emit(instruction{operation: operationConstant, constant: toNumber(operand.text == "true")})
	default:
		c.emitVariable(Variable{Name: operand.text})
	}
	return nil
}

func (c *compiler) compileBinary(node *js.BinaryExpr, depth int) error {
	switch findToken(c.tokens, node.X).text { // That of a string has its quotes.
	case "!":
		return c.compileOperation(operationNot, depth, node.Y)
	case "-":
		return c.compileOperation(operationNegate, depth, node.Y)
	case "+":
		return c.compileNode(node.Y, depth+1)
	}
	if left, isBinary := node.X.(*js.BinaryExpr); isBinary && comparesOrder(left) && comparesOrder(node) { // a < b < c
		return c.compileOperation(operationAnd, depth, left, &js.BinaryExpr{Op: node.Op, X: left.Y, Y: node.Y})
	}
	return c.compileOperation(binaryOperations[node.Op.String()], depth, node.X, node.Y)
}

func comparesOrder(node *js.BinaryExpr) bool { return slices.Contains(orderOperators, node.Op) }

func (c *compiler) compileCall(call *js.CallExpr, depth int) error {
	callee := findToken(c.tokens, call.X)
	if callee.kind != tokenName {
		return errors.New(`an operator is missing before "("; write a product as a * (b)`)
	}
	name, offset, arguments := callee.text, callee.offset, call.Args.List
	if unary, isUnary := unaryFunctions[name]; isUnary {
		if len(arguments) != 1 {
			return newErrorAt(offset, "%s takes 1 argument, not %d", name, len(arguments))
		}
		c.UsesTime = c.UsesTime || unary == operationAge
		return c.compileOperation(unary, depth, arguments[0].Value)
	}
	if variadic, isVariadic := variadicFunctions[name]; isVariadic {
		if len(arguments) < 2 {
			return newErrorAt(offset, "%s takes at least 2 arguments, not %d", name, len(arguments))
		}
		err := c.compileNode(arguments[0].Value, depth+1)
		for index := 1; index < len(arguments) && err == nil; index++ {
			err = c.compileOperation(variadic, depth, arguments[index].Value)
		}
		return err
	}
	if name != "field" {
		return newErrorAt(offset, "the function %.40q is unknown; expected log2, exp, sqrt, abs, min, max, age_seconds or field", name)
	}
	if len(arguments) == 1 {
		if literal := findToken(c.tokens, arguments[0].Value); literal.kind == tokenString {
			c.emitVariable(Variable{Name: literal.text[1 : len(literal.text)-1], IsField: true})
			return nil
		}
	}
	return newErrorAt(offset, `field takes one name in quotes, as in field("watch-time")`)
}
