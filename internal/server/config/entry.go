package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v4"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

const defaultPeerPort = "7101"

var (
	// A node id is a DNS label, because a certificate holds it as a DNS name and it names a directory.
	namePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9_-]{0,61}[a-z0-9])?$`)
	hostPattern = regexp.MustCompile(`^[A-Za-z0-9_.-]+$`)
	allRoles    = []shardmap.Role{shardmap.RoleRouter, shardmap.RoleStorage, shardmap.RoleReader, shardmap.RoleMeta}
)

// nodeEntry is a node as a topology file or flags describe it, before defaults and validation.
type nodeEntry struct {
	ID, Region, Machine, Address, URL string
	Roles                             []string
}

func (e *nodeEntry) decode(mapping *yaml.Node) error {
	return Decoders{
		"id":      decodeText(&e.ID),
		"region":  decodeText(&e.Region),
		"machine": decodeText(&e.Machine),
		"address": decodeText(&e.Address),
		"url":     decodeText(&e.URL),
		"roles":   DecodeList(&e.Roles),
	}.Decode(mapping)
}

func (e *nodeEntry) setDefaults(defaults shardmap.Node) {
	e.Region = cmp.Or(e.Region, defaults.Region)
	e.Machine = cmp.Or(e.Machine, defaults.Machine)
	e.Address = cmp.Or(e.Address, defaults.Address)
	e.URL = cmp.Or(e.URL, defaults.URL)
	if len(e.Roles) == 0 {
		for _, role := range defaults.Roles {
			e.Roles = append(e.Roles, string(role))
		}
	}
}

func (e *nodeEntry) resolve(useTLS bool) (shardmap.Node, error) {
	roles, rolesError := parseRoles(e.Roles)
	host, port, addressError := parsePeerAddress(e.Address)
	if err := cmp.Or(validateName("id", e.ID), validateName("region", e.Region), rolesError, addressError); err != nil {
		return shardmap.Node{}, err
	}
	scheme := "http"
	if useTLS {
		scheme = "https"
	}
	baseURL, err := parseBaseURL(cmp.Or(e.URL, net.JoinHostPort(host, strconv.Itoa(port-1))), scheme)
	return shardmap.Node{
		ID: shardmap.NodeID(e.ID), Region: e.Region, Machine: cmp.Or(e.Machine, host), Roles: roles,
		Address: net.JoinHostPort(host, strconv.Itoa(port)), URL: baseURL,
	}, err
}

func validateName(key, name string) error {
	if name == "" {
		return fmt.Errorf("%s is required", key)
	}
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s %q must be 1 to 63 lower-case letters and digits, with '-' or '_' between them", key, name)
	}
	return nil
}

// parseRoles returns the named roles in the order of allRoles.
func parseRoles(names []string) ([]shardmap.Role, error) {
	if len(names) == 0 {
		return []shardmap.Role{shardmap.RoleRouter, shardmap.RoleStorage}, nil
	}
	isNamed := map[shardmap.Role]bool{}
	for _, name := range names {
		role := shardmap.Role(strings.ToLower(strings.TrimSpace(name)))
		if !slices.Contains(allRoles, role) {
			return nil, fmt.Errorf("role %q is not one of %v", name, allRoles)
		}
		isNamed[role] = true
	}
	if isNamed[shardmap.RoleStorage] && isNamed[shardmap.RoleReader] {
		return nil, errors.New("roles holds both storage and reader; a reader copies another node's storage")
	}
	return slices.DeleteFunc(slices.Clone(allRoles), func(role shardmap.Role) bool { return !isNamed[role] }), nil
}

// parsePeerAddress splits "host:port" or "host".
func parsePeerAddress(address string) (host string, port int, err error) {
	if address == "" {
		return "", 0, errors.New("address is required")
	}
	if bare := strings.Trim(address, "[]"); isHost(bare) {
		address = net.JoinHostPort(bare, defaultPeerPort)
	}
	host, port, err = splitAddress(address)
	if err == nil && !isHost(host) {
		err = fmt.Errorf("address %q has no host name or IP address that other nodes can dial", address)
	}
	return strings.ToLower(host), port, err
}

func isHost(host string) bool {
	if address, err := netip.ParseAddr(host); err == nil {
		return !address.IsUnspecified() && address.Zone() == ""
	}
	return hostPattern.MatchString(host)
}

func splitAddress(address string) (string, int, error) {
	host, portText, splitError := net.SplitHostPort(address)
	port, portError := strconv.ParseUint(portText, 10, 16)
	if splitError != nil || portError != nil || port == 0 {
		return "", 0, fmt.Errorf("address %q is not host:port with a port from 1 to 65535", address)
	}
	return host, int(port), nil
}

func parseBaseURL(text, scheme string) (string, error) {
	if !strings.Contains(text, "://") {
		text = scheme + "://" + text
	}
	parsed, err := url.Parse(text)
	if err != nil || !isHost(parsed.Hostname()) || !strings.EqualFold(strings.TrimSuffix(text, "/"), scheme+"://"+parsed.Host) {
		return "", fmt.Errorf("url %q is not %s://host:port (the scheme is https exactly when the node has credentials)", text, scheme)
	}
	return scheme + "://" + strings.ToLower(parsed.Host), nil
}
