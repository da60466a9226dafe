package security

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"

	"go.yaml.in/yaml/v4"

	"github.com/feeddb/feeddb/internal/server/config"
)

// Permission is what a token allows. Each includes the lower ones.
type Permission int

// The permissions.
const (
	PermissionNone Permission = iota
	PermissionMetrics
	PermissionRead
	PermissionWrite
	PermissionAdmin
)

var tokenPermissions = []Permission{PermissionMetrics, PermissionRead, PermissionWrite, PermissionAdmin}

func (p Permission) String() string {
	return [...]string{"none", "metrics", "read", "write", "admin"}[p]
}

// tokenTable is keyed by SHA-256, so a node holds no token, and the time of a lookup reveals nothing about one.
type tokenTable map[[sha256.Size]byte]Permission

func readTokenTable(path string) (tokenTable, error) {
	table, decoders := tokenTable{}, config.Decoders{}
	for _, permission := range tokenPermissions {
		decoders[permission.String()] = func(list *yaml.Node) error { return table.addHashes(list, permission) }
	}
	return table, config.ReadYAML(path, func(root *yaml.Node) error {
		for index := 0; root.Kind == yaml.MappingNode && index < len(root.Content); index += 2 {
			if key := root.Content[index]; decoders[config.NormalizeKey(key.Value)] == nil {
				// The key is left out because it may be a token.
				return fmt.Errorf("line %d: unknown key; the keys are %v", key.Line, tokenPermissions)
			}
		}
		if err := decoders.Decode(root); err != nil || len(table) > 0 {
			return err
		}
		return errors.New("the file lists no token hash")
	})
}

func (t tokenTable) addHashes(list *yaml.Node, permission Permission) error {
	var hashes []string
	if err := config.DecodeList(&hashes)(list); err != nil {
		return err
	}
	for index, text := range hashes {
		decoded, err := hex.DecodeString(text)
		if err != nil || len(decoded) != sha256.Size {
			// The value is left out because it may be a token.
			return fmt.Errorf("entry %d is not a SHA-256 hash of 64 hexadecimal digits", index+1)
		}
		hash := [sha256.Size]byte(decoded)
		if hash == sha256.Sum256(nil) {
			return fmt.Errorf("entry %d is the hash of an empty token", index+1)
		}
		t[hash] = max(t[hash], permission)
	}
	return nil
}
