package importer

import (
	"fmt"
	"testing"
)

func TestBackslashesAreReadAsWrittenOrRefused(t *testing.T) {
	for _, testCase := range [][4]string{ // The flag, the caption, a skipped cell of the next row, and the expected value.
		{"", `a\tb\nc`, "", "error: --backslashes"},
		{"", `C:\\temp`, `\N`, "error: --backslashes"},
		{"", `Q:\nwhy`, `a\nb`, "error: --backslashes"},
		{"", `Q:\nwhy`, "", "error: --backslashes"},
		{"", `C:\temp\new.txt`, "", "error: --backslashes"},
		{"", `C:\temp\new.txt`, `C:\Users`, `C:\temp\new.txt`},
		{"", `\\server\share`, "", `\\server\share`},
		{"", `videos\new.mp4`, `videos\old.mp4`, `videos\new.mp4`},
		{"", `"say ""a\n"""`, "", `say "a\n"`},
		{BackslashesLiteral, `a\tb`, "", `a\tb`},
		{BackslashesEscaped, ` a\tb\\n\r\n`, "", " a\tb\\n\r\n"},
		{BackslashesEscaped, `"a"`, "", `"a"`},
		{BackslashesEscaped, `\\N`, "", `\N`},
		{BackslashesEscaped, `C:\Users`, "", "error: expected only the escapes"},
	} {
		text := fmt.Sprintf("id\tcaption\tnotes\nv1\t%s\tx\nv2\tb\t%s\n", testCase[1], testCase[2])
		checkImportedValue(t, text, Options{Backslashes: testCase[0]}, "caption", testCase[3])
	}
	checkImportedValue(t, "id,caption\nv1,a\\nb\n", Options{}, "caption", `a\nb`)
	checkImportedValue(t, "id\tcaption\tnotes\textra\nv1\ta\tb\\nc\t[\"d\\ne\"]\n", Options{}, "caption", "a")
}
