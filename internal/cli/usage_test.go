package cli

import (
	"strings"
	"testing"
)

func TestUsageErrorsNameTheCause(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"backup":                       "received no arguments; usage: feeddb backup DIR",
		"get videos":                   "(1); usage: feeddb get COLLECTION ID",
		"local kill a b --dir cluster": "(2); usage: feeddb local kill NODE",
		"local kil a --dir cluster":    `unknown command "kil" for "feeddb local"`,
		"schema drop":                  `unknown command "drop" for "feeddb schema"; expected one of delete, get, list, set`,
		"local --dri cluster":          "unknown flag: --dri",
		"query videos --limt 3":        "unknown flag: --limt",
	} {
		root := newRootCommand()
		root.SetArgs(strings.Fields(commandLine))
		if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("feeddb %s gave the error %v; expected %q", commandLine, err, expected)
		}
	}
}
