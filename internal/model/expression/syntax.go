package expression

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/tdewolff/parse/v2"
	"github.com/tdewolff/parse/v2/js"
)

// The syntax is a subset of JavaScript's, but the library parses a normalized text in which each token has tokenWidth bytes:
//
//   - A name, number or string is the placeholder "t" + its index. JavaScript's reserved words are thus ordinary names,
//     and a node of the tree leads back to its position in the source, which the library does not record.
//   - A prefix operator is its placeholder followed by "**". That binds as documented, whereas JavaScript refuses -a ** b.
const tokenWidth = len("t4096 ** ")

var punctuation = []string{"!", "?", ":", ",", "(", ")"}

type tokenKind uint8

const (
	tokenPunctuator tokenKind = iota // An infix operator, a parenthesis or a comma.
	tokenPrefix
	tokenName
	tokenNumber
	tokenString
)

type token struct {
	kind   tokenKind
	text   string
	offset int // In characters.
}

func (t token) endsOperand() bool { return t.kind >= tokenName || t.text == ")" }

func newErrorAt(offset int, format string, arguments ...any) error {
	return fmt.Errorf("at character %d: %s", offset+1, fmt.Sprintf(format, arguments...))
}

// readTokens refuses every token that is outside the subset.
func readTokens(source string) (tokens []token, _ error) {
	lexer := js.NewLexer(parse.NewInputString(source))
	for offset := 0; ; {
		tokenType, data := lexer.Next()
		switch text := string(data); {
		case tokenType == js.ErrorToken:
			return tokens, describeLexerError(lexer.Err(), offset)
		case tokenType == js.WhitespaceToken || tokenType == js.LineTerminatorToken:
		case js.IsIdentifierName(tokenType):
			tokens = append(tokens, token{tokenName, text, offset})
		case js.IsNumeric(tokenType) && strings.Trim(text, "0123456789.eE+-") == "":
			tokens = append(tokens, token{tokenNumber, text, offset})
		case tokenType == js.StringToken:
			tokens = append(tokens, token{tokenString, text, offset})
		case text == "--" || text == "++":
			tokens = appendOperator(appendOperator(tokens, text[:1], offset), text[1:], offset+1)
		case binaryOperations[text] != 0 || slices.Contains(punctuation, text):
			tokens = appendOperator(tokens, text, offset)
		case strings.HasPrefix(text, "/*") || strings.HasPrefix(text, "//"):
			return nil, newErrorAt(offset, `"//" and "/*" are not supported`)
		default:
			return nil, newErrorAt(offset, "%.40q is not supported; the operators are + - * / ** < <= > >= == != && || ! and ? :", text)
		}
		offset += utf8.RuneCount(data)
	}
}

// describeLexerError returns nil at the end of the source.
func describeLexerError(err error, offset int) error {
	if located, isLocated := errors.AsType[*parse.Error](err); isLocated {
		return newErrorAt(offset, "%s", located.Message)
	}
	if err == io.EOF {
		return nil
	}
	return err
}

func appendOperator(tokens []token, text string, offset int) []token {
	followsOperand := len(tokens) > 0 && tokens[len(tokens)-1].endsOperand()
	isUnarySign := (text == "+" || text == "-") && !followsOperand
	if text == "!" || isUnarySign {
		return append(tokens, token{tokenPrefix, text, offset})
	}
	return append(tokens, token{tokenPunctuator, text, offset})
}

// parseTokens returns the tree of the normalized text.
func parseTokens(tokens []token) (js.IExpr, error) {
	if len(tokens) == 0 {
		return nil, errors.New("the expression is empty")
	}
	var normalized []byte
	for index, next := range tokens {
		switch next.kind {
		case tokenPunctuator:
		case tokenPrefix:
			next.text = fmt.Sprintf("t%d **", index)
		default:
			next.text = fmt.Sprintf("t%d", index)
		}
		normalized = fmt.Appendf(normalized, "%-*s", tokenWidth, next.text)
	}
	tree, err := js.Parse(parse.NewInputBytes(normalized), js.Options{})
	switch located, isLocated := errors.AsType[*parse.Error](err); {
	case isLocated && strings.HasPrefix(located.Message, "too many nested"): // The library's limit is 1,000 levels.
		return nil, fmt.Errorf("%w: its operators and parentheses are nested too deeply", ErrTooComplex)
	case isLocated:
		return nil, newUnexpectedError(tokens, (located.Column-1)/tokenWidth)
	case err != nil:
		return nil, err
	}
	if statement, isExpression := tree.List[0].(*js.ExprStmt); isExpression && len(tree.List) == 1 {
		return statement.Value, nil
	}
	return nil, errors.New(`the expression has a ":" without a "?", or a missing operator`)
}

func newUnexpectedError(tokens []token, index int) error {
	if index < len(tokens) {
		return newErrorAt(tokens[index].offset, "unexpected %.40q", tokens[index].text)
	}
	last := tokens[len(tokens)-1]
	return newErrorAt(last.offset, "unexpected end of the expression after %.40q", last.text)
}

// findToken returns the token of a placeholder. For any other node it returns the zero value.
func findToken(tokens []token, node js.IExpr) token {
	if placeholder, isPlaceholder := node.(*js.Var); isPlaceholder {
		index, _ := strconv.Atoi(string(placeholder.Data[1:]))
		return tokens[index]
	}
	return token{}
}
