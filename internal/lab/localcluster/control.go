package localcluster

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

const (
	controlTimeout = time.Minute
	secretHeader   = "Feeddb-Launcher-Secret"
)

type action string

const (
	actionList     action = "list"
	actionKill     action = "kill"
	actionRestart  action = "restart"
	actionPause    action = "pause"
	actionResume   action = "resume"
	actionShutDown action = "shut_down"
	actionAdd      action = "add"
	actionStop     action = "stop"
)

// controlEndpoint is the content of launcher.json, which only the cluster's owner can read.
type controlEndpoint struct {
	URL    string `json:"url"`
	Secret string `json:"secret"`
	TLS    bool   `json:"tls"` // Whether the nodes use TLS and tokens.
}

type controlRequest struct {
	Action action        `json:"action"`
	Target string        `json:"target"` // A node id, or the region of a new node.
	Role   shardmap.Role `json:"role"`
}

type controlReply struct {
	Nodes   []Node          `json:"nodes"`
	AddedID shardmap.NodeID `json:"added_id"`
	Error   string          `json:"error"`
}

// controlServer lets other processes ask the launcher to signal and start nodes, so that every node is its child.
type controlServer struct {
	launcher *launcher
	secret   string
	server   http.Server
}

func startControlServer(l *launcher) (*controlServer, error) {
	listener, err := net.Listen("tcp", formatLoopbackAddress(0))
	if err != nil {
		return nil, err
	}
	endpoint := controlEndpoint{URL: "http://" + listener.Addr().String(), Secret: rand.Text(), TLS: l.options.TLS}
	if err := l.directory.writeJSON(controlFileName, endpoint); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	control := &controlServer{launcher: l, secret: endpoint.Secret}
	control.server.Handler, control.server.ReadTimeout = control, controlTimeout
	go func() { _ = control.server.Serve(listener) }() // Returns http.ErrServerClosed.
	return control, nil
}

func (s *controlServer) close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = s.server.Shutdown(ctx) // Lets the reply to a stop request finish.
}

func (s *controlServer) ServeHTTP(writer http.ResponseWriter, incoming *http.Request) {
	if subtle.ConstantTimeCompare([]byte(incoming.Header.Get(secretHeader)), []byte(s.secret)) != 1 {
		http.Error(writer, "wrong "+secretHeader, http.StatusForbidden)
		return
	}
	var request controlRequest
	var reply controlReply
	err := json.NewDecoder(incoming.Body).Decode(&request)
	if err == nil {
		err = s.executeRequest(request, &reply)
	}
	if err != nil {
		reply.Error = err.Error()
	}
	reply.Nodes = s.launcher.listNodes()
	_ = json.NewEncoder(writer).Encode(reply) // The caller reports a broken connection.
}

func (s *controlServer) executeRequest(request controlRequest, reply *controlReply) (err error) {
	l := s.launcher
	switch request.Action {
	case actionList:
	case actionKill:
		err = l.changeMember(request.Target, func(m *member) error { m.process.kill(); return nil })
	case actionShutDown:
		err = l.changeMember(request.Target, func(m *member) error { m.process.drainAndShutDown(); return nil })
	case actionRestart:
		err = l.changeMember(request.Target, l.restartMember)
	case actionPause, actionResume:
		err = l.changeMember(request.Target, func(m *member) error { return m.process.setPaused(request.Action == actionPause) })
	case actionAdd:
		reply.AddedID, err = l.addNode(request.Target, request.Role)
	case actionStop:
		l.stopNodes()
	default:
		err = fmt.Errorf("unknown action %q", request.Action)
	}
	return err
}

var controlClient = &http.Client{Timeout: controlTimeout, Transport: &http.Transport{DisableKeepAlives: true}}

func (e controlEndpoint) sendRequest(request controlRequest) (reply controlReply, err error) {
	body, err := json.Marshal(request)
	if err != nil {
		return reply, err
	}
	outgoing, err := http.NewRequest(http.MethodPost, e.URL, bytes.NewReader(body))
	if err != nil {
		return reply, err
	}
	outgoing.Header.Set(secretHeader, e.Secret)
	response, err := controlClient.Do(outgoing)
	if err != nil {
		return reply, fmt.Errorf("%w: %w", ErrNotRunning, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return reply, fmt.Errorf("%w: %s answered %s", ErrNotRunning, e.URL, response.Status)
	}
	if err := json.NewDecoder(response.Body).Decode(&reply); err != nil {
		return reply, fmt.Errorf("decode the launcher's reply: %w", err)
	}
	if reply.Error != "" {
		return reply, errors.New(reply.Error)
	}
	return reply, nil
}
